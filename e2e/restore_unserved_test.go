package e2e

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// None of these imports can switch by itself. Rankers would get "not found", or the model from before the last switch.
func TestARestoreThatLeavesTheWrongReleaseLiveFails(t *testing.T) {
	c := startForRankers(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	c.fillRelease("v2", 2)
	c.switchTo("v2", 2).Close()
	export := filepath.Join(t.TempDir(), "export")
	c.mustCommand("export", export)
	c.stopAll(c.Hosts[0])
	salvage := c.mustSalvage([]string{c.Hosts[0].Data})

	for _, source := range [][]string{{"import", export, "--table", "items@v2"}, {"import", salvage}} {
		c.restartOn(nil, c.Processes()...)
		c.mustCommand("init")
		c.mustCommand("release", "create", "v2", "--table", "items=fp16:8")
		c.awaitTableKnown("items@v2", c.Origins)
		c.checkCommandRefused("`freshet release promote v2 --when-ready`", source...)
		c.expectOriginRows("items@v2", 100)
		c.mustCommand("release", "promote", "v2", "--when-ready")
		c.mustCommand(source...)
	}
	c.mustCommand("release", "complete", "v2")
	c.awaitRanking(2, c.reader("europe").Live)
}

// The region is down, so the import is killed with all its rows published, and no switch made.
func TestARestoreThatIsKilledBeforeItsSwitchServesNoOtherRelease(t *testing.T) {
	c := startForRankers(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	c.fillRelease("v2", 2)
	c.switchTo("v2", 2).Close()
	export := filepath.Join(t.TempDir(), "export")
	c.mustCommand("export", export)

	withoutBase, withBase := []string{"import", export, "--table", "items@v2,tower@v2"}, []string{"import", export}
	for i, restore := range [][]string{withoutBase, withBase} {
		c.restartOn(nil, c.Processes()...)
		c.mustCommand("init")
		c.mustCommand("release", "create", "v2", "--table", "items=fp16:8")
		c.awaitTableKnown("items@v2", c.Origins)
		// A host that ran on could rightly answer from the empty cluster, until it had heard of the import.
		region := slices.Concat(c.Hosts, c.Relays["europe"])
		c.stopAll(region...)
		importing := c.launch(restore...)
		c.awaitTableState("items@v2", freshetv1.Receipt_STATE_WHOLE)
		c.must(importing.Process.Kill())
		_ = importing.Wait() // it was killed
		c.expectTableState("items", freshetv1.Receipt_STATE_FIRST_LOAD)

		c.mustCommand("release", "promote", "base") // calls off the switch, if the import had asked for it
		c.startAll(region...)
		c.awaitReadyz(c.Hosts[0])
		c.awaitHostRefusal(c.Hosts[0], "items", "has not finished")

		if i == 0 { // the switch that the killed import had asked for may also come before the next run
			c.switchTo("v2", 2).Close()
		}
		c.mustCommand(restore...)
		c.awaitRanking(2, c.reader("europe").Live)
		receipts, err := c.origin().Receipts(c.ctx, time.Time{}, "items")
		if c.must(err); receipts["items"].GetReason() != "" {
			t.Errorf("after %v, base is still open: %v", restore, receipts["items"])
		}
	}
}
