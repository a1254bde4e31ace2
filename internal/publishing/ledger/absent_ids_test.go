package ledger

import (
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

// A full group may refuse the deletes, pass over them, or keep tombstones that are small.
func TestDeletesOfAbsentIDsTakeNoRowsMemoryInAFullGroup(t *testing.T) {
	f := newFixture(t)
	f.apply(stamp(1, 0), 0, nil)
	b := batch.Batch{Table: row.NewTable("wide", row.FP16, 512)}
	for id := range uint64(20_000) {
		b.Deletes = append(b.Deletes, id)
	}
	if _, err := f.Apply(0, entry.WithFlags(f.entryOf(stamp(1, 1), b), entry.NoNewRows)); err != nil {
		t.Log("the deletes are refused:", err)
	}
	var taken int64
	for _, held := range f.copies {
		_, _, bytes := held.Partition.Rows.Size()
		taken += bytes
	}
	if ofRows := int64(len(b.Deletes) * b.Table.Width()); taken > ofRows/4 {
		t.Errorf("deletes of ids that never had rows take %d bytes, where their rows would take %d", taken, ofRows)
	}
}
