package demo

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestALateTrainerIsNotShownAtFullSpeed(t *testing.T) {
	var trainer meter
	fmt.Fprint(&trainer, strings.Repeat(`{"Rows":4000}`+"\n", 10))
	for elapsed, want := range map[time.Duration]string{11 * time.Second: "4,000 rows a second", 30 * time.Second: "20s late"} {
		if got := trainer.pace(elapsed); !strings.Contains(got, want) {
			t.Errorf("after %s: %q, want %q", elapsed, got, want)
		}
	}
}
