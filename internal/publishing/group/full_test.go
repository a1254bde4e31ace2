package group_test

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

func TestALeaderKnowsThatAMemberIsFullUntilItHasRoomOrHasLongBeenAway(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		leader, follower := w.machines[0], w.machines[1]
		w.await(5*time.Second, w.leads(leader))
		expect := func(later time.Duration, want bool) {
			if p := leader.process; p.node.HasFullMember(p.clock()+later, 0) != want {
				w.violate("in %v, the leader finds a full member: %v", later, !want)
			}
		}
		for _, full := range []bool{true, false, true} {
			expect(0, !full)
			follower.process.node.SetFull(full)
			w.run(100 * time.Millisecond)
			expect(0, full)
		}
		follower.keepDown()
		w.run(4 * time.Second)
		expect(time.Minute, true)
		expect(10*time.Minute, false)
		follower.bringUp()
		w.converge()
		w.run(time.Second)
		expect(0, false)
	})
}

// An empty node has memory to spare, but only until it has the rows again. With a second member down, it cannot get them yet.
func TestAFullMemberThatHasLostItsDiskCountsAsFullUntilItHasItsRows(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		leader, emptied, other := w.machines[0], w.machines[1], w.machines[2]
		isFull := func() bool { return leader.process.node.HasFullMember(leader.process.clock(), 0) }
		w.await(5*time.Second, w.leads(leader))
		emptied.process.node.SetFull(true)
		w.run(100 * time.Millisecond)
		emptied.keepDown()
		other.keepDown()
		emptied.swapDisk(disk.NewMemory())
		emptied.bringUp()
		if w.run(2 * time.Second); !isFull() {
			w.violate("a member that has yet to fetch its rows counts as having room")
		}
		other.bringUp()
	})
}

func TestEntriesInFlightFitInTheWorkingMemory(t *testing.T) {
	for _, groups := range []int{1, 6, 32} {
		options := group.Options{Nodes: []string{"a", "b", "c"}, Machines: make([]group.Machine, groups), CacheBytes: 96 << 20, WorkingBytes: 64 << 20}
		if most := group.MostEntryBytes(options, int64(groups)); most > options.WorkingBytes {
			t.Errorf("%d groups can have %d MiB of entries in memory", groups, most>>20)
		}
	}
}
