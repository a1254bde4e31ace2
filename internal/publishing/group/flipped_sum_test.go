package group_test

import (
	"testing"
	"time"
)

// The term began before the log's first entry, so a restart takes the sums from the checkpoint.
func TestAFlippedBitInASumKeepsNoMemberOut(t *testing.T) {
	for name, victim := range map[string]int{"leader": 0, "follower": 2} {
		t.Run(name, func(t *testing.T) {
			playChecked(t, func(w *world, r *rescues) {
				w.calm = true
				r.publishFor(time.Second)
				r.trimLogs()
				w.run(time.Second)
				w.machines[victim].process.node.FlipNewestSum()
				r.trimLogs()
				w.machines[victim].stop(0)
				r.publishFor(5 * time.Second)
				r.awaitWhole()
			})
		})
	}
}
