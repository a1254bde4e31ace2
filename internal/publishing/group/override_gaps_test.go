package group_test

import (
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/knownbug"
)

// overrideAndTell is world.override, and returns what each node says that it did.
func (w *world) overrideAndTell() (outcomes []string) {
	for _, m := range w.machines {
		if m.process != nil {
			if outcome := m.process.node.Override(m.process.clock(), 0); outcome != "" {
				outcomes = append(outcomes, m.name+" "+outcome)
			}
		}
	}
	return outcomes
}

// One machine is gone for good, and the other two restart. One of those takes longer over its checkpoint.
// It is up, and it holds publishes that the other lacks. An override must not throw them away.
func TestAnOverrideKeepsTheRowsOfAMemberThatIsStillLoading(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	for name, loadTime := range map[string]time.Duration{"still loading": 10 * time.Second, "control: loaded": time.Second} {
		t.Run(name, func(t *testing.T) {
			script(t, 3, 1, func(w *world) {
				gone, keeper, laggard := w.machines[0], w.machines[1], w.machines[2]
				takes := keeper.slowDownNextLoad()
				laggard.keepDown()
				w.run(2 * time.Second) // what is acknowledged now is on gone and keeper

				gone.keepDown()
				*takes = loadTime
				keeper.stop(0)
				laggard.bringUp()
				w.after(5*time.Second, func() {
					t.Logf("%s says %q, and the override: %q", keeper.name, keeper.process.status(0).Waiting, w.overrideAndTell())
				})
				w.run(15 * time.Second)
				w.overrideAndTell() // if the first was put off
				w.run(3 * time.Second)
				gone.folder = disk.NewMemory()
				gone.bringUp()
			})
		})
	}
}

// A second disk is lost just as the member that lost the first has caught up. That is what an override is for.
func TestAnOverrideRescuesAGroupThatLostAVoterAsItsLearnerCaughtUp(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	for name, learnerCatchesUp := range map[string]bool{"the learner has caught up": true, "control: it has not": false} {
		t.Run(name, func(t *testing.T) {
			script(t, 3, 1, func(w *world) {
				survivor, lost, learner := w.machines[0], w.machines[1], w.machines[2]
				w.calm = true // so that the survivor has every row, and the override loses nothing
				w.run(time.Second)
				learner.swapDisk(disk.NewMemory())
				w.run(time.Millisecond)
				for !strings.Contains(strings.Join(survivor.process.status(0).Members, " "), "(learner)") {
					w.run(time.Millisecond)
				}
				lost.keepDown()
				if !learnerCatchesUp {
					w.isolate(learner, 3*time.Second)
				}
				w.run(8 * time.Second)

				var outcomes []string
				for range 3 {
					outcomes = append(outcomes, w.overrideAndTell()...)
					w.run(5 * time.Second)
				}
				if w.leader(0) == nil {
					w.violate("three overrides did %q, and the group still has no leader: %s", outcomes, w.excuses(0))
				}
				w.calm, lost.folder = false, disk.NewMemory()
				lost.bringUp()
			})
		})
	}
}

// The member that went on alone keeps its id. So its folder from before the override has an id that is still
// seated, and an era that has ended. Like any other member that is restored from a backup, it must catch up.
func TestAMemberRestoredFromBeforeItsOverrideCatchesUp(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	for name, backupIsOlder := range map[string]bool{"a backup from before the override": true, "control: from after it": false} {
		t.Run(name, func(t *testing.T) {
			script(t, 3, 1, func(w *world) {
				survivor := w.machines[0]
				w.calm = true // so that the override loses nothing
				w.run(time.Second)
				backup := survivor.folder.Clone()
				for _, m := range w.machines[1:] {
					m.swapDisk(disk.NewMemory())
				}
				w.run(5 * time.Second)
				if len(w.overrideAndTell()) == 0 {
					w.violate("the override did nothing: %s", w.excuses(0))
				}
				w.converge()
				if !backupIsOlder {
					backup = survivor.folder.Clone()
				}
				w.calm = false
				w.run(3 * time.Second)
				survivor.swapDisk(backup)
				w.run(time.Second)
			})
		})
	}
}
