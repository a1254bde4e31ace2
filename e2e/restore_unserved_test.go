package e2e

import (
	"path/filepath"
	"testing"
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
