package group_test

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/group"
)

// noteCallers tells every node of ticks that are some time apart, and of so many callers since its start.
func (w *world) noteCallers(callers int64, ticks int, betweenTicks time.Duration) {
	for range ticks {
		w.run(betweenTicks)
		for _, m := range w.machines {
			m.process.node.NoteCallers(m.process.clock(), callers)
		}
	}
}

// meetCrowd has a thousand trainers connect to every node, whose next ticks are some time apart.
func (w *world) meetCrowd(betweenTicks time.Duration) {
	w.noteCallers(0, 1, group.TickEvery)
	w.noteCallers(1000, 10, betweenTicks)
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

func TestACrowdDelaysNoElectionOnceTheNodesKeepTime(t *testing.T) {
	for name, slowDown := range map[string]func(*world){
		"after one late tick": func(w *world) {
			w.meetCrowd(group.TickEvery)
			w.noteCallers(1000, 1, 3*group.TickEvery)
		},
		"after a pause": func(w *world) {
			w.meetCrowd(group.TickEvery)
			w.noteCallers(1000, 1, 10*time.Second)
			w.noteCallers(1000, 60, group.TickEvery)
		},
		"after the storm": func(w *world) {
			w.meetCrowd(300 * time.Millisecond)
			w.noteCallers(1000, 160, group.TickEvery)
		},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, 3, 1, func(w *world) {
				leader := w.machines[0]
				w.await(5*time.Second, w.leads(leader))
				slowDown(w)
				leader.keepDown()
				w.await(3*time.Second, w.leadsAnother(leader))
				leader.bringUp()
			})
		})
	}
}
