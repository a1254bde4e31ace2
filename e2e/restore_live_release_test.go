package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

func TestARestoreIntoANewClusterServesTheReleaseThatWasLive(t *testing.T) {
	c := startForRankers(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	c.fillRelease("v2", 2)
	c.switchTo("v2", 2).Close()
	withBase, withoutBase := filepath.Join(t.TempDir(), "export"), filepath.Join(t.TempDir(), "export")
	c.mustCommand("export", withBase)
	onlyV2 := filepath.Join(t.TempDir(), "export")
	c.mustCommand("export", onlyV2, "--release", "v2")
	c.mustCommand("release", "retire", "base", "--force")
	c.mustCommand("export", withoutBase)

	for _, export := range []string{withoutBase, onlyV2, withBase} {
		c.restartOn(nil, c.Processes()...)
		c.mustCommand("init")
		c.mustCommand("release", "create", "v2", "--table", "items=fp16:8")
		c.awaitTableKnown("items@v2", c.Origins)
		c.mustCommand("import", export)
		if listed := c.mustCommand("release", "list"); !strings.Contains(listed, "v2       complete  live") {
			t.Fatalf("after the import: %s", listed)
		}
		c.awaitRanking(2, c.reader("europe").Live)
		switch export {
		case withoutBase:
			c.awaitHostRefusal(c.Hosts[0], "items@base", "was retired")
			c.mustCommand("import", export)
		case onlyV2: // base's rows may be in another export
			c.expectTableState("items", freshetv1.Receipt_STATE_FIRST_LOAD)
			c.mustCommand("import", withBase, "--table", "items@base,tower@base")
			c.expectTableState("items", freshetv1.Receipt_STATE_WHOLE)
		}
	}

	// From now on the export only takes rows back, and the operator's choice stands.
	c.awaitCommand("release", "promote", "base")
	c.mustCommand("import", withBase)
	if listed := c.mustCommand("release", "list"); !strings.Contains(listed, "base     complete  live") {
		t.Errorf("after going back to base, and another import: %s", listed)
	}
}
