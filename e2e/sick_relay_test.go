package e2e

import (
	"syscall"
	"testing"
	"time"
)

func TestARelayThatKeepsPausingIsNamedUntilItStops(t *testing.T) {
	plan := smallest()
	plan.Settings += quickToJudge
	c := start(t, plan)
	sick := c.Relays["europe"][0]
	stop := c.inBackground(func() error {
		time.Sleep(350 * time.Millisecond)
		if err := sick.Signal(syscall.SIGSTOP); err != nil {
			return err
		}
		time.Sleep(600 * time.Millisecond)
		return sick.Signal(syscall.SIGCONT)
	})
	c.awaitWarning("node_sick", sick.Name)
	stop()
	c.awaitStatus("All is well")
}
