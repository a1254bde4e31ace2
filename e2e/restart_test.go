package e2e

import (
	"fmt"
	"slices"
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// The order and the waiting are those that operators are told to keep.
func TestARollingRestartUnderLoadFailsNoCall(t *testing.T) {
	testRollingRestart(t, smallest())
}

// Here no relay answers in a host's place, so rankers must find the first host again before the second stops.
func TestARollingRestartWithDedicatedRelaysFailsNoCall(t *testing.T) {
	plan := smallest()
	plan.Dedicated = true
	testRollingRestart(t, plan)
}

func testRollingRestart(t *testing.T, plan local.Plan) {
	plan.Copies, plan.Budget = 2, tightBudget // which even a slow machine can outrun
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	c.outrun(trainer)
	loads := []func(){c.inBackground(func() error { return trainer.step(c.ctx) })}
	addRanker := func() {
		ranker := newRanker(c.reader("europe"), trainer)
		loads = append(loads, c.inBackground(func() error { return ranker.step(c.ctx) }))
	}
	addRanker()

	for i, node := range slices.Concat(c.Origins, c.Relays["europe"], c.Hosts) {
		c.must(node.Stop())
		if i == 0 { // not before, or the backlog could drain first
			c.must(c.SetBudget(c.ctx, "europe", 5*tightBudget))
		}
		if slices.Contains(c.Hosts, node) {
			// This one has yet to hear of the host, like a ranker that forgot it during a long restart.
			c.awaitUnlisted(node)
			addRanker()
		}
		c.must(node.Start())
		c.awaitReadyz(node)
	}
	for _, stop := range loads {
		stop()
	}
	c.awaitEqual(trainer)
}

func (c cluster) awaitUnlisted(host *local.Process) {
	for _, relay := range c.Relays["europe"] {
		directory := freshetv1.NewDirectoryServiceClient(c.dial(relay.Address))
		c.await(func() error {
			description, err := directory.Describe(c.ctx, &freshetv1.DescribeRequest{})
			if slices.ContainsFunc(description.GetHosts(), func(h *freshetv1.Host) bool { return h.Address == host.Address }) {
				return fmt.Errorf("%s still lists %s", relay.Name, host.Name)
			}
			return err
		})
	}
}
