package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/larkfeed/freshet/internal/tool/safetensors"
)

// expectOriginRows counts a table's rows by an export.
func (c cluster) expectOriginRows(table string, want int) {
	c.t.Helper()
	export := c.t.TempDir()
	c.mustCommand("export", export, "--table", table)
	if got := c.salvageLossRows(export, table); got != want {
		c.t.Fatalf("the origin has %d rows of %s, and should have %d", got, table, want)
	}
}

func TestAnExportFromDuringALoadDoesNotCutTheReleaseBack(t *testing.T) {
	c := startForRankersWithHistory(t)
	during, ofThatTime, after := t.TempDir(), t.TempDir(), t.TempDir()
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	c.fillRelease("v2", 2)
	c.mustCommand("export", during)
	loading := c.awaitRestorePoint()
	c.mustCommand("import", c.checkpointOf(2, 200, 8), "--release", "v2")
	c.switchTo("v2", 2)
	c.mustCommand("export", ofThatTime, "--at", loading)
	c.mustCommand("export", after)

	for _, export := range []string{during, ofThatTime} {
		c.checkCommandRefused("--table items,tower", "import", export)
		c.checkCommandRefused("while release v2 was loading", "import", export, "--others", "delete")
		c.mustCommand("import", export, "--table", "items,tower")
	}
	c.expectOriginRows("items@v2", 200)

	c.mustCommand("import", c.checkpointOf(3, 300, 8), "--release", "v2")
	c.mustCommand("import", after)
	c.expectOriginRows("items@v2", 200)
}

func TestAnImportTakesNoOtherReleasesTableUnasked(t *testing.T) {
	c := startForRankers(t)
	onlyBase, withoutBase := t.TempDir(), t.TempDir()
	c.mustCommand("import", c.checkpointOf(1, 50, 4))
	c.mustCommand("export", onlyBase)
	c.addAdsModel()
	c.checkCommandRefused("no rows of release ads", "import", onlyBase, "--model", "ads", "--table", "items")

	goLive := func(name string, value float32) {
		c.mustCommand("release", "create", name)
		c.mustCommand("import", c.checkpointOf(value, 100, 4), "--release", name)
		c.switchTo(name, value)
	}
	goLive("v2", 2)
	c.mustCommand("release", "retire", "base", "--force")
	c.mustCommand("export", withoutBase)
	goLive("v3", 3)
	c.checkCommandRefused("no rows of release v3", "import", withoutBase, "--release", "v3", "--table", "items")
	c.checkCommandRefused("lacks 50 rows of items@v3", "import", onlyBase, "--release", "v3")
	c.expectOriginRows("items@v3", 100)

	c.mustCommand("import", withoutBase, "--release", "v2")
	c.mustCommand("import", withoutBase, "--release", "v3", "--table", "items", "--rename", "items@v2.weight=items.weight", "--rename", "items@v2.ids=items.ids")
	c.mustCommand("import", withoutBase, "--release", "v3", "--table", "tower", "--rename", "tower@v2.0=tower.0")
	c.awaitRanking(2, c.reader("europe").Live)
}

func TestAnImportChangesATowersLayoutOnlyWhenAsked(t *testing.T) {
	c := startForRankers(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	header := safetensors.Header{Tensors: []safetensors.Tensor{{Name: "tower.bias", Type: "F32", Shape: []int64{3}, Bytes: 12}}}
	larger := filepath.Join(t.TempDir(), "model.safetensors")
	c.must(os.WriteFile(larger, append(header.Encode(), make([]byte, 12)...), 0o600))
	c.checkCommandRefused("could not load the other", "import", larger)
	c.awaitRanking(1, c.reader("europe").Live)
	c.mustCommand("import", larger, "--new-layout")
}
