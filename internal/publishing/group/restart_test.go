package group_test

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

// The first seat is cut off and never restarts. The other two acknowledge a publish, and are then restored from a
// backup that lacks it. The first seat wins their votes. After that every node restarts, and one is on its newer folder.
func TestAFolderThatIsNewerByOnePublishKeepsItUnderALeaderThatStayedUp(t *testing.T) {
	for newer := 1; newer <= 2; newer++ {
		w := newWorld(*from, 3, 1)
		r := &rescues{world: w, pasts: map[string]uint64{}, shelves: map[*machine][]*disk.Memory{}}
		w.rescues, w.calm = r, true
		if err := w.play(func() {
			for _, m := range w.machines {
				m.start()
			}
			r.awaitWhole()
			steady, restored := w.machines[0], w.machines[1:]
			w.isolate(steady, 4*time.Second)
			w.run(4 * time.Second)
			for w.leader(0) == steady || steady.process.status(0).Last != w.leader(0).process.status(0).Last {
				w.run(time.Millisecond)
			}
			w.isolate(steady, 20*time.Millisecond)
			backups := map[*machine]*disk.Memory{restored[0]: restored[0].folder.Clone(), restored[1]: restored[1].folder.Clone()}
			r.send(w.leader(0).process)
			w.run(10 * time.Millisecond)
			r.changeDisks(backups)
			restored[0].keepDown()
			restored[1].keepDown()
			w.run(3 * time.Second)
			restored[0].bringUp()
			restored[1].bringUp()
			for w.leader(0) == nil {
				w.run(time.Millisecond)
			}
			first := w.leader(0)
			r.awaitWhole()

			for _, m := range w.machines {
				m.stop(0)
			}
			returning := w.machines[newer]
			r.changeDisks(map[*machine]*disk.Memory{returning: r.shelves[returning][0]})
			if first != steady || !r.writes[0].owed {
				w.violate("the story did not unfold: %s led", first.name)
			}
			r.awaitWhole()
			r.checkRows(w.leader(0), r.merge())
		}); err != nil {
			t.Errorf("seat %d returns: %v", newer, err)
		}
	}
}

// What is quarantined is merged later, so a publish that nobody acknowledged could land after its writer was fenced.
func TestNoFaultThatKeepsEveryDiskQuarantinesAMember(t *testing.T) { playSeeds(t, keepingEveryDisk) }

// In these seeds, a restarted member's survey has an answer from before its node was elected, or from before a late append.
func TestAnOldAnswerPassesForNoRestartOfTheGroup(t *testing.T) {
	for _, seed := range []uint64{1076, 1126, 1182, 1591, 1941, 1960} {
		w, scenario := keepingEveryDisk(seed)
		if err := w.play(scenario); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func keepingEveryDisk(seed uint64) (*world, func()) {
	w := seededWorld(seed)
	return w, func() {
		w.begin()
		var listed []int
		for i, fault := range faults {
			if !fault.wounds && (fault.name == "power loss on all" || w.chance(0.5)) {
				listed = append(listed, i)
			}
		}
		for w.run(w.upTo(2 * time.Second)); w.now < 30*time.Second; w.run(w.upTo(2 * time.Second)) {
			w.injectFault(listed)
		}
		w.heal()
		w.run(2 * time.Second)
		w.converge()
		if w.counts["members set aside"] > 0 {
			w.violate("a member was set aside")
		}
	}
}

// A leader is cut off with a publish that nobody else gets, and the others elect a new one. Its folder returns after its seat has gone to another id.
func TestADeposedLeadersLastPublishIsNeverMerged(t *testing.T) {
	for name, overridden := range map[string]bool{"it was started on an empty folder": false, "an override has left it out": true} {
		w := newWorld(*from, 3, 1)
		r := &rescues{world: w, pasts: map[string]uint64{}, shelves: map[*machine][]*disk.Memory{}}
		w.rescues, w.calm = r, true
		if err := w.play(func() {
			for _, m := range w.machines {
				m.start()
			}
			r.awaitWhole()
			deposed := w.leader(0)
			w.isolate(deposed, time.Second)
			r.send(deposed.process)
			w.run(100 * time.Millisecond)
			deposed.keepDown()
			w.run(5 * time.Second)
			if overridden {
				r.changeDisks(map[*machine]*disk.Memory{w.machines[1]: disk.NewMemory()})
				w.run(8 * time.Second)
				r.overrideAsOperator(0)
				w.run(5 * time.Second)
				deposed.bringUp()
			} else {
				r.changeDisks(map[*machine]*disk.Memory{deposed: disk.NewMemory()})
				deposed.bringUp()
				r.awaitWhole()
				r.changeDisks(map[*machine]*disk.Memory{deposed: r.shelves[deposed][0]})
			}
			r.awaitWhole()
			if r.merge(); r.writes[0].acknowledged || w.counts["rows brought back"] > 0 {
				w.violate("the publish has taken effect")
			}
		}); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
