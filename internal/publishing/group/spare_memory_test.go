package group_test

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/group"
)

func TestALeaderKnowsTheLeastMemoryThatAMemberHasToSpare(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		leader, follower := w.machines[0], w.machines[1]
		w.await(5*time.Second, w.leads(leader))
		expect := func(later time.Duration, want group.SpareMemory) {
			if got := leader.process.node.SpareMemory(leader.process.clock()+later, 0); got != want {
				w.violate("in %v, the leader finds %+v, and not %+v", later, got, want)
			}
		}
		expect(0, group.UnknownSpareMemory)
		leader.process.node.SetSpareMemory(100, 200, 0)
		follower.process.node.SetSpareMemory(50, 300, 0)
		w.run(time.Second)
		expect(0, group.SpareMemory{ForRows: 50, ForRestores: 200, AtMost: 200, AtOnce: 200})
		follower.process.node.SetSpareMemory(-260, -10, 0)
		w.run(100 * time.Millisecond)
		expect(time.Minute, group.SpareMemory{ForRows: -260, ForRestores: -10, AtMost: -10, AtOnce: -10})
		expect(10*time.Minute, group.SpareMemory{ForRows: 100, ForRestores: 200, AtMost: 200, AtOnce: 200})
		follower.process.node.SetSpareMemory(-10, 20, 70)
		w.run(time.Second)
		expect(0, group.SpareMemory{ForRows: 60, ForRestores: 90, AtMost: 20, AtOnce: 20})
	})
}
