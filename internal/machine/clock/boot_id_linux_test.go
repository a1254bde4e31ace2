package clock

import (
	"os"
	"os/exec"
	"testing"
)

// An origin node that restarts under the same id takes the move of its boot clock for a step of the wall clocks.
func TestABootClockWithAnotherOffsetHasAnotherID(t *testing.T) {
	const variable = "EARLIER_BOOT_ID"
	if earlier, moved := os.LookupEnv(variable); moved {
		if BootID() == earlier {
			t.Error("the boot clock has moved by 10 minutes, and has the same id")
		}
		return
	}
	moved := func(command ...string) *exec.Cmd {
		return exec.CommandContext(t.Context(), "unshare", append([]string{"--time", "--fork", "--boottime=600"}, command...)...)
	}
	if output, err := moved("true").CombinedOutput(); err != nil {
		t.Skipf("it needs time namespaces: %v: %s", err, output)
	}
	t.Setenv(variable, BootID())
	if output, err := moved(os.Args[0], "-test.run=^"+t.Name()+"$").CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}
