package e2e

import (
	"maps"
	"slices"
	"testing"
)

// Asia answers, and has heard of nothing since the backup. The origin is restarted once more, and one node has no backup.
func TestAnOriginOnCopiedFoldersWaitsForEveryRelayOrAnOverride(t *testing.T) {
	plan := smallest()
	plan.Regions, plan.Copies, plan.Cuttable = []string{"asia", "europe"}, 0, true
	c := start(t, plan)
	trainer, lost := newTrainer(c.publisher("trainer")), hundredUsers(0)
	backups := c.backUpOrigin()
	c.stopAll(c.Relays["asia"]...)
	c.publishUsers(trainer, 1, lost, nil)
	c.awaitEqualOn(trainer, c.Relays["europe"])
	c.SetCut("europe", c.Origins, true)
	c.SetCut("europe", c.Relays["asia"], true)
	delete(backups, c.Origins[2])
	c.restartOn(backups, c.Origins...)
	c.startAll(c.Relays["asia"]...)
	c.awaitWhole()
	c.stopAll(c.Origins...)
	c.startAll(c.Origins...)
	c.awaitStatus(`has not heard from europe-relay-1, europe-relay-2`)
	c.expectNoAcknowledgement(trainer.publisher)

	c.mustCommand("override", "--accept-data-loss")
	c.mustCommand("reopen")
	trainer.publisher = c.publisher("restarted")
	c.publishUsers(trainer, 2, hundredUsers(1000), nil)
	c.SetCut("europe", c.Origins, false)
	c.awaitStatus(`europe-relay-\d: keeps rows that the origin lost in set-aside-1`)
}

// The third member was down since before the backup, and its folder is no copy.
func TestAStaleMemberDoesNotCheckTwoCopiesForTheGroup(t *testing.T) {
	plan := smallest()
	plan.Copies, plan.Cuttable = 0, true
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	backups := c.backUpOrigin()
	c.Origins[2].Kill()
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.SetCut("europe", c.Origins, true)
	c.restartOn(backups, c.Origins[:2]...)
	c.startAll(c.Origins[2])
	c.awaitStatus(`has not heard from europe-relay-1, europe-relay-2`)
	c.expectNoAcknowledgement(trainer.publisher)
}

// Each node lacks a seat in some group.
func TestALargerOriginGoesOnByItselfAfterALossOfPower(t *testing.T) {
	plan := smallest()
	plan.Origins, plan.Copies = 4, 0
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	c.train(trainer)
	for _, node := range c.Origins {
		node.Kill()
	}
	c.startAll(c.Origins...)
	c.train(trainer)
}

// The origin runs on its very own folders, so this is all that it could see of disks that were rolled back beneath their file systems.
func TestAnOriginOnDisksThatWereRolledBackWaitsForItsOnlyRegion(t *testing.T) {
	plan := smallest()
	plan.Copies, plan.Cuttable = 0, true
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.awaitEqual(trainer)
	c.SetCut("europe", c.Origins, true)
	c.stopAll(c.Origins...)
	c.startAll(c.Origins...)
	for range 20 {
		c.expectNoAcknowledgement(trainer.publisher)
	}
}

// The operator follows docs/recovery.md, "Go back to the newer folders".
func TestPublishesThatABackupAcknowledgedOutliveTheReturnToNewerFolders(t *testing.T) {
	plan := smallest()
	plan.Copies, plan.Cuttable = 0, true
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	kept, newest, onBackup := hundredUsers(0), hundredUsers(1000), hundredUsers(2000)
	c.publishUsers(trainer, 1, kept, nil)
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 2, newest, nil)
	newer := c.moveAway(c.Origins...)
	c.SetCut("europe", c.Origins, true)
	c.restartOn(backups, c.Origins...)
	c.resume()
	c.publishUsers(trainer, 3, slices.Concat(kept[:50], onBackup), kept[50:])

	used := c.moveAway(c.Origins...)
	c.SetCut("europe", c.Origins, false)
	c.restartOn(newer, c.Origins...)
	c.awaitWhole()
	snapshot := t.TempDir()
	if output, err := c.salvageLossCommand(snapshot, slices.Collect(maps.Values(used))).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	c.chooseForDoubtful("import", snapshot, "merge")
	c.chooseForDoubtful("redelete", snapshot, "merge")
	c.must(c.originHas(c.origin(), trainer, "users", slices.Concat(kept, newest, onBackup)))
}
