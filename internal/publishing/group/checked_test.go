package group_test

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

// An empty node hears the last running member. Then the other two go back to a backup, and take the empty node in.
func TestANodeWithoutAMemberDoesNotVouchForTheBackupThatItJoins(t *testing.T) {
	w := newWorld(*from, 3, 1)
	r := &rescues{world: w, pasts: map[string]uint64{}, shelves: map[*machine][]*disk.Memory{}}
	w.rescues = r
	if err := w.play(func() {
		for _, m := range w.machines {
			m.start()
		}
		r.awaitWhole()
		emptied, first, last := w.machines[0], w.machines[1], w.machines[2]
		first.keepDown()
		emptied.swapDisk(disk.NewMemory())
		w.run(5 * time.Second)
		if !last.process.node.Checked(0) {
			w.violate("the story did not unfold")
		}
		last.keepDown()
		w.run(time.Second)
		first.bringUp()
		last.bringUp()
		r.awaitWhole()
		for _, m := range w.machines {
			if m.process.node.Checked(0) {
				w.violate("every member has restarted, and %s takes the group for checked", m.name)
			}
		}
	}); err != nil {
		t.Error(err)
	}
}

func playChecked(t *testing.T, story func(w *world, r *rescues)) {
	w := newWorld(*from, 3, 1)
	r := &rescues{world: w, pasts: map[string]uint64{}, shelves: map[*machine][]*disk.Memory{}}
	w.rescues = r
	if err := w.play(func() {
		for _, m := range w.machines {
			m.start()
		}
		r.awaitWhole()
		story(w, r)
	}); err != nil {
		t.Error(err)
	}
}

// While it is cut off, the other two may be backed up, publish, and go back to that backup.
func TestAMemberThatWasCutOffDoesNotVouchForTheOtherTwo(t *testing.T) {
	playChecked(t, func(w *world, r *rescues) {
		w.isolate(w.machines[0], 10*time.Second)
		w.run(8 * time.Second)
		for _, m := range w.machines[1:] {
			m.keepDown()
		}
		w.run(time.Second)
		for _, m := range w.machines[1:] {
			m.bringUp()
		}
		r.awaitWhole()
		for _, m := range w.machines {
			if m.process.node.Checked(0) {
				w.violate("two members have restarted, and %s takes the group for checked", m.name)
			}
		}
		w.machines[1].process.node.SetChecked(0)
		w.run(2 * time.Second)
		if !w.machines[0].process.node.Checked(0) {
			w.violate("it does not take the word of a member that has been checked since")
		}
	})
}

func TestAGroupStaysCheckedThroughRestartsOfOneMemberAtATime(t *testing.T) {
	playChecked(t, func(w *world, r *rescues) {
		for _, restarted := range w.machines {
			restarted.keepDown()
			w.run(time.Second)
			restarted.bringUp()
			r.awaitWhole()
			for _, m := range w.machines {
				if !m.process.node.Checked(0) {
					w.violate("after a restart of %s, %s is not checked", restarted.name, m.name)
				}
			}
		}
	})
}

// An answer waits in a paused member's socket. By the time it is read, its sender and the third member may be on a backup.
func TestAMemberThatWakesTakesNoOldAnswerForNew(t *testing.T) {
	playChecked(t, func(w *world, r *rescues) {
		sleeper, first, last := w.machines[0], w.machines[1], w.machines[2]
		last.process.pausedUntil = w.now + 700*time.Millisecond
		w.run(650 * time.Millisecond) // so that it owes the sleeper an answer
		sleeper.process.pausedUntil = w.now + 20*time.Second
		w.run(15 * time.Second)
		first.keepDown()
		last.keepDown()
		w.run(sleeper.process.pausedUntil - w.now + 100*time.Millisecond)
		first.bringUp()
		w.run(time.Second)
		last.bringUp()
		r.awaitWhole()
		for _, m := range w.machines {
			if m.process.node.Checked(0) {
				w.violate("two members have restarted, and %s takes the group for checked", m.name)
			}
		}
	})
}

// Neither of the other two can tell, when it hears of the restart, that the third is still running. They can once they meet.
func TestOneRestartBesideAMemberThatIsOutOfReachIsNoColdStart(t *testing.T) {
	faults := map[string]func(*world, *machine){
		"cut off": func(w *world, m *machine) { w.isolate(m, 10*time.Second) },
		"paused":  func(w *world, m *machine) { m.process.pausedUntil = w.now + 10*time.Second },
	}
	for name, putOutOfReach := range faults {
		t.Run(name, func(t *testing.T) {
			playChecked(t, func(w *world, r *rescues) {
				for i, absent := range w.machines {
					restarted := w.machines[(i+1)%3]
					putOutOfReach(w, absent)
					w.run(5 * time.Second)
					restarted.keepDown()
					w.run(time.Second)
					restarted.bringUp()
					w.run(6 * time.Second)
					r.awaitWhole()
					for _, m := range w.machines {
						if !m.process.node.Checked(0) {
							w.violate("only %s has restarted, and %s is not checked", restarted.name, m.name)
						}
					}
				}
			})
		})
	}
}

// The first to restart hears that the group is checked, but the second goes before it has caught up.
// So what only those two had may be gone, though the first and the third both outlive the second's restart.
func TestAMemberThatHadNotCaughtUpIsNoSurvivorOfTheNextRestart(t *testing.T) {
	playChecked(t, func(w *world, r *rescues) {
		first, second, third := w.machines[0], w.machines[1], w.machines[2]
		w.isolate(third, 15*time.Second)
		first.keepDown()
		w.run(time.Second) // so short that the second still counts on the third
		first.bringUp()
		w.run(4 * time.Second)
		if !first.process.node.Checked(0) {
			w.violate("the story did not unfold")
		}
		second.keepDown()
		w.run(time.Second)
		second.bringUp()
		w.run(12 * time.Second)
		r.awaitWhole()
		for _, m := range w.machines {
			if m.process.node.Checked(0) {
				w.violate("two members have restarted, and %s takes the group for checked", m.name)
			}
		}
	})
}

// The other two hear of the first restart while they have no word of each other, so the group is unchecked until they meet.
// An operator stops the next node as soon as the first is ready.
func TestARollingRestartBesideAShortCutIsNoColdStart(t *testing.T) {
	playChecked(t, func(w *world, r *rescues) {
		second, third, first := w.machines[0], w.machines[1], w.machines[2]
		w.sever(second, third, 12*time.Second)
		w.sever(third, second, 12*time.Second)
		w.run(4 * time.Second)
		for _, restarted := range []*machine{first, second} {
			restarted.keepDown()
			w.run(100 * time.Millisecond)
			restarted.bringUp()
			w.await(20*time.Second, func() string { return restarted.process.status(0).Unready() })
		}
		r.awaitWhole()
		if !first.process.node.Checked(0) {
			w.violate("each node was ready before the next was stopped, and the group has had a cold start")
		}
	})
}
