package e2e

import (
	"testing"
)

func TestARelayThatKeepsPausingIsNamedUntilItStops(t *testing.T) {
	plan := smallest()
	plan.Settings += quickToJudge
	c := start(t, plan)
	sick := c.Relays["europe"][0]
	stop := c.inBackground(func() error { return stutter(sick) })
	c.awaitWarning("node_sick", sick.Name)
	stop()
	c.awaitStatus("All is well")
}
