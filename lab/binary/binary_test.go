package binary

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

func TestClockOfARunningProgramJumps(t *testing.T) {
	folder := t.TempDir()
	program, err := Build(t.Context(), "./testdata/now", folder, true)
	if err != nil {
		t.Fatal(err)
	}
	if movable, err := HasMovableClock(program); !movable {
		t.Fatalf("the program's clock is not seen to be movable: %v", err)
	}
	clock := Clock(filepath.Join(folder, "clock"))
	command := exec.CommandContext(t.Context(), program)
	command.Env = []string{clock.Environment()}
	input, _ := command.StdinPipe()
	output, _ := command.StdoutPipe()
	if err := errors.Join(clock.Set(0), command.Start()); err != nil {
		t.Fatal(err)
	}
	for _, offset := range []time.Duration{0, 7 * time.Hour, -5 * time.Hour} {
		var seconds int64
		setErr := clock.Set(offset)
		_, askErr := input.Write([]byte{0})
		_, readErr := fmt.Fscan(output, &seconds)
		if err := errors.Join(setErr, askErr, readErr); err != nil {
			t.Fatal(err)
		}
		if got := time.Until(time.Unix(seconds, 0)).Round(time.Hour); got != offset {
			t.Errorf("the clock is off by %v, want %v", got, offset)
		}
	}
}
