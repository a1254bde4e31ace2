package group_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/group"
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
			r.expectToBeAsked()
			if outcomes := w.overrideAsOperator(0, survivor.name); len(outcomes) != 1 || !strings.HasPrefix(outcomes[0], survivor.name) {
				w.violate("%s has followed the first override, and the second did %q: %s", survivor.name, outcomes, w.excuses(0))
			}
			r.awaitWhole()
			r.checkRows(w.leader(0), r.merge())
		})
	}
}

// The third member's volume is mounted late, so the two disks that the first override gave up have elected a leader by then.
func TestASecondOverrideDoesNotGoBackToAGivenUpHistoryThatHasALeader(t *testing.T) {
	for stays := range 3 {
		playChecked(t, func(w *world, r *rescues) {
			survivor := w.machines[stays]
			r.leadGivenUpHistory(survivor)
			r.returnAndOverride(survivor)
			if quarantined := r.counts["rows that stay aside"]; quarantined > 0 {
				w.violate("%d acknowledged rows were taken back", quarantined)
			}
		})
	}
}

// With no region to stop it, that leader acknowledges publishes. It stops only on the operator's choice, and they are quarantined like a returning disk's.
func TestAGivenUpHistoryThatStopsLeadingKeepsWhatItAcknowledged(t *testing.T) {
	for stays := range 3 {
		playChecked(t, func(w *world, r *rescues) {
			survivor := w.machines[stays]
			r.leadGivenUpHistory(survivor)
			r.publishAWhile()
			r.returnAndOverride(survivor)
		})
	}
}

// Nothing was written on the backup. The newer folders turned up, and the trainer went on with those.
func TestAnOverrideDoesNotTakeAWorkingGroupBackToAnUnusedBackup(t *testing.T) {
	for returns := range 3 {
		playChecked(t, func(w *world, r *rescues) {
			late := w.machines[returns]
			r.goOnAfterUnusedBackup(late)
			r.changeDisks(map[*machine]*disk.Memory{late: r.shelves[late][1]})
			r.expectToBeAsked()
			if outcomes := r.overrideRepeatedly(r.leader(0).name); len(outcomes) != 1 || !strings.Contains(outcomes[0], late.name+" will set aside") {
				r.violate("%s has the unused backup, and the override did %q", late.name, outcomes)
			}
			r.awaitWhole()
			r.checkRows(r.leader(0), 0)
		})
	}
}

// The same, but all three have restarted, so that there is no leader.
func TestAnOverrideWithoutALeaderAsksBeforeItGivesUpLaterPublishes(t *testing.T) {
	for returns := range 3 {
		playChecked(t, func(w *world, r *rescues) {
			late := w.machines[returns]
			r.goOnAfterUnusedBackup(late)
			for _, m := range w.machines {
				m.stop(0)
			}
			r.changeDisks(map[*machine]*disk.Memory{late: r.shelves[late][1]})
			r.expectToBeAsked()
			r.changeDisks(map[*machine]*disk.Memory{late: disk.NewMemory()})
			r.run(10 * time.Second)
			r.overrideRepeatedly()
			r.awaitWhole()
			r.checkRows(r.leader(0), 0)
		})
	}
}

// The history that was kept has taken publishes between its two overrides, and none after the second.
func TestAHistoryThatWasOverriddenTwiceDoesNotPassForAnUnusedBackup(t *testing.T) {
	for stays := range 3 {
		playChecked(t, func(w *world, r *rescues) {
			survivor := w.machines[stays]
			r.restoreAndAccept()
			r.publishAWhile()
			r.run(2 * time.Second)
			r.overrideAlone(survivor)
			r.awaitWhole()
			r.run(2 * time.Second)
			r.mountGivenUpHistory(survivor)
			r.publishAWhile()
			r.changeDisks(map[*machine]*disk.Memory{survivor: r.shelves[survivor][1]})
			r.expectToBeAsked()
		})
	}
}

// By the clocks, all that the newer folders have taken since came before the override.
func TestALeaderThatHasTakenPublishesDoesNotGiveWayToAnOverrideByAFastClock(t *testing.T) {
	playChecked(t, func(w *world, r *rescues) {
		late := w.machines[0]
		r.overrideByAFastClock()
		r.mountGivenUpHistory(late)
		r.publishAWhile()
		r.changeDisks(map[*machine]*disk.Memory{late: r.shelves[late][1]})
		r.expectToBeAsked()
		if outcomes := r.overrideRepeatedly(r.leader(0).name); len(outcomes) != 1 || !strings.Contains(outcomes[0], late.name+" will set aside") {
			r.violate("%s has the unused backup, and the override did %q", late.name, outcomes)
		}
	})
}

// By the clocks, the later history took its publishes before its own override, and the other took some after.
func TestAHistoryWhoseClockWasPutBackDoesNotPassForAnUnusedBackup(t *testing.T) {
	playChecked(t, func(w *world, r *rescues) {
		survivor := w.machines[0]
		r.overrideByAFastClock()
		r.publishAWhile()
		r.mountGivenUpHistory(survivor)
		r.publishAWhile()
		r.changeDisks(map[*machine]*disk.Memory{survivor: r.shelves[survivor][1]})
		r.expectToBeAsked()
	})
}

// All have restarted since the last publish, so only the clocks can say that it came after the override.
func TestAnOverrideWithoutALeaderAsksThoughTheLastOneWasByAFastClock(t *testing.T) {
	playChecked(t, func(w *world, r *rescues) {
		late := w.machines[0]
		r.overrideByAFastClock()
		r.publishAWhile()
		r.mountGivenUpHistory(late)
		r.publishAWhile()
		for _, m := range w.machines {
			m.stop(0)
		}
		r.changeDisks(map[*machine]*disk.Memory{late: r.shelves[late][1]})
		r.expectToBeAsked()
	})
}

func (r *rescues) goOnAfterUnusedBackup(emptied *machine) {
	r.restoreAndAccept()
	r.run(3 * time.Second)
	r.mountGivenUpHistory(emptied)
	r.publishAWhile()
}

func (r *rescues) expectToBeAsked() {
	r.run(10 * time.Second)
	if outcomes := r.overrideRepeatedly(); len(outcomes) > 0 || r.askingToChoose() == nil {
		r.violate("the choice is the operator's, and the override did %q%s", outcomes, r.plans())
	}
}

// overrideRepeatedly does as the command does, until nothing is left to do.
func (r *rescues) overrideRepeatedly(from ...string) (outcomes []string) {
	for range 100 {
		outcomes = append(outcomes, r.overrideAsOperator(0, from...)...)
		r.run(100 * time.Millisecond)
	}
	return outcomes
}

// The command would have the leader accept a loss, in an era to which the loading member would give way.
func TestAnOverrideOfALeaderWaitsForAMemberThatIsLoading(t *testing.T) {
	playChecked(t, func(w *world, r *rescues) {
		slow := w.machines[2]
		takes := slow.slowDownNextLoad()
		slow.stop(0)
		r.publish()
		w.run(40 * time.Second) // so that it has a checkpoint
		*takes = 10 * time.Second
		slow.stop(0)
		w.run(5 * time.Second)
		p := w.leader(0).process
		if plan := p.node.PlanOverride(p.clock(), 0, group.OverrideRequest{Reached: w.names}); !strings.Contains(plan.Waiting, "still loading") {
			w.violate("%s says %q, and the leader would: %+v", slow.name, slow.process.status(0).Waiting, plan)
		}
	})
}

// leadGivenUpHistory starts one machine on an empty folder, and the others on those that an override has given up.
func (r *rescues) leadGivenUpHistory(emptied *machine) {
	r.restoreAndAccept()
	r.publishAWhile()
	r.mountGivenUpHistory(emptied)
}

func (r *rescues) mountGivenUpHistory(emptied *machine) {
	returning := map[*machine]*disk.Memory{}
	for _, m := range r.machines {
		returning[m] = r.shelves[m][0]
	}
	returning[emptied] = disk.NewMemory()
	r.changeDisks(returning)
	r.awaitWhole()
}

// returnAndOverride puts a machine back on the folder that followed the first override, and expects the group to go on from that.
func (r *rescues) returnAndOverride(survivor *machine) {
	r.changeDisks(map[*machine]*disk.Memory{survivor: r.shelves[survivor][1]})
	r.expectToBeAsked()
	outcomes := r.overrideRepeatedly(survivor.name)
	if len(outcomes) != 2 || !strings.HasPrefix(outcomes[1], survivor.name+" goes on") {
		r.violate("%s has followed the first override, and the second did %q", survivor.name, outcomes)
	}
	r.awaitWhole()
	r.checkRows(r.leader(0), r.merge())
}

// restoreAndAccept loses two seconds of publishes to a restore, and accepts that.
func (r *rescues) restoreAndAccept() {
	r.restore()
	r.leader(0).process.node.RecordOverride(0)
}

// overrideByAFastClock is restoreAndAccept on a leader whose clock is an hour ahead, and is put right afterwards.
func (r *rescues) overrideByAFastClock() {
	r.restore()
	leader := r.leader(0)
	leader.wallSkew = time.Hour
	leader.process.node.RecordOverride(0)
	r.run(3 * time.Second)
	leader.wallSkew = 0
}

func (r *rescues) restore() {
	backups := map[*machine]*disk.Memory{}
	for _, m := range r.machines {
		backups[m] = m.folder.Clone()
	}
	r.publish()
	r.run(2 * time.Second)
	r.calm = true
	r.changeDisks(backups)
	r.awaitWhole()
}

func (r *rescues) publishAWhile() {
	r.calm = false
	r.run(2 * time.Second)
	r.calm = true
	r.run(time.Second)
}

// On this seed the only member of the later history is a learner, so the other two could elect a leader again without it.
func TestAGivenUpHistoryGivesWayToALearner(t *testing.T) {
	w := newWorld(327, 4, 1)
	if err := w.play(w.disasters); err != nil {
		t.Error(err)
	}
}

// The node may have other groups that would go back to the backup, and the command cannot learn that.
func TestALeaderDoesNotGoOnWithoutAnOverriddenNodeThatTheCommandHasNotReached(t *testing.T) {
	playChecked(t, func(w *world, r *rescues) {
		late := w.machines[0]
		r.goOnAfterUnusedBackup(late)
		r.changeDisks(map[*machine]*disk.Memory{late: r.shelves[late][1]})
		r.run(10 * time.Second)
		p := r.leader(0).process
		if plan := p.node.PlanOverride(p.clock(), 0, group.OverrideRequest{Reached: w.names[1:]}); plan.Action != "" || !plan.NeedsChoice {
			r.violate("the command has not reached %s, and the plan is %+v", late.name, plan)
		}
		r.overrideRepeatedly(p.name)
		r.awaitWhole()
	})
}

// One node is back on its newer folder, and no override has come before. The other two lead, or have restarted too.
func TestAnOverrideGoesOnFromWhicheverHistoryTheOperatorNames(t *testing.T) {
	for _, othersRestart := range []bool{false, true} {
		for named := range 3 {
			playChecked(t, func(w *world, r *rescues) {
				newer := w.machines[2]
				r.restore()
				ofNewerFolder := r.writes[slices.IndexFunc(r.writes, func(w *write) bool { return w.acknowledged && w.later == nil })]
				r.publishAWhile()
				if othersRestart {
					w.machines[0].stop(0)
					w.machines[1].stop(0)
				}
				r.changeDisks(map[*machine]*disk.Memory{newer: r.shelves[newer][0]})
				r.expectToBeAsked()
				r.overrideRepeatedly(w.names[named])
				r.awaitWhole()
				if r.leaderHas(ofNewerFolder) != (w.machines[named] == newer) {
					r.violate("%s was named, and the group has the other history", w.names[named])
				}
				r.checkRows(r.leader(0), r.merge())
			})
		}
	}
}

// An override left two members out. Their folders were then used again without it, and all three nodes have restarted since.
func TestAnOverrideAsksBeforeItGivesUpMembersThatAnEarlierOneLeftOut(t *testing.T) {
	for named := range 3 {
		playChecked(t, func(w *world, r *rescues) {
			overridden, others := w.machines[0], w.machines[1:]
			r.publish()
			r.publishAWhile()
			r.changeDisks(map[*machine]*disk.Memory{others[0]: disk.NewMemory(), others[1]: disk.NewMemory()})
			r.run(8 * time.Second)
			r.overrideRepeatedly()
			r.awaitWhole()
			r.changeDisks(map[*machine]*disk.Memory{overridden: disk.NewMemory(), others[0]: r.shelves[others[0]][0], others[1]: r.shelves[others[1]][0]})
			r.awaitWhole()
			r.publishAWhile()
			latest := r.writes[len(r.writes)-1]
			for _, m := range w.machines {
				m.stop(0)
			}
			r.changeDisks(map[*machine]*disk.Memory{overridden: r.shelves[overridden][0]})
			r.expectToBeAsked()
			r.overrideRepeatedly(w.names[named])
			r.awaitWhole()
			if r.leaderHas(latest) == (named == 0) {
				r.violate("%s was named, and the group has the other history", w.names[named])
			}
			r.checkRows(r.leader(0), r.merge())
		})
	}
}

func (r *rescues) leaderHas(w *write) (has bool) {
	r.leader(0).process.watchers[0].View().Read(table, []row.Key{table.Key(w.id)}, func(_ int, found row.Row) { has = bytes.Equal(found.Value, w.value) })
	return has
}
