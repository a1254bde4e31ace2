package group_test

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/group"
)

// meetCrowd has a thousand trainers connect to every node between two ticks that are some time apart.
func (w *world) meetCrowd(betweenTicks time.Duration) {
	for _, callers := range []int64{0, 1000} {
		w.run(betweenTicks)
		for _, m := range w.machines {
			m.process.node.NoteCallers(m.process.clock(), callers)
		}
	}
}

func (w *world) leadsAnother(former *machine) func() string {
	return func() string {
		if leader := w.leader(0); leader == nil || leader == former {
			return "no other node leads"
		}
		return ""
	}
}

func TestNodesThatACrowdHasSlowedKeepASilentLeaderAndReplaceADeadOne(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		leader := w.machines[0]
		w.await(5*time.Second, w.leads(leader))
		w.meetCrowd(300 * time.Millisecond)
		before := leader.process.node.Terms()[0]
		w.isolate(leader, 3*time.Second)
		w.run(5 * time.Second)
		if term := leader.process.node.Terms()[0]; term != before {
			w.violate("the leader of term %d now leads in term %d", before, term)
		}
		leader.keepDown()
		w.await(8*time.Second, w.leadsAnother(leader))
		leader.bringUp()
	})
}

func TestACrowdThatSlowsNoNodeDelaysNoElection(t *testing.T) {
	script(t, 3, 1, func(w *world) {
		leader := w.machines[0]
		w.await(5*time.Second, w.leads(leader))
		w.meetCrowd(group.TickEvery)
		leader.keepDown()
		w.await(2*time.Second, w.leadsAnother(leader))
		leader.bringUp()
	})
}
