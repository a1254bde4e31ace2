package exporter

import (
	"bytes"
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/prefetch"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// RemoveUnchangedLocked removes the writes whose rows have had the same bytes since before a version,
// and calls unchanged for each, with the row's own version. It returns the rest, in place of
// writes, which must all be to one table. It never removes a delete, nor a write to a row that is at or below the version rewritten.
//
// A row whose bit has flipped may pass for changed. So commit a new version, and ask Damaged, before telling anyone the result.
func (c *Copy) RemoveUnchangedLocked(version, rewritten row.Version, writes []Write, unchanged func(Write, row.Version)) []Write {
	if len(writes) == 0 {
		return writes
	}
	rows := c.Partition.Rows
	table := rows.Existing(writes[0].Table)
	if table == nil {
		return writes
	}
	changed := writes[:0]
	// The first steps of a search touch little memory, so they take more rows at a time than the last.
	const together = 4 * prefetch.Batch
	var keys [together]row.Key
	var slots [together]store.Slot
	for some := range slices.Chunk(writes, together) {
		for i, write := range some {
			keys[i] = write.Key
		}
		table.Locate(slots[:len(some)], keys[:len(some)])
		for i, write := range some {
			if i%prefetch.Batch == 0 {
				table.PrefetchRows(slots[i:min(i+prefetch.Batch, len(some))])
			}
			var present row.Row
			switch {
			case !table.Holds(slots[i], write.Key):
				present = rows.Get(table, write.Key)
			case version > rows.Frontier && !beginAlike(table.Row(slots[i]).Value, write.Value):
				// Most rows end here, and need not wait for the rest of their bytes. Commit checks them.
				changed = append(changed, write)
				continue
			default:
				present = rows.Read(table, slots[i])
			}
			same := !present.Deleted() && bytes.Equal(present.Value, write.Value)
			if same && present.Version < version && present.Version > rewritten && !rows.Damaged() {
				unchanged(write, present.Version)
			} else {
				changed = append(changed, write)
			}
		}
	}
	clear(writes[len(changed):]) // so that nothing holds on to the entry
	return changed
}

// beginAlike compares only bytes that mostly share a cache line with their row's key.
func beginAlike(a, b []byte) bool {
	const compared = 16
	return bytes.Equal(a[:min(len(a), compared)], b[:min(len(b), compared)])
}
