package feed

import (
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// finder gives a decoder its bases, and remembers where they were, so that
// each row of a block is searched for only once.
type finder struct {
	table *rowset.Table
	// bases holds the slots of the bases that were found, in order. They are good until the table is next written.
	bases  []store.Slot
	writes uint64
	// slots and keys are working memory.
	slots []store.Slot
	keys  []row.Key
}

// reset begins a block.
func (f *finder) reset(table *rowset.Table) {
	f.table, f.bases, f.writes = table, f.bases[:0], table.Writes()
}

// Find implements coding.Bases.
func (f *finder) Find(rows []row.Row, firsts, lasts []row.Key) bool {
	start := len(f.bases)
	f.bases = slices.Grow(f.bases, len(rows))[:start+len(rows)]
	slots := f.bases[start:]
	f.table.Locate(slots, firsts)
	for i, slot := range slots {
		if slot != store.NoSlot {
			rows[i] = f.table.Row(slot)
			if firsts[i] <= rows[i].Key && rows[i].Key <= lasts[i] && !rows[i].Deleted() {
				continue
			}
		}
		slots[i] = f.firstLive(firsts[i], lasts[i])
		if slots[i] == store.NoSlot {
			return false
		}
		rows[i] = f.table.Row(slots[i])
	}
	return true
}

func (f *finder) firstLive(first, last row.Key) store.Slot {
	for slot := range f.table.Scan(first, last) {
		if !f.table.Row(slot).Deleted() {
			return slot
		}
	}
	return store.NoSlot
}

// slotsOf returns the likely slot of each row.
func (f *finder) slotsOf(table *rowset.Table, rows []row.Row) []store.Slot {
	// A block begins with the rows that have bases. Only the rest need a search.
	known := 0
	if table == f.table && table.Writes() == f.writes {
		for known < min(len(rows), len(f.bases)) && table.Holds(f.bases[known], rows[known].Key) {
			known++
		}
	}
	f.keys = f.keys[:0]
	for _, r := range rows[known:] {
		f.keys = append(f.keys, r.Key)
	}
	f.slots = append(f.slots[:0], f.bases[:known]...)
	f.slots = slices.Grow(f.slots, len(f.keys))[:len(rows)]
	table.Locate(f.slots[known:], f.keys)
	return f.slots
}
