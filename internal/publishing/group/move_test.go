package group_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/seating"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// nudge does what one call of `freshet rebalance` does to a group, and says why that is not at its target yet.
func (w *world) nudge(number int, target seating.Seats) string {
	leader := w.leader(number)
	if leader == nil || w.now < leader.process.pausedUntil {
		return fmt.Sprintf("group %d has no leader: %s", number, w.excuses(number))
	}
	p := leader.process
	if voters := max(p.status(number).Voters, p.node.PendingVoters(number)); voters > 3 {
		w.violate("group %d has %d voters", number, voters)
	}
	if err := p.node.Move(p.clock(), number, target, true); err != nil {
		return err.Error()
	}
	at, err := p.node.Placement(p.clock(), number)
	if err != nil || at.Waiting != "" || at.Seats[0] != target[0] || seating.Copies(at.Seats, target) > 0 {
		return fmt.Sprintf("group %d is at %+v (%v), and not %v: %s", number, at, err, target, w.excuses(number))
	}
	return ""
}

func (w *world) moveTo(nodes ...string) {
	w.await(40*time.Second, func() string { return w.nudge(0, seating.Seats(nodes)) })
}

func (w *world) placement() group.Placement {
	p := w.leader(0).process
	at, err := p.node.Placement(p.clock(), 0)
	if err != nil {
		w.violate("%s: %v", p.name, err)
	}
	return at
}

// beginMove starts to give o2's seat to o3, and leaves the group to itself.
func (w *world) beginMove() {
	w.await(5*time.Second, func() string {
		if why := w.nudge(0, seating.Seats{"o0", "o1", "o3"}); w.leader(0).process.status(0).Incoming == "" {
			return "the move has not begun: " + why
		}
		return ""
	})
}

func (w *world) expectHeldUp(why string) {
	w.run(8 * time.Second)
	if at := w.placement(); !at.Seats.Has("o2") || !strings.Contains(at.Waiting, why) {
		w.violate("the group is at %+v, and should wait because %s", at, why)
	}
}

// The operator changes plans every few seconds, whether or not the last has been carried out.
func TestMovesAmongFaults(t *testing.T) {
	playSeeds(t, func(seed uint64) (*world, func()) {
		w := newWorld(seed, 4+int(seed%3), 1+int(seed/3%2))
		targets := seating.Founding(w.shape.Groups, w.names)
		var operate func()
		operate = func() {
			for number := range targets {
				if w.now < 30*time.Second && w.chance(0.02) {
					order := w.random.Perm(len(w.names))
					targets[number] = seating.Seats{w.names[order[0]], w.names[order[1]], w.names[order[2]]}
					w.note("MOVE group %d to %v", number, targets[number])
				}
				w.nudge(number, targets[number])
				if leader := w.leader(number); leader != nil && !leader.process.node.Checked(number) {
					leader.process.node.SetChecked(number) // as the relays would, after a cold start
				}
			}
			w.after(100*time.Millisecond, operate)
		}
		return w, func() {
			w.after(time.Second, operate)
			w.chaos()
			for number, target := range targets {
				w.await(40*time.Second, func() string { return w.nudge(number, target) })
			}
			w.converge()
		}
	})
}

func TestAGroupMovesToThreeOtherNodesAndBackWithoutAPause(t *testing.T) {
	script(t, 6, 1, func(w *world) {
		// Founding the group can take over a second, and is no pause.
		w.await(time.Second, func() string {
			if w.trainers[0].acknowledgedAt == 0 {
				return "the new group has acknowledged nothing"
			}
			return ""
		})
		var watch func()
		watch = func() {
			if silence := w.now - w.trainers[0].acknowledgedAt; silence > time.Second && !w.calm {
				w.violate("nothing has been acknowledged for %v", silence)
			}
			w.after(50*time.Millisecond, watch)
		}
		watch()
		for range 2 {
			w.moveTo("o3", "o4", "o5")
			w.moveTo("o0", "o1", "o2")
		}
		w.run(2 * time.Second)
		for _, m := range w.machines[3:] {
			files, _ := m.folder.List()
			if node := m.process.node; !node.Seatless(0) || node.Checked(0) || slices.Contains(files, "group-0") {
				w.violate("%s has left, and is checked (%t) or has %v: %s", m.name, node.Checked(0), files, w.excuses(0))
			}
		}
		if count := w.counts["setting this node's rows of the group aside"]; count > 0 || !w.leader(0).process.node.Checked(0) {
			w.violate("%d members were quarantined, or the moves were taken for a cold start", count)
		}
	})
}

func TestTheOldMemberStaysUntilTheGroupCanSpareIt(t *testing.T) {
	script(t, 4, 1, func(w *world) {
		staying, incoming := w.machines[1], w.machines[3]
		incoming.cold = true
		w.beginMove()
		w.expectHeldUp("o3 is checking its rows")

		incoming.cold = false
		for _, m := range w.machines[:3] {
			m.reach = 1
		}
		w.expectHeldUp("have not called o3")

		staying.keepDown()
		w.run(time.Second)
		incoming.reach = 1
		w.expectHeldUp("o1 is down")

		staying.bringUp()
		w.run(10 * time.Second)
		if at := w.placement(); at.Seats != (seating.Seats{"o0", "o1", "o3"}) || at.Waiting != "" {
			w.violate("the move was not carried through: %+v", at)
		}
	})
}

func TestAMoveSurvivesTheLossOfAnyOneDisk(t *testing.T) {
	for victim := range 4 {
		t.Run(fmt.Sprint("o", victim), func(t *testing.T) {
			script(t, 4, 1, func(w *world) {
				w.machines[3].cold = true
				old := w.oldOrEmpty(w.machines[victim])
				w.beginMove()
				w.run(w.upTo(2 * time.Second))
				w.machines[victim].swapDisk(old)
				w.machines[3].cold = false
				w.moveTo("o0", "o1", "o3")
			})
		})
	}
}

func TestReplacingADeadNodeEndsAMove(t *testing.T) {
	for dead, want := range map[string]seating.Seats{"o1": {"o0", "o3", "o2"}, "o3": {"o0", "o1", "o2"}} {
		t.Run(dead, func(t *testing.T) {
			script(t, 4, 1, func(w *world) {
				w.machines[3].cold = true
				w.beginMove()
				w.machine(dead).keepDown()
				w.await(10*time.Second, func() string {
					p := w.leader(0).process
					if err := p.node.Replace(p.clock(), 0, dead, ""); err != nil {
						return err.Error()
					}
					return ""
				})
				if at := w.placement(); at.Position != (seating.Position{Seats: want}) {
					w.violate("the group is at %+v", at)
				}
			})
		})
	}
}

// While the two are cut off, the other two voters may publish, and go back to a backup.
func TestAnIncomingMemberAndOneVoterDoNotVouchForTheOtherTwo(t *testing.T) {
	script(t, 4, 1, func(w *world) {
		w.machines[3].cold = true
		w.beginMove()
		w.run(3 * time.Second)
		for _, m := range w.machines[:2] {
			m.stop(5 * time.Second)
		}
		w.run(12 * time.Second)
		w.machines[3].cold = false
		w.expectHeldUp("cold start")
		w.leader(0).process.node.SetChecked(0)
		w.moveTo("o0", "o1", "o3")
	})
}

func TestAnOverrideCanGoOnFromTheIncomingMember(t *testing.T) {
	script(t, 4, 1, func(w *world) {
		w.machines[3].cold = true
		w.beginMove()
		w.calm = true // so that the logs end alike, and the override loses nothing
		w.run(5 * time.Second)
		for _, m := range w.machines[:3] {
			m.keepDown()
		}
		w.run(8 * time.Second)
		w.override()
		w.machines[3].cold, w.calm = false, false
		for _, m := range w.machines[:3] {
			m.folder = disk.NewMemory()
			m.bringUp()
		}
		w.converge()
		if s := w.leader(0).process.status(0); s.Voters != 3 || !s.Seats("o3") {
			w.violate("the group has become %+v", s)
		}
	})
}

// The history would notice an acknowledged entry that was lost, whether or not the group needs the override.
func TestADiskThatIsLostWhileThereAreTwoVotersLosesNoRow(t *testing.T) {
	for victim := range 2 {
		t.Run(fmt.Sprint("o", victim), func(t *testing.T) {
			script(t, 4, 1, func(w *world) {
				w.beginMove()
				for end := w.now + 20*time.Second; w.machines[0].process.node.PendingVoters(0) != 2; w.run(100 * time.Microsecond) {
					if w.now > end {
						w.violate("the seat has not moved: %s", w.excuses(0))
					}
				}
				w.run(w.upTo(4 * time.Millisecond))
				w.machines[victim].swapDisk(disk.NewMemory())
				w.run(10 * time.Second)
				w.override()
			})
		})
	}
}
