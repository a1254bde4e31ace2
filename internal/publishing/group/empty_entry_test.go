package group_test

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/group"
)

// Raft turns a change of members that it is not ready for into an empty entry, like the one that begins a term.
// See TestAnEmptyEntryInTheMiddleOfATermLeavesNoRegionUnfed in package simulation.
func TestALeadersMachineHearsOfNoNewTermWhileItsMembershipChanges(t *testing.T) {
	for name, jobs := range map[string]int{"control": 0, "the machine is a second behind": 5000} {
		t.Run(name, func(t *testing.T) {
			script(t, 4, 1, func(w *world) {
				leader, dead, _ := w.cast()
				p := leader.process
				dead.keepDown()
				dead.retired = true
				w.run(5 * time.Second)
				term := p.node.Terms()[0]
				if term == 0 || p.watchers[0].termBegun {
					w.violate("the test is wrong: %s has not settled in as leader", leader.name)
				}

				for range jobs { // each takes about 0.2 ms
					p.Go(group.Lane(0), func(time.Duration) {}, func(time.Duration) {})
				}
				w.await(10*time.Second, func() string {
					if err := p.node.Replace(p.clock(), 0, dead.name, ""); err != nil {
						return err.Error()
					}
					return ""
				})
				w.run(3 * time.Second)
				if p.node.Terms()[0] == term && p.watchers[0].termBegun {
					w.violate("%s has led in term %d throughout, and its machine was told that a term had begun", leader.name, term)
				}
			})
		})
	}
}
