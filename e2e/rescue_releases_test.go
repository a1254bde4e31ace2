package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/larkfeed/freshet/client"
)

// awaitStillLoading fails if the release is ever served instead.
func (c cluster) awaitStillLoading(release string) {
	c.t.Helper()
	reader := c.reader("europe").InRelease(release)
	c.await(func() error {
		rows, err := reader.Lookup(c.ctx, "items", []uint64{199})
		if err == nil && !rows.Found[0] {
			c.t.Fatalf("a part of %s is served", release)
		}
		if !strings.Contains(fmt.Sprint(err), release+" is still loading") {
			return fmt.Errorf("a lookup: %v", err)
		}
		return nil
	})
}

func TestABackupFromTheMiddleOfALoadIsNotReopenedAsTheRelease(t *testing.T) {
	c := startForRankers(t)
	c.fillRelease("v2", 2)
	backups := c.backUpOrigin()
	c.mustCommand("import", c.checkpointOf(2, 200, 8), "--release", "v2")
	c.switchTo("v2", 2)
	c.restoreAndOverride(backups)
	c.checkCommandRefused("release v2 is complete, but", "reopen")
	if output := c.mustCommand("reopen", "--force"); !strings.Contains(output, "Release v2 is loading") {
		t.Errorf("reopen says: %s", output)
	}
	c.awaitStillLoading("v2")

	c.mustCommand("import", c.checkpointOf(3, 200, 8), "--release", "v2")
	c.mustCommand("release", "complete", "v2")
	c.awaitRanking(3, c.reader("europe").Live)
}

func TestAReleaseWhoseImportWasLostIsNotCompletedUnasked(t *testing.T) {
	c := startForRankers(t)
	c.fillRelease("v2", 2)
	c.fillRelease("v3", 3)
	backups, rest := c.backUpOrigin(), c.checkpointOf(2, 200, 8)
	c.awaitCommand("import", rest, "--release", "v2")
	c.awaitRegionRows(200 + 100 + 2*3)
	c.expectNothingToRepair() // by its end, the relays have the catalog
	c.restoreAndOverride(backups)
	c.mustCommand("reopen")
	c.mustCommand("release", "complete", "v3")
	c.checkCommandRefused("restored after it was filled", "release", "complete", "v2")
	c.mustCommand("import", c.checkpointOf(2, 10, 8), "--release", "v2")
	c.checkCommandRefused("restored after it was filled", "release", "complete", "v2")
	c.mustCommand("import", rest, "--release", "v2")
	c.mustCommand("release", "complete", "v2", "--force")
}

func TestReopenAsksAboutAFirstReleaseThatWasFilledAnew(t *testing.T) {
	c := startForRankers(t)
	c.fillRelease("v2", 2)
	c.switchTo("v2", 2)
	backups := c.backUpOrigin()
	c.awaitCommand("import", c.checkpointOf(3, 200, 4), "--release", "base")
	c.awaitStatus(`base +complete +ready`)
	c.restoreAndOverride(backups)
	c.checkCommandRefused("release base is complete, but", "reopen")
	c.mustCommand("reopen", "--force")
	c.checkCommandRefused("restored after it was filled", "release", "promote", "base")
	c.mustCommand("import", c.checkpointOf(3, 200, 4), "--release", "base")
	c.switchTo("base", 3)
}

func TestAReleaseThatWasSalvagedOnlyInPartGoesBackToLoading(t *testing.T) {
	c := startForRankers(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	backups, host := c.backUpOrigin(), c.Hosts[0]
	c.fillRelease("v2", 2)
	c.awaitRegionRows(2 * (100 + 3))
	c.awaitTableKnown("items@v2", c.Hosts)
	c.stopAll(host)
	c.mustCommand("import", c.checkpointOf(2, 200, 8), "--release", "v2")
	c.mustCommand("release", "complete", "v2")
	c.awaitRanking(2, func() *client.Reader { return c.reader("europe").InRelease("v2") })
	c.restoreAndOverride(backups)

	part := c.mustSalvage([]string{host.Data})
	c.awaitTableKnown("items@v2", c.Origins)
	c.mustCommand("import", part)
	c.mustCommand("redelete", part)
	c.mustCommand("reopen")
	c.awaitStillLoading("v2")
}

func TestARescueBringsBackNoRetiredRelease(t *testing.T) {
	c := startForRankers(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	c.fillRelease("v2", 2)
	backups := c.backUpOrigin()
	c.mustCommand("release", "retire", "v2")
	c.mustCommand("import", c.checkpointOf(3, 100, 4))
	c.awaitItemsOnEveryHost("items", 3)
	c.restoreAndOverride(backups)
	c.mustCommand("reopen")
	c.awaitWellWithoutQuarantinedRows()
	c.awaitItemsOnEveryHost("items", 1)
	c.expectNothingToRepair()
	if rows := c.status().Regions[0].Rows; rows != 100+3 {
		t.Errorf("the region has %d rows", rows)
	}
}

func TestNoRestorePointLiesInsideARescue(t *testing.T) {
	c := startForRankersWithHistory(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	backups := c.backUpOrigin()
	c.mustCommand("import", c.checkpointOf(2, 100, 4))
	c.awaitItemsOnEveryHost("items", 2)
	c.expectNothingToRepair() // by its end, the relays have reached the import's receipt
	c.restoreAndOverride(backups)
	whileClosed := c.awaitRestorePoint()
	c.mustCommand("import", c.salvageQuarantined(c.Relays["europe"]...))
	c.mustCommand("reopen")
	reopened := c.awaitRestorePoint()
	c.mustCommand("import", c.checkpointOf(3, 100, 4))

	c.refusedRollback("into the rescue", "--to", whileClosed)
	c.checkCommandRefused("into the rescue", "export", t.TempDir(), "--at", whileClosed)
	c.mustCommand("rollback", "--to", reopened)
	c.awaitItemsOnEveryHost("items", 2)
}

func TestReopenGoesByTheLastCompletionAndSparesRetiredTables(t *testing.T) {
	c := startForRankers(t)
	c.fillRelease("v2", 2)
	c.switchTo("v2", 2)
	backups := c.backUpOrigin()
	c.mustCommand("import", c.checkpointOf(2, 200, 8), "--release", "v2")
	c.mustCommand("release", "complete", "v2")
	c.expectNothingToRepair() // by its end, the relays have had the completion
	c.retire("tower", true)
	c.restoreAndOverride(backups)
	c.checkCommandRefused("release v2 is complete, but", "reopen")
	c.mustCommand("import", c.salvageQuarantined(c.Relays["europe"]...))
	c.mustCommand("reopen")
	c.expectOriginRows("items@v2", 200)
}

// The restored log goes past the version of the lost completion, with none of the rows before it.
func TestPublishesToABackupDoNotProveALostRelease(t *testing.T) {
	c := startForRankers(t)
	region := slices.Concat(c.Relays["europe"], c.Hosts)
	c.fillRelease("v2", 2)
	backups := c.backUpOrigin()
	c.mustCommand("import", c.checkpointOf(2, 200, 8), "--release", "v2")
	c.switchTo("v2", 2)
	c.stopAll(region...)
	c.restartOn(backups, c.Origins...)
	c.resume()
	c.mustCommand("import", c.checkpointOf(3, 100, 4))
	c.startAll(region...)
	c.awaitStatus(`(?s)europe-relay-1: holds publishes that the origin has lost, in groups 0, 1, 2.*europe-relay-2: holds publishes that the origin has lost, in groups 0, 1, 2`)
	c.overrideWithoutReopening()
	c.mustCommand("reopen", "--force")
	c.awaitStillLoading("v2")
}
