package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// restoreAndOverride leaves the origin closed, on a backup.
func (c cluster) restoreAndOverride(backups map[*local.Process]string) {
	c.t.Helper()
	c.restartOn(backups, c.Origins...)
	c.awaitStatus(`(?s)europe-relay-1: holds publishes that the origin has lost, in groups 0, 1, 2.*europe-relay-2: holds publishes that the origin has lost, in groups 0, 1, 2`)
	c.overrideWithoutReopening()
}

func (c cluster) mustSalvage(folders []string, flags ...string) string {
	c.t.Helper()
	salvage := c.t.TempDir()
	if output, err := c.salvageLossCommand(salvage, folders, flags...).CombinedOutput(); err != nil {
		c.t.Fatalf("%v: %s", err, output)
	}
	return salvage
}

func TestARescueOfTwoModelsKeepsEachApart(t *testing.T) {
	plan := smallest()
	plan.Settings = rankerSettings + adsModel
	c := start(t, plan)
	export := t.TempDir()
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	c.mustCommand("release", "create", "ads-v2", "--model", "ads")
	c.mustCommand("import", c.checkpointOf(1, 100, 4), "--release", "ads-v2")
	c.mustCommand("release", "complete", "ads-v2")
	c.mustCommand("export", export)
	backups := c.backUpOrigin()
	c.mustCommand("import", c.checkpointOf(2, 100, 4))
	c.mustCommand("import", c.checkpointOf(3, 100, 4), "--release", "ads-v2")
	c.awaitItemsOnEveryHost("items", 2)
	c.awaitItemsOnEveryHost("items@ads-v2", 3)
	c.awaitStatus(`ads-v2 +complete +ready`) // rows arrive before the frontier that proves them to be all
	c.restoreAndOverride(backups)

	folders := []string{export}
	for _, aside := range c.quarantineFolders(c.Relays["europe"]...) {
		copied := filepath.Join(t.TempDir(), "copy")
		c.must(os.CopyFS(copied, os.DirFS(aside)))
		folders = append(folders, copied)
	}
	if rows := c.salvageLossRows(c.mustSalvage(folders[1:], "--partial"), "items@ads-v2"); rows != 100 {
		t.Errorf("a salvage of the copied folders has %d rows of the release", rows)
	}
	for _, copied := range folders[1:] { // as 4783cbfe left them
		c.must(os.Remove(filepath.Join(copied, checkpoint.CatalogFile)))
	}
	ofBase := c.mustSalvage(folders, "--partial", "--release", "ads-v2", "--model", "base")
	if rows := c.salvageLossRows(ofBase, "items@ads-v2"); rows != 0 {
		t.Errorf("the salvage of base has %d rows of ads", rows)
	}
	// Neither puts the other in doubt.
	for _, salvage := range []string{ofBase, c.mustSalvage(folders, "--partial", "--release", "ads-v2")} {
		c.mustCommand("import", salvage)
		c.mustCommand("redelete", salvage)
	}
	c.expectOriginRows("items@ads-v2", 100)
	c.mustCommand("reopen") // though the first release of ads has no rows
	c.awaitWellWithoutQuarantinedRows()
	c.awaitItemsOnEveryHost("items", 2)
	c.awaitItemsOnEveryHost("items@ads-v2", 3)
}

func TestASalvageListsAReleasesTableThatHasNoRows(t *testing.T) {
	c := startForRankers(t)
	_, err := c.publisher("trainer").Publish(c.ctx, client.Batch{Table: "items", Deletes: []uint64{1}})
	c.must(err)
	c.mustCommand("release", "create", "v2")
	c.awaitTableKnown("items@v2", c.Hosts)
	c.stopAll(c.Hosts[0])
	// Only by that file can `freshet redelete` tell that rows which a backup has were deleted.
	if _, err := os.Stat(filepath.Join(c.mustSalvage([]string{c.Hosts[0].Data}, "--partial"), "items@v2-0000.deletes")); err != nil {
		t.Error(err)
	}
}
