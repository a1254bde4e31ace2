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
