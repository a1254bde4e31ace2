package group_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/seating"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// replaceInGroupZero repeats Node.Replace until it has an outcome.
func (w *world) replaceInGroupZero(dead *machine, successor string) (err error) {
	dead.keepDown()
	w.run(4 * time.Second)
	for range 100 {
		p := w.leader(0).process
		if err = p.node.Replace(p.clock(), 0, dead.name, successor); !errors.Is(err, group.ErrBusy) {
			break
		}
		w.run(200 * time.Millisecond)
	}
	return err
}

// The founding seats leave the fourth node out, and an empty folder knows no others.
func TestAnEmptyNodeIsNotReadyBeforeItHasHeardOfItsSeat(t *testing.T) {
	script(t, 4, 1, func(w *world) {
		dead, successor := w.machines[2], w.machines[3]
		if err := w.replaceInGroupZero(dead, successor.name); err != nil {
			w.violate("%v", err)
		}
		w.run(10 * time.Second)
		successor.swapDisk(disk.NewMemory())
		for limit := w.now + 30*time.Second; w.now < limit; w.run(time.Millisecond) {
			if p := successor.process; p != nil && p.status(0).Unready() == "" {
				break
			}
		}
		if s := successor.process.status(0); !s.Voting || s.Unready() != "" {
			w.violate("it does not vote, and says %q", s.Unready())
		}
		dead.bringUp()
		w.await(10*time.Second, func() string { return dead.process.status(0).Unready() })
	})
}

func TestASeatGoesOnlyToANodeThatAnswers(t *testing.T) {
	script(t, 5, 1, func(w *world) {
		dead, stopped, running := w.machines[2], w.machines[3], w.machines[4]
		stopped.keepDown()
		if err := w.replaceInGroupZero(dead, stopped.name); err == nil || !strings.Contains(err.Error(), "no answer from "+stopped.name) {
			w.violate("a successor that is down gives %v", err)
		}
		err := w.replaceInGroupZero(dead, "")
		if s := w.leader(0).process.status(0); err != nil || !s.Seats(running.name) {
			w.violate("the members are %v (%v)", s.Members, err)
		}
		dead.bringUp()
		stopped.bringUp()
	})
}

func TestNoSeatMovesToANodeThatSomeRelaysHaveNotCalled(t *testing.T) {
	script(t, 4, 1, func(w *world) {
		leader, incoming := w.leader(0).process, w.machines[3].process
		leader.node.SetRelays(group.Relays{Registered: []string{"a", "b"}})
		incoming.node.SetRelays(group.Relays{Strangers: []string{"b", "never-started"}})
		for range 100 {
			_ = leader.node.Move(leader.clock(), 0, seating.Seats{w.names[0], w.names[1], w.names[3]}, true) // it is repeated
			w.run(200 * time.Millisecond)
		}
		if placed, err := leader.node.Placement(leader.clock(), 0); !strings.Contains(placed.Waiting, "relays have not called") {
			w.violate("the group is at %+v (%v)", placed, err)
		}
		incoming.node.SetRelays(group.Relays{Strangers: []string{"never-started"}})
		if w.run(10 * time.Second); !incoming.status(0).Voting {
			w.violate("the move does not go on once all relays have called")
		}
	})
}
