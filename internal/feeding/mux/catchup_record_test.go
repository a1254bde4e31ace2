package mux

import (
	"testing"
	"time"
)

func TestCatchingUpHasStalledFromATargetWithoutAGainUntilItEnds(t *testing.T) {
	c, _ := open(0)
	stream := attachLane(c, RowLane, 1<<40, false).stream
	now := time.Duration(0)
	for _, step := range []struct {
		name       string
		targets    float64
		backlog    int64
		catchingUp bool
		stalled    bool
	}{
		{"it serves, with a backlog", 3, 1000, false, false},
		{"it has just passed the bound", 3, 1000, true, false},
		{"it has gained", 0.9, 900, true, false},
		{"it has lost ground for less than a target", 0.9, 2000, true, false},
		{"it has not made that up in a target", 0.2, 950, true, true},
		{"it gains on what the others yield", 0.1, 500, true, true},
		{"it serves again", 0.1, 400, false, false},
	} {
		now += time.Duration(step.targets * float64(c.options.Target))
		stream.SetCatchingUp(step.catchingUp)
		stream.SetRowBacklog(step.backlog)
		c.Next(now, nil, linkRate)
		if got := c.Claim().Stalled; got != step.stalled {
			t.Errorf("when %s, stalled is %v", step.name, got)
		}
	}
}

func TestAServingReceiverCanDoWithLessThanItsTargetNeeds(t *testing.T) {
	c, _ := open(0)
	attachLane(c, LayerLane, linkRate, false)
	due := planner.Demand(0, linkRate)
	if claim := c.Claim(); claim.LeanNeed >= claim.Need || claim.LeanNeed <= due.Bound.Rate(0, linkRate) {
		t.Errorf("the lean need should lie between those for the bound and the target, but the claim is %+v", claim)
	}
}
