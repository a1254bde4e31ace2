package e2e

import (
	"slices"
	"testing"
)

func (c cluster) salvageEuropeOnceEqual(trainer *trainer) string {
	c.t.Helper()
	relays, snapshot := c.Relays["europe"], c.t.TempDir()
	c.awaitEqual(trainer)
	c.stopAll(relays...)
	if output, err := c.salvage(snapshot, relays[0].Data, relays[1].Data); err != nil {
		c.t.Fatalf("%v: %s", err, output)
	}
	c.startAll(relays...)
	return snapshot
}

// Two salvages of one lost history are imported one after the other, and the folders of the first are gone by the second.
func TestASecondSalvageChangesNothingUnasked(t *testing.T) {
	c := start(t, smallest())
	trainer, ids := newTrainer(c.publisher("trainer")), hundredUsers(0)
	c.publishUsers(trainer, 1, ids, nil)
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 2, ids[:80], ids[80:])
	older := c.salvageEuropeOnceEqual(trainer)
	c.publishUsers(trainer, 3, ids[40:90], ids[:20])
	newer := c.salvageEuropeOnceEqual(trainer)
	c.restartOn(backups, c.Origins...)
	c.awaitStatus(`holds publishes that the origin has lost, in groups 0, 1, 2`)
	c.overrideOnceRegionsAreSafe()

	c.mustCommand("import", older)
	c.mustCommand("redelete", older)
	c.chooseForDoubtful("import", newer, "take")
	c.chooseForDoubtful("redelete", newer, "take")
	c.chooseForDoubtful("import", older, "keep")
	c.chooseForDoubtful("redelete", older, "keep")
	c.must(c.originHas(c.origin(), trainer, "users", ids))
}

// The lost history added rows and then dropped their table, which leaves no tombstones. The restored origin never had them.
func TestAnOlderSalvageBringsBackNoRowOfATableThatANewerCopyHadDropped(t *testing.T) {
	t.Parallel()
	for _, newerCopy := range []string{"salvage", "disk"} {
		t.Run(newerCopy, func(t *testing.T) {
			c := start(t, smallest())
			trainer, ids := newTrainer(c.publisher("trainer")), hundredUsers(0)
			backups := c.backUpOrigin()
			c.publishUsers(trainer, 1, ids, nil)
			older := c.salvageEuropeOnceEqual(trainer)
			c.retire("users", true)
			c.mustCommand("drop", "users", "--accept-data-loss")
			trainer.dropped("users")
			c.retire("users", false)
			c.publishUsers(trainer, 2, ids[:10], nil)
			newer := c.salvageEuropeOnceEqual(trainer)
			c.awaitLogsLevel()
			disks := c.moveAway(c.Origins...)
			c.restartOn(backups, c.Origins...)
			c.awaitStatus(`holds publishes that the origin has lost, in groups 0, 1, 2`)
			c.overrideOnceRegionsAreSafe()

			if newerCopy == "disk" {
				c.restartOn(disks, c.Origins[0])
				newer = c.salvageReturned(c.Origins[0])
			}
			c.mustCommand("import", newer)
			c.mustCommand("redelete", newer)
			c.chooseForDoubtful("import", older, "keep")
			c.chooseForDoubtful("import", older, "merge")
			c.must(c.originHas(c.origin(), trainer, "users", ids))
		})
	}
}

// The lost history added rows and deleted some of them, and some that the backup has. Both imports come before either redelete.
func TestAnOlderSalvageAddsNoRowWhoseTombstoneANewerImportHad(t *testing.T) {
	c := start(t, smallest())
	trainer, old, added := newTrainer(c.publisher("trainer")), hundredUsers(0), hundredUsers(1000)
	c.publishUsers(trainer, 1, old, nil)
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 2, added, nil)
	older := c.salvageEuropeOnceEqual(trainer)
	c.publishUsers(trainer, 3, nil, append(added[:40:40], old[:30]...))
	newer := c.salvageEuropeOnceEqual(trainer)
	c.restartOn(backups, c.Origins...)
	c.awaitStatus(`holds publishes that the origin has lost, in groups 0, 1, 2`)
	c.overrideOnceRegionsAreSafe()

	c.mustCommand("import", newer)
	output := c.chooseForDoubtful("import", older, "keep")
	if err := c.originHas(c.origin(), trainer, "users", added); err != nil {
		t.Errorf("%v:\n%s", err, output)
	}
	if rows := len(c.model()); rows < 160 {
		t.Errorf("the imports have deleted rows, and left %d", rows)
	}
	c.chooseForDoubtful("redelete", newer, "take")
	c.mustCommand("redelete", older)
	c.must(c.originHas(c.origin(), trainer, "users", append(old, added...)))
}

// A first salvage is imported, and a trainer runs. Then a copy turns up that had got further.
// A merge would leave the first salvage's older rows, and taking all would undo the training.
func TestALateSalvageReplacesAnEarlierOnesRowsAndNoneOfATrainers(t *testing.T) {
	c := start(t, smallest())
	trainer, ids, added := newTrainer(c.publisher("trainer")), hundredUsers(0), hundredUsers(1000)
	c.publishUsers(trainer, 1, ids, nil)
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 2, slices.Concat(ids[:80], added), ids[80:])
	older := c.salvageEuropeOnceEqual(trainer)
	c.publishUsers(trainer, 3, ids[40:90], slices.Concat(ids[:20], added[:50]))
	newer := c.salvageEuropeOnceEqual(trainer)
	c.restartOn(backups, c.Origins...)
	c.awaitStatus(`holds publishes that the origin has lost, in groups 0, 1, 2`)
	c.overrideOnceRegionsAreSafe()
	c.mustCommand("import", older)
	c.mustCommand("redelete", older)
	trainer.publisher = c.publisher("restarted")
	c.publishUsers(trainer, 4, slices.Concat(ids[:10], ids[40:50]), ids[50:60])

	c.chooseForDoubtful("import", newer, "rebase")
	c.chooseForDoubtful("redelete", newer, "rebase")
	c.must(c.originHas(c.origin(), trainer, "users", slices.Concat(ids, added)))
	for _, choice := range []string{"merge", "rebase"} { // in the wrong order, neither does harm
		c.mustCommand("import", older, "--doubtful", choice)
		c.mustCommand("redelete", older, "--doubtful", choice, "--unknown", "keep")
		c.must(c.originHas(c.origin(), trainer, "users", slices.Concat(ids, added)))
	}
}

func TestANewClusterKnowsAnOlderSalvageOfTheOldOneForOlder(t *testing.T) {
	c := start(t, smallest())
	trainer, ids := newTrainer(c.publisher("trainer")), hundredUsers(0)
	c.publishUsers(trainer, 1, ids, nil)
	older := c.salvageEuropeOnceEqual(trainer)
	c.publishUsers(trainer, 2, ids[:50], ids[50:])
	newer := c.salvageEuropeOnceEqual(trainer)
	c.restartOn(nil, c.Processes()...)
	c.mustCommand("init")
	c.mustCommand("import", newer)
	c.chooseForDoubtful("import", older, "rebase")
	c.must(c.originHas(c.origin(), trainer, "users", ids))
}
