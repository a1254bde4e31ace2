package leader

import (
	"encoding/json"
	"errors"
	"os"
	"testing"
	"time"
)

func TestASlowNodeIsAllowedALongerSilence(t *testing.T) {
	var file struct{ Silences [][2]time.Duration }
	text, err := os.ReadFile("../../../api/testdata/publisher_scenarios.json")
	if err := errors.Join(err, json.Unmarshal(text, &file)); err != nil || len(file.Silences) == 0 {
		t.Fatal("no silences:", err)
	}
	var limit silenceLimit
	for i, step := range file.Silences {
		if got := limit.after(step[0] * time.Millisecond); got != step[1]*time.Millisecond {
			t.Errorf("after answer %d it allows %v, want %d ms", i, got, step[1])
		}
	}
}
