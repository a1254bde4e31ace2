package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
)

func startForRankersWithHistory(t *testing.T) cluster {
	plan := smallest()
	plan.Settings = rankerSettings
	return startWithHistory(t, plan)
}

func TestAnExportOfOneMomentHasItsTowersLayout(t *testing.T) {
	c := startForRankersWithHistory(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	point, folder := c.awaitRestorePoint(), t.TempDir()
	c.mustCommand("import", c.checkpointOf(2, 100, 4))
	c.mustCommand("export", folder, "--at", point)

	// A new cluster has no tag for those weights, so only the files can say whose they are.
	c.restartOn(nil, c.Processes()...)
	c.mustCommand("init")
	c.mustCommand("import", folder)
	c.awaitRanking(1, c.reader("europe").Live)
}

func TestAReleaseIsNotRolledBackToBeforeItWasComplete(t *testing.T) {
	c := startForRankersWithHistory(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	empty := c.awaitRestorePoint()
	c.fillRelease("v2", 2)
	reader := c.switchTo("v2", 2)
	c.refusedRollback("freshet release promote", "--to", empty, "--dry-run")
	c.refusedRollback("freshet release promote", "--to", empty)

	whole := c.awaitRestorePoint()
	c.mustCommand("import", c.checkpointOf(3, 100, 8), "--release", "v2")
	c.mustCommand("rollback", "--to", whole)
	c.awaitRanking(2, reader.Live)
}

func TestGoingBackToBetweenTwoCompletionsDeletesNothingUnasked(t *testing.T) {
	c, early, late := startForRankersWithHistory(t), t.TempDir(), t.TempDir()
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	empty := c.awaitRestorePoint()
	c.fillRelease("v2", 2)
	c.refusedRollback("still being filled", "--release", "v2", "--to", empty)
	c.mustCommand("release", "complete", "v2")
	c.mustCommand("export", early)
	between := c.awaitRestorePoint()
	c.mustCommand("import", c.checkpointOf(2, 200, 8), "--release", "v2")
	c.switchTo("v2", 2)
	c.mustCommand("export", late)
	whole := len(c.model())

	c.refusedRollback("lacked 100 rows", "--to", between)
	c.checkCommandRefused("lacks 100 rows", "import", early)
	c.mustCommand("import", c.checkpointOf(3, 300, 8), "--release", "v2")
	c.mustCommand("import", late)
	if rows := len(c.model()); rows != whole {
		t.Errorf("the origin has %d rows of %d", rows, whole)
	}
	c.mustCommand("rollback", "--to", between, "--force")
}

func TestADryRunSaysWhenTheRollbackNeedsForce(t *testing.T) {
	c := startForRankersWithHistory(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	beforeV2 := c.awaitRestorePoint()
	c.fillRelease("v2", 2)

	const warning, reason = "Without --force, the rollback would be refused", "still being filled"
	if plan := c.mustCommand("rollback", "--release", "v2", "--to", beforeV2, "--dry-run"); !strings.Contains(plan, warning) || !strings.Contains(plan, reason) {
		t.Errorf("the dry run to a time before the release was filled does not say why it needs --force:\n%s", plan)
	}
	c.refusedRollback(reason, "--release", "v2", "--to", beforeV2)
	if plan := c.mustCommand("rollback", "--release", "base", "--to", beforeV2, "--dry-run"); strings.Contains(plan, warning) {
		t.Errorf("the dry run to a time when the release was complete asks for --force:\n%s", plan)
	}
}

func TestARegionIsReadyForARolledBackReleaseOnlyWithTheRestoredRows(t *testing.T) {
	c := startForRankersWithHistory(t)
	c.fillRelease("v2", 2)
	trainer := c.publisher("trainer")
	publish := func() {
		rows := client.Batch{Table: "items@v2", Paced: true}
		for id := range uint64(20_000) {
			rows.IDs = append(rows.IDs, id)
			for range 8 {
				rows.Weights = append(rows.Weights, rand.Float32())
			}
		}
		_, err := trainer.Publish(c.ctx, rows)
		c.must(err)
		c.mustCommand("release", "complete", "v2")
		c.awaitStatus(`v2 +complete +ready`)
	}
	publish()
	good := c.awaitRestorePoint()
	publish()
	c.must(c.SetBudget(c.ctx, "europe", 100e3))
	c.mustCommand("rollback", "--release", "v2", "--to", good)
	c.checkCommandRefused("not ready in europe", "release", "promote", "v2")
	c.must(c.SetBudget(c.ctx, "europe", 1e9))
	c.awaitStatus(`v2 +complete +ready`)
}

func TestAnExportOfAMomentBeforeACompletionLeavesItsImportUnfinished(t *testing.T) {
	c, export := startForRankersWithHistory(t), t.TempDir()
	c.fillRelease("v2", 2)
	c.fillRelease("v3", 3)
	c.mustCommand("release", "complete", "v3") // too soon
	halfWay, releases := c.awaitRestorePoint(), []string{"v2", "v3"}
	for _, release := range releases {
		c.mustCommand("import", c.checkpointOf(2, 200, 8), "--release", release)
		c.mustCommand("release", "complete", release)
	}
	c.mustCommand("export", export, "--at", halfWay)

	c.restartOn(nil, c.Processes()...)
	c.mustCommand("init")
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	for _, release := range releases {
		c.mustCommand("release", "create", release, "--table", "items=fp16:8")
		c.awaitTableKnown("items@"+release, c.Origins)
	}
	c.mustCommand("import", export, "--others", "delete") // its base was empty, and had no receipt
	for _, release := range releases {
		c.checkCommandRefused("may lack rows", "release", "complete", release)
	}
}

// killImport leaves a table with a part of a checkpoint, whose weights are 1.
func (c cluster) killImport(table string, flags ...string) (checkpoint string) {
	checkpoint = c.checkpointOf(1, 70_000, 4) // two chunks, of which the second waits for minutes
	before := c.model()
	importing := c.launch(append([]string{"import", checkpoint, "--rate", "1kbps", "--unpaced"}, flags...)...)
	c.await(func() error {
		for name, now := range c.model() {
			if name.table == table && now.version > before[name].version {
				return nil
			}
		}
		return errors.New("the import has published no row")
	})
	c.must(importing.Process.Kill())
	_ = importing.Wait() // it was killed
	return checkpoint
}

func TestAnExportOfAMomentInTheFirstImportDeletesNothingUnasked(t *testing.T) {
	c, killed, past, whole := startForRankersWithHistory(t), t.TempDir(), t.TempDir(), t.TempDir()
	checkpoint := c.killImport("items")
	halfWay := c.awaitRestorePoint()
	c.mustCommand("export", killed)
	c.mustCommand("import", checkpoint)
	after := c.awaitRestorePoint()
	c.mustCommand("export", past, "--at", halfWay)
	c.refusedRollback("still being filled", "--to", halfWay)
	c.mustCommand("export", whole, "--at", after)
	for _, export := range []string{killed, past} {
		c.checkCommandRefused("the export lacks", "import", export)
	}
	c.mustCommand("import", c.checkpointOf(1, 70_100, 4))
	c.mustCommand("import", whole)
}

func TestAnOperatorCanGiveUpAKilledFirstImport(t *testing.T) {
	c := startForRankers(t)
	c.killImport("items")
	c.mustCommand("release", "complete", "base", "--force")
	c.expectTableState("items", freshetv1.Receipt_STATE_WHOLE)
}

func (c cluster) expectTableState(table string, want freshetv1.Receipt_State) {
	c.t.Helper()
	receipts, err := c.origin().Receipts(c.ctx, time.Time{}, table)
	if c.must(err); receipts[table].GetState() != want {
		c.t.Errorf("the receipt of %s is %v, want %v", table, receipts[table], want)
	}
}

func TestAClusterThatWasLoadedFromAnExportBesideAnImportCanBeRolledBack(t *testing.T) {
	c, export := startForRankersWithHistory(t), t.TempDir()
	c.killImport("items")
	c.mustCommand("export", export)
	c.restartOn(nil, c.Processes()...)
	c.mustCommand("init")
	c.checkCommandRefused("hosts refuse table items", "import", export)
	c.mustCommand("release", "complete", "base", "--force")
	loaded := c.awaitRestorePoint()
	c.mustCommand("import", c.checkpointOf(2, 100, 4))
	c.mustCommand("rollback", "--to", loaded)
}

func TestADropEndsTheKilledImportOfItsTable(t *testing.T) {
	c := startForRankers(t)
	c.killImport("items")
	for _, table := range []string{"items", "tower"} {
		c.retire(table, true)
		c.mustCommand("drop", table, "--accept-data-loss")
	}
	c.expectTableState("items", freshetv1.Receipt_STATE_UNSPECIFIED)
}

func TestARescueEndsTheImportThatTheBackupCaughtRunning(t *testing.T) {
	c := startForRankers(t)
	checkpoint := c.killImport("items")
	backups := c.backUpOrigin()
	c.awaitCommand("import", checkpoint)
	c.awaitRegionRows(70_000 + 3)
	c.awaitItemServed(1) // until then the region cannot show that it has them all, and nor can its salvage
	c.restoreAndOverride(backups)
	c.checkCommandRefused("has no rows of table items, or not all", "reopen")
	c.mustCommand("import", c.salvageQuarantined(c.Relays["europe"]...))
	c.mustCommand("reopen")
	c.expectTableState("items", freshetv1.Receipt_STATE_WHOLE)
}

func TestTheMiddleOfARollbackPassesForNoWholeRelease(t *testing.T) {
	plan := smallest()
	plan.Settings = rankerSettings + "\nstaleness: {target: 10s, bound: 15s}"
	c, export := startWithHistory(t, plan), t.TempDir()
	c.fillRelease("v2", 2)
	c.mustCommand("import", c.checkpointOf(2, 40_000, 8), "--release", "v2")
	c.mustCommand("release", "complete", "v2")
	whole := c.awaitRestorePoint()
	c.mustCommand("import", c.checkpointOf(3, 100, 8), "--release", "v2", "--others", "delete")
	c.awaitStatus(`v2 +complete +ready`)
	c.must(c.SetBudget(c.ctx, "europe", 100e3))
	rollingBack := c.launch("rollback", "--release", "v2", "--to", whole)
	c.awaitStatus(`rollback of v2 `)
	c.checkCommandRefused("being rolled back", "release", "complete", "v2", "--force") // which must end no record
	halfWay := c.awaitRestorePoint()
	c.mustCommand("export", export, "--release", "v2")
	c.must(c.SetBudget(c.ctx, "europe", 1e9))
	c.must(rollingBack.Wait())

	c.refusedRollback("still being filled", "--release", "v2", "--to", halfWay)
	c.mustCommand("rollback", "--release", "v2", "--resume-writers")
	c.checkCommandRefused("the export lacks", "import", export)
}

func TestAnExportOfARetiredReleaseIsRefusedWithARemedyThatExists(t *testing.T) {
	c, export := startForRankers(t), t.TempDir()
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	c.fillRelease("v2", 2)
	c.fillRelease("v3", 3)
	c.switchTo("v2", 2)
	c.mustCommand("export", export)
	c.mustCommand("release", "abort", "v3")
	c.checkCommandRefused("release v3, which is retired for good", "import", export)
	c.mustCommand("release", "retire", "base", "--force")
	c.checkCommandRefused("release base, which is retired for good", "import", export)
	c.mustCommand("import", export, "--table", "items@v2,tower@v2")
}

func TestAnExportGoesOnFromNoFileOfAReleasesEarlierCheckpoint(t *testing.T) {
	c, export := startForRankers(t), t.TempDir()
	c.fillRelease("v2", 2)
	c.mustCommand("export", export)
	c.must(os.Remove(filepath.Join(export, "manifest.json"))) // as if it was interrupted
	c.mustCommand("import", c.checkpointOf(3, 100, 8), "--release", "v2")
	c.mustCommand("export", export)
	c.mustCommand("import", export)
	c.switchTo("v2", 3)
}

func TestAKilledImportOfASalvageHoldsANewClustersReleaseBack(t *testing.T) {
	c, rescued := startForRankers(t), t.TempDir()
	c.mustCommand("release", "create", "v2")
	c.mustCommand("import", c.checkpointOf(2, 5000, 4), "--release", "v2")
	c.awaitRegionRows(5000 + 3)
	c.stopAll(c.Hosts[0])
	if output, err := c.salvage(rescued, c.Hosts[0].Data); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	c.restartOn(nil, c.Processes()...)
	c.mustCommand("init")
	c.awaitCommand("release", "create", "v2")
	c.awaitTableKnown("items@v2", c.Origins)
	importing := c.launch("import", rescued, "--table", "items@v2", "--rate", "1kbps")
	c.await(func() error {
		if receipts, err := c.origin().Receipts(c.ctx, time.Time{}); err != nil || receipts["items@v2"].GetReason() == "" {
			return errors.Join(err, errors.New("the import is not on record"))
		}
		return nil
	})
	c.must(importing.Process.Kill())
	_ = importing.Wait()                                    // it was killed
	c.mustCommand("import", rescued, "--table", "tower@v2") // an empty table would hold it back too
	c.checkCommandRefused("may lack rows", "release", "complete", "v2")
	c.mustCommand("import", rescued, "--table", "items@v2")
	c.mustCommand("import", rescued)
	c.mustCommand("release", "complete", "v2")
}

func TestANewClusterGoesBackToNoFirstReleaseThatWasExportedInPart(t *testing.T) {
	c, export := startForRankers(t), t.TempDir()
	c.fillRelease("v2", 2)
	c.switchTo("v2", 2)
	c.killImport("items", "--release", "base")
	c.mustCommand("export", export)
	c.restartOn(nil, c.Processes()...)
	c.mustCommand("init")
	c.awaitCommand("release", "create", "v2", "--table", "items=fp16:8")
	c.awaitTableKnown("items@v2", c.Origins)
	c.mustCommand("import", export)
	c.switchTo("v2", 2)
	c.checkCommandRefused("may lack rows", "release", "promote", "base")
}

// Regions hand back only the catalog, so a rescue knows of no rollback that it lacks.
func TestTheCatalogHasTheRollbackOfALiveReleaseWhileItRuns(t *testing.T) {
	plan := smallest()
	plan.Settings = rankerSettings + "\nstaleness: {target: 10s, bound: 15s}"
	c := startWithHistory(t, plan)
	c.fillRelease("v2", 2)
	c.mustCommand("import", c.checkpointOf(2, 40_000, 8), "--release", "v2")
	c.switchTo("v2", 2)
	whole := c.awaitRestorePoint()
	c.mustCommand("import", c.checkpointOf(3, 100, 8), "--release", "v2", "--others", "delete")
	c.awaitRegionRows(100 + 3)
	c.must(c.SetBudget(c.ctx, "europe", 100e3))
	expectOnRecord := func(want bool) {
		c.await(func() error {
			if loads := c.origin().Releases()[1].UnfinishedLoads; len(loads) > 0 != want {
				return fmt.Errorf("the loads on record are %q", loads)
			}
			return nil
		})
	}
	rollingBack := c.launch("rollback", "--to", whole)
	c.awaitStatus(`rollback of v2 `)
	expectOnRecord(true)
	at, err := time.Parse(time.RFC3339, whole)
	c.must(err)
	receipts, err := c.origin().Receipts(c.ctx, at)
	if c.must(err); receipts["items@v2"].State != freshetv1.Receipt_STATE_WHOLE {
		t.Errorf("an export of an earlier moment would count as partial: %v", receipts)
	}
	c.must(c.SetBudget(c.ctx, "europe", 1e9))
	c.must(rollingBack.Wait())
	expectOnRecord(false)
}

func TestAWaitingReleaseIsNotRolledBackToAMixOfTwoCheckpoints(t *testing.T) {
	c := startForRankersWithHistory(t)
	c.mustCommand("release", "create", "v2")
	c.mustCommand("import", c.checkpointOf(2, 70_000, 4), "--release", "v2")
	before := c.awaitRestorePoint()
	checkpoint := c.killImport("items@v2", "--release", "v2")
	halfWay := c.awaitRestorePoint()
	c.refusedRollback("has not finished", "--release", "v2", "--to", halfWay)
	c.mustCommand("import", checkpoint, "--release", "v2")
	c.refusedRollback("only a part of that import", "--release", "v2", "--to", halfWay)
	c.mustCommand("rollback", "--release", "v2", "--to", before)
}

// publishItems is a plain publish, which says nothing of whether the table is whole.
func (c cluster) publishItems(firstID uint64) {
	c.t.Helper()
	_, err := c.publisher("trainer").Publish(c.ctx, client.Batch{Table: "items", IDs: hundredUsers(firstID), Weights: make([]float32, 100*4)})
	c.must(err)
}

func TestAnExportOfAMomentInATrainersFirstLoadDeletesNothingUnasked(t *testing.T) {
	c, export, later := startForRankersWithHistory(t), t.TempDir(), t.TempDir()
	c.publishItems(0)
	halfWay := c.awaitRestorePoint()
	c.publishItems(100)
	c.publishItems(200)
	c.mustCommand("export", export, "--at", halfWay)
	c.checkCommandRefused("lacks 200 rows", "import", export)
	c.refusedRollback("lacked 200 rows", "--to", halfWay)

	c.mustCommand("release", "complete", "base")
	whole := c.awaitRestorePoint()
	c.publishItems(300)
	c.refusedRollback("lacked 300 rows", "--to", halfWay)
	c.mustCommand("export", later, "--at", whole)
	c.mustCommand("import", later)
	c.expectOriginRows("items", 300)
	c.publishItems(400)
	c.mustCommand("rollback", "--to", whole)
	c.expectOriginRows("items", 300)
}

func TestAPartialFirstReleaseIsNotWholeForBeingImportedBeforeTheOthersExist(t *testing.T) {
	c, export := startForRankers(t), t.TempDir()
	c.fillRelease("v2", 2)
	c.switchTo("v2", 2)
	c.killImport("items", "--release", "base")
	c.mustCommand("export", export)
	c.restartOn(nil, c.Processes()...)
	c.mustCommand("init")
	c.checkCommandRefused("hosts refuse table items", "import", export, "--table", "items")
	c.awaitCommand("release", "create", "v2", "--table", "items=fp16:8")
	c.awaitTableKnown("items@v2", c.Origins)
	c.mustCommand("import", export, "--table", "items@v2,tower@v2")
	c.switchTo("v2", 2)
	c.checkCommandRefused("may lack rows", "release", "promote", "base")
}

func TestARescueKeepsAKilledImportOnRecord(t *testing.T) {
	c := startForRankers(t)
	c.killImport("items")
	backups := c.backUpOrigin()
	_, err := c.publisher("trainer").Publish(c.ctx, client.Batch{Table: "items", IDs: hundredUsers(100_000), Weights: make([]float32, 100*4)})
	c.must(err)
	c.awaitRegionRows(uint64(len(c.model())))
	c.restoreAndOverride(backups)
	c.mustCommand("reopen")
	c.expectTableState("items", freshetv1.Receipt_STATE_FIRST_LOAD)
}
