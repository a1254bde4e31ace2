package group_test

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/knownbug"
)

// expectCurrentOnSlowWrites has some disks take long over each write, whatever its size. They have room for all their groups.
func (w *loadedWorld) expectCurrentOnSlowWrites(nodes ...int) {
	for _, node := range nodes {
		w.machines[node].leastDiskTime = 350 * time.Millisecond
	}
	w.run(25 * time.Second)
	if behind := w.leader(0).process.status(0).Behind; behind != nil {
		w.violate("%v are behind, on disks that have room for all their groups", behind)
	}
	for _, node := range nodes {
		w.machines[node].leastDiskTime = 0
	}
}

func TestANodeWithSlowWritesCatchesUpOnceNoGroupNeedsIt(t *testing.T) {
	playLoaded(t, 1<<30, 0, func(w *loadedWorld) { w.expectCurrentOnSlowWrites(1) })
}

// Group 1 needs one of the two.
func TestANodeWithSlowWritesKeepsItsCopiesCurrentWhileAGroupNeedsIt(t *testing.T) {
	if knownbug.StillFails(t, "are behind, on disks that have room") {
		return
	}
	playLoaded(t, 1<<30, 0, func(w *loadedWorld) { w.expectCurrentOnSlowWrites(1, 3) })
}

// Nodes 1 and 3 fall off their leaders' logs. They then recover, and have room for ten groups.
func TestPublishesGoOnWhenOtherNodesBecomeSlowBeforeTheFirstHaveCaughtUp(t *testing.T) {
	if knownbug.StillFails(t, "an entry took") {
		return
	}
	playLoaded(t, 12<<20, 16<<20, func(w *loadedWorld) {
		w.slowFor(40*time.Second, 1.8, 1, 3)
		w.after(40*time.Second, func() {
			if w.worstLag > 3*time.Second {
				w.violate("the lag was %v before the slowness moved", w.worstLag)
			}
			w.slowFor(15*time.Second, 1.5, 2, 4)
			w.slowFor(15*time.Second, 10, 1, 3)
		})
		w.after(55*time.Second, func() { w.expectLagWithin(3 * time.Second) })
		w.run(56 * time.Second)
	})
}
