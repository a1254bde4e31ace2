package e2e

import (
	"testing"

	"github.com/larkfeed/freshet/client"
)

func TestAnImportOfSlotsDeletesTheIDsThatHaveLostTheirs(t *testing.T) {
	const checkpoint, evicted = "../internal/tool/snapshot/testdata/checkpoints/torchrec-mch", 123456789
	plan := smallest()
	plan.Settings = "cluster: e2e\npartitions: 6\ngroups: 3\ntables:\n  - {name: t, format: fp32, dimension: 8}"
	c := start(t, plan)
	_, err := c.publisher("trainer").Publish(c.ctx, client.Batch{Table: "t", IDs: []uint64{evicted}, Weights: make([]float32, 8)})
	c.must(err)
	for _, others := range []string{"keep", "auto"} {
		c.mustCommand("import", checkpoint, "--others", others)
		rows, err := c.origin().Read(c.ctx, "t", []uint64{evicted})
		c.must(err)
		if isKept := rows[0].Value != nil; isKept != (others == "keep") {
			t.Errorf("with --others %s, that an id with no slot has a row of its own is %v", others, isKept)
		}
	}
}
