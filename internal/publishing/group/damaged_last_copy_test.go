package group_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/wal"
	"github.com/larkfeed/freshet/internal/storage/disk"
)

// overrideBesideDamage loses one disk while a member is down, and damages the files of the third that have
// a prefix. Its other files are then the last copy of some rows, which must outlive the override.
func overrideBesideDamage(t *testing.T, damaged, intact string) {
	w := newWorld(*from, 3, 1)
	w.checkpointBytes = 4 << 10
	r := &rescues{world: w, pasts: map[string]uint64{}, shelves: map[*machine][]*disk.Memory{}}
	w.rescues, r.takesGuesses = r, damaged == intact
	if err := w.play(func() {
		for _, m := range w.machines {
			m.start()
		}
		r.publish()
		r.awaitWhole()
		emptied, keeper, laggard := w.machines[0], w.machines[1], w.machines[2]
		laggard.keepDown()
		missedFrom := len(r.writes)
		w.run(30 * time.Second)
		w.calm = true
		w.run(time.Second)

		folder := keeper.folder.Clone()
		// A reused segment ends in the bytes of trimmed entries, until the log is opened. Those are not owed, but the keeper meets them.
		opened := folder.Clone()
		if _, _, err := wal.Open(opened); err != nil {
			w.violate("%v", err)
		}
		names, _ := folder.List()
		for _, name := range names {
			if strings.HasPrefix(name, damaged) {
				folder.FlipBit(name, 100)
			}
		}
		held, owed := readFiles(opened, intact), 0
		for _, missed := range r.writes[missedFrom:] {
			if missed.owed = missed.acknowledged && bytes.Contains(held, missed.value); missed.owed {
				owed++
			}
		}
		if owed == 0 {
			w.violate("the story did not unfold")
		}
		emptied.swapDisk(disk.NewMemory())
		keeper.swapDisk(folder.Clone())
		if !r.recover() {
			w.violate("no member is left")
		}
		r.checkRows(w.leader(0), r.merge())
	}); err != nil {
		t.Error(err)
	}
}

func TestAnOverrideKeepsTheCheckpointOfAMemberWhoseLogIsDamaged(t *testing.T) {
	overrideBesideDamage(t, wal.SegmentPrefix, "group-0")
}

func TestAnOverrideKeepsTheLogOfAMemberWhoseCheckpointIsDamaged(t *testing.T) {
	overrideBesideDamage(t, "group-0", wal.SegmentPrefix)
}

// Every file of the log is damaged near its start. What follows is in doubt, and the operator takes it.
func TestAnOverrideKeepsWhatIsLeftOfADamagedLog(t *testing.T) {
	overrideBesideDamage(t, wal.SegmentPrefix, wal.SegmentPrefix)
}

// One damaged disk loses nothing, and so must leave nothing for the operator to choose.
func TestTheRowsOfAnOrphanedLogGoOnceTheGroupHasThatLog(t *testing.T) {
	for _, damaged := range []string{"group-0", wal.SegmentPrefix} {
		w := newWorld(*from, 3, 1)
		w.checkpointBytes = 4 << 10
		r := &rescues{world: w, pasts: map[string]uint64{}, shelves: map[*machine][]*disk.Memory{}}
		w.rescues = r
		if err := w.play(func() {
			for _, m := range w.machines {
				m.start()
			}
			r.publish()
			w.run(20 * time.Second)
			m := w.leader(0)
			folder := m.folder.Clone()
			names, _ := folder.List()
			for _, name := range names {
				if strings.HasPrefix(name, damaged) {
					folder.FlipBit(name, 100)
				}
			}
			m.swapDisk(folder.Clone())
			r.awaitWhole()
			guesses := 0
			for _, from := range r.provenances {
				if from.Guessed() && m.process.node.Covers(0, from.Orphan) {
					guesses++
				}
			}
			if guesses != 1 {
				w.violate("the group covers %d orphans", guesses)
			}
		}); err != nil {
			t.Errorf("%s: %v", damaged, err)
		}
	}
}

// The member that an override goes on from has all of the damaged one's log, and newer values of its rows. If the folder
// stayed, the operator would be told to import it over those. The term's first entry has long been trimmed, or was never there.
func TestTheRowsOfAnOrphanedLogGoIfAnOverrideKeptThatLog(t *testing.T) {
	for _, fromSnapshot := range []bool{false, true} {
		w := newWorld(*from, 3, 1)
		w.checkpointBytes = 4 << 10
		if fromSnapshot {
			w.checkpointBytes = 1 << 20
		}
		r := &rescues{world: w, pasts: map[string]uint64{}, shelves: map[*machine][]*disk.Memory{}}
		w.rescues = r
		if err := w.play(func() {
			for _, m := range w.machines {
				m.start()
			}
			r.publish()
			w.run(30 * time.Second)
			emptied, damaged := w.machines[1], w.machines[2]
			if fromSnapshot {
				damaged.swapDisk(disk.NewMemory())
				r.awaitWhole()
				w.run(2 * time.Second)
			}
			damaged.keepDown()
			w.run(5 * time.Second)
			w.calm = true
			w.run(time.Second)

			folder := damaged.folder.Clone()
			folder.FlipBit("group-0", 100)
			emptied.swapDisk(disk.NewMemory())
			damaged.swapDisk(folder.Clone())
			if !r.recover() || w.counts["overridden by an operator"] == 0 || len(r.provenances) != 1 {
				w.violate("the story did not unfold")
			}
			for _, from := range r.provenances {
				if !from.Guessed() || !damaged.process.node.Covers(0, from.Orphan) {
					w.violate("the group has every entry, and yet does not cover %s", from.Orphan)
				}
			}
		}); err != nil {
			t.Errorf("from a snapshot %v: %v", fromSnapshot, err)
		}
	}
}
