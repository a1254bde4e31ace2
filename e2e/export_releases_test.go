package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/tool/safetensors"
)

// expectOriginRows counts a table's rows by an export.
func (c cluster) expectOriginRows(table string, want int) {
	c.t.Helper()
	origin, got := c.origin(), 0
	for p := range origin.Partitions() {
		for request := (&freshetv1.ListRequest{Table: table, Partition: uint32(p)}); request != nil; {
			page, err := origin.List(c.ctx, request)
			c.must(err)
			if got, request.From = got+len(page.Ids), page.Next; page.Next == 0 {
				request = nil
			}
		}
	}
	if got != want {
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
	c.checkCommandRefused("lacks 100 rows of items@v2", "import", during)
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

func TestAnExportsReleaseComesBackInItsOwnModelAndFormat(t *testing.T) {
	plan := smallest()
	plan.Settings = rankerSettings + adsModel
	c, export := start(t, plan), t.TempDir()
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	for _, name := range []string{"ads-1", "ads-2", "ads-3"} {
		c.mustCommand("release", "create", name, "--model", "ads", "--table", "items=fp16:4")
		c.mustCommand("import", c.checkpointOf(2, 100, 4), "--release", name)
		c.mustCommand("export", filepath.Join(export, name))
		c.mustCommand("release", "abort", name)
	}
	c.checkCommandRefused("no rows of release ads", "import", filepath.Join(export, "ads-1"), "--model", "ads")

	c.restartOn(nil, c.Processes()...)
	c.mustCommand("init")
	c.checkCommandRefused("`freshet release create ads-1 --model ads --table items=fp16:4 --table tower=fp32:dense`", "import", filepath.Join(export, "ads-1"))
	c.mustCommand("release", "create", "ads-2", "--table", "items=fp16:4")
	c.mustCommand("release", "create", "ads-3", "--model", "ads")
	c.awaitTableKnown("items@ads-3", c.Origins)
	c.checkCommandRefused("is of model ads, and the cluster's of model base", "import", filepath.Join(export, "ads-2"))
	c.checkCommandRefused("would not come back as they were", "import", filepath.Join(export, "ads-3"))
}

func TestAnExportOfOneMomentPassesOverARetiredBase(t *testing.T) {
	c := startForRankersWithHistory(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	c.fillRelease("v2", 2)
	c.switchTo("v2", 2)
	point, export := c.awaitRestorePoint(), t.TempDir()
	c.mustCommand("release", "retire", "base", "--force")
	c.mustCommand("export", t.TempDir(), "--at", point, "--model", "base")
	c.mustCommand("export", export, "--at", point)
	if rows := c.salvageLossRows(export, "items@v2"); rows != 100 {
		t.Errorf("the export has %d rows", rows)
	}
}

func TestATowerWithNoLayoutGetsOneInARelease(t *testing.T) {
	c, export := startForRankers(t), t.TempDir()
	_, err := c.publisher("trainer").Publish(c.ctx, client.Batch{Table: "tower", IDs: []uint64{0}, Weights: []float32{1, 1}})
	c.must(err)
	c.mustCommand("export", export)
	c.mustCommand("release", "create", "v2")
	c.mustCommand("import", export, "--release", "v2", "--layout", "tower="+c.checkpointOf(9, 1, 4))
	c.expectOriginRows("tower@v2", 3) // the weights, their layout and their tag
}

func TestARowOverAGuardStopsAnImportBeforeItBegins(t *testing.T) {
	plan := smallest()
	plan.Settings = strings.Replace(rankerSettings, "dimension: 4", "dimension: 4, max_norm: 100, max_move: 10", 1)
	c := start(t, plan)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	c.checkCommandRefused("max_norm", "import", c.checkpointOf(60, 100, 4), "--dry-run")
	c.checkCommandRefused("nothing was published", "import", c.checkpointOf(20, 100, 4))
	c.awaitRanking(1, c.reader("europe").Live)
	c.mustCommand("import", c.checkpointOf(2, 100, 4))
}

func TestAnExportFromDuringAnImportLeavesThatImportUnfinished(t *testing.T) {
	c, export := startForRankers(t), t.TempDir()
	c.fillRelease("v2", 2)
	c.must(c.origin().RecordLoad(c.ctx, &freshetv1.RecordLoadRequest{Name: "the rest", Tables: []string{"items@v2"}}))
	c.mustCommand("export", export)

	c.restartOn(nil, c.Processes()...)
	c.mustCommand("init")
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	c.mustCommand("release", "create", "v2", "--table", "items=fp16:8")
	c.awaitTableKnown("items@v2", c.Origins)
	c.mustCommand("import", export, "--others", "delete") // its base was empty, and had no receipt
	c.checkCommandRefused("may lack rows", "release", "complete", "v2")
}

func TestAnExportFromDuringAFirstImportDeletesNothingUnasked(t *testing.T) {
	c, export := startForRankers(t), t.TempDir()
	c.publishItems(0)
	c.mustCommand("export", export)
	c.mustCommand("import", c.checkpointOf(1, 300, 4))
	c.checkCommandRefused("lacks 200 rows", "import", export)
	c.mustCommand("import", export, "--others", "delete")
}
