package exporter

import (
	"bytes"
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/prefetch"
)

// RemoveUnchanged removes the writes whose rows have had the same bytes since before a version,
// and calls unchanged for each, with the row's own version. It returns the rest, in place of
// writes, which must all be to one table. It never removes a delete, nor a write to a row that is at the version rewritten.
func (c *Copy) RemoveUnchanged(version, rewritten row.Version, writes []Write, unchanged func(Write, row.Version)) []Write {
	if len(writes) == 0 {
		return writes
	}
	c.RLock()
	defer c.RUnlock()
	rows := c.Partition.Rows
	table := rows.Existing(writes[0].Table)
	if table == nil {
		return writes
	}
	changed := writes[:0]
	keys := make([]row.Key, 0, prefetch.Batch)
	for some := range slices.Chunk(writes, prefetch.Batch) {
		keys = keys[:0]
		for _, write := range some {
			keys = append(keys, write.Key)
		}
		table.Prefetch(keys)
		for _, write := range some {
			present := rows.Get(table, write.Key)
			if !rows.Damaged() && !present.Deleted() && present.Version < version && present.Version != rewritten && bytes.Equal(present.Value, write.Value) {
				unchanged(write, present.Version)
			} else {
				changed = append(changed, write)
			}
		}
	}
	clear(writes[len(changed):]) // so that nothing holds on to the entry
	return changed
}
