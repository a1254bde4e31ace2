package e2e

import "testing"

// The origin's volumes are not mounted, a region is cut off, and the operator runs init, which cannot know of that region.
func TestAnInitThatHearsNoOldRelayLosesNoRow(t *testing.T) {
	plan := smallest()
	plan.Cuttable = true
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.awaitEqual(trainer)

	c.SetCut("europe", c.Origins, true)
	volumes := c.moveAway(c.Origins...)
	c.startAll(c.Origins...)
	c.mustCommand("init")
	c.publishUsers(newTrainer(c.publisher("mistaken")), 2, hundredUsers(0), nil)
	c.SetCut("europe", c.Origins, false)
	c.awaitNotReady(c.Hosts[0], "not the one that is running")
	c.checkRefusesLookups(c.Hosts[0])

	c.restartOn(volumes, c.Origins...)
	c.awaitEqual(trainer)
	c.expectNothingToRepair()
}
