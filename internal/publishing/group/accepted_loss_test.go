package group_test

import (
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/storage/disk"
)

// The origin is restored, has a leader, and is told to go on though regions are ahead. Then a newer disk turns up.
// The operator has chosen already. A second override would leave every row that was published since the first in doubt.
func TestANewerDiskRejoinsByItselfOnceARestoredGroupHasAcceptedItsLoss(t *testing.T) {
	for returns := range 3 {
		w := newWorld(*from, 3, 1)
		r := &rescues{world: w, pasts: map[string]uint64{}, shelves: map[*machine][]*disk.Memory{}}
		w.rescues = r
		if err := w.play(func() {
			for _, m := range w.machines {
				m.start()
			}
			w.await(5*time.Second, func() string { return w.unwhole(time.Second) })
			backups, newer := map[*machine]*disk.Memory{}, w.machines[returns]
			for _, m := range w.machines {
				backups[m] = m.folder.Clone()
			}
			r.publish()
			w.run(2 * time.Second)
			w.calm = true
			r.changeDisks(backups)
			r.awaitWhole()
			w.leader(0).process.node.RecordOverride(0)
			w.calm = false
			w.run(2 * time.Second)
			w.calm = true
			r.changeDisks(map[*machine]*disk.Memory{newer: r.shelves[newer][0]})
			r.awaitWhole()
			r.checkRows(w.leader(0), r.merge())
		}); err != nil {
			t.Error(err)
		}
	}
}

// Any node may be told to accept a loss at any time, beside the mishaps of TestRestoresAndOverrides.
func TestRestoresAndAcceptedLosses(t *testing.T) {
	playSeeds(t, func(seed uint64) (*world, func()) {
		w := newWorld(seed, []int{3, 3, 3, 4}[seed%4], 1)
		var accept func()
		accept = func() {
			w.after(w.upTo(6*time.Second), accept)
			if p := w.anyMachine().process; !w.calm && p != nil && w.now >= p.pausedUntil && len(p.node.Terms()) > 0 {
				p.node.RecordOverride(0)
			}
		}
		return w, func() { accept(); w.disasters() }
	})
}

// Two disks from before the restore turn up at once, and the third member has no leader to show them.
func TestASecondOverrideDoesNotGoBackToTheHistoryThatTheFirstGaveUp(t *testing.T) {
	overrideAgain(t, false)
}

// One of the two is the backup itself, which differs from neither history.
func TestASecondOverrideDoesNotGoBackToTheBackup(t *testing.T) { overrideAgain(t, true) }

func overrideAgain(t *testing.T, backupReturns bool) {
	for stays := range 3 {
		playChecked(t, func(w *world, r *rescues) {
			backups, survivor := map[*machine]*disk.Memory{}, w.machines[stays]
			for _, m := range w.machines {
				backups[m] = m.folder.Clone()
			}
			r.publish()
			w.run(2 * time.Second)
			w.calm = true
			r.changeDisks(backups)
			r.awaitWhole()
			w.leader(0).process.node.RecordOverride(0)
			w.calm = false
			w.run(2 * time.Second)
			w.calm = true
			w.run(time.Second)
			survivor.keepDown()
			returning := map[*machine]*disk.Memory{}
			for _, m := range w.machines {
				if m != survivor {
					returning[m] = r.shelves[m][0]
				}
			}
			if other := w.machines[(stays+1)%3]; backupReturns {
				returning[other] = backups[other]
			}
			r.changeDisks(returning)
			survivor.bringUp()
			w.run(10 * time.Second)
			if outcomes := w.overrideAsOperator(0); len(outcomes) != 1 || !strings.HasPrefix(outcomes[0], survivor.name) {
				w.violate("%s has followed the first override, and the second did %q: %s", survivor.name, outcomes, w.excuses(0))
			}
			r.awaitWhole()
			r.checkRows(w.leader(0), r.merge())
		})
	}
}
