package e2e

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestARestoreIntoANewClusterServesTheReleaseThatWasLive(t *testing.T) {
	c := startForRankers(t)
	c.mustCommand("import", c.checkpointOf(1, 100, 4))
	c.fillRelease("v2", 2)
	c.switchTo("v2", 2).Close()
	withBase, withoutBase := filepath.Join(t.TempDir(), "export"), filepath.Join(t.TempDir(), "export")
	c.mustCommand("export", withBase)
	c.mustCommand("release", "retire", "base", "--force")
	c.mustCommand("export", withoutBase)

	for _, export := range []string{withoutBase, withBase} {
		c.restartOn(nil, c.Processes()...)
		c.mustCommand("init")
		c.mustCommand("release", "create", "v2", "--table", "items=fp16:8")
		c.awaitTableKnown("items@v2", c.Origins)
		c.mustCommand("import", export)
		if listed := c.mustCommand("release", "list"); !strings.Contains(listed, "v2       complete  live") {
			t.Fatalf("after the import: %s", listed)
		}
		c.awaitRanking(2, c.reader("europe").Live)
	}

	// From now on the export only takes rows back, and the operator's choice stands.
	c.awaitCommand("release", "promote", "base")
	c.mustCommand("import", withBase)
	if listed := c.mustCommand("release", "list"); !strings.Contains(listed, "base     complete  live") {
		t.Errorf("after going back to base, and another import: %s", listed)
	}
}
