package feed

import (
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// finder gives a decoder its bases, and remembers where they were, so that
// each row of a block is searched for only once.
type finder struct {
	rows  *rowset.Set
	table *rowset.Table
	// covered is a version up to which the copy takes no more rows.
	covered row.Version
	// bases holds the slots of the bases that were found, in order, or those of all the rows of a block in the local form. They are good until the table is next written.
	bases  []store.Slot
	writes uint64
	// slots, others and keys are working memory.
	slots, others []store.Slot
	keys          []row.Key
}

var _ coding.Receiver = (*finder)(nil)

// reset begins a block.
func (f *finder) reset(rows *rowset.Set, table *rowset.Table, frontier row.Version) {
	f.rows, f.table, f.bases, f.writes = rows, table, f.bases[:0], table.Writes()
	f.covered = max(frontier, rows.DroppedAt(table))
}

// Values is part of coding.Receiver.
func (f *finder) Values(values [][]byte, keys []row.Key) {
	f.bases = slices.Grow(f.bases[:0], len(keys))[:len(keys)]
	f.table.FindValues(f.bases, values, keys)
}

// Ignores reports whether merging a row would change nothing.
func (f *finder) Ignores(key row.Key, version row.Version) bool {
	if version <= f.covered {
		return true
	}
	slot, present := f.table.Find(key)
	return present && f.rows.Read(f.table, slot).Version >= version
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
	var bases []store.Slot
	if table == f.table && table.Writes() == f.writes {
		bases = f.bases
	}
	if len(bases) == len(rows) {
		return bases
	}
	// The bases were found in the order of their rows. Only the other rows need a search.
	f.slots, f.keys = f.slots[:0], f.keys[:0]
	for i := range rows {
		if len(bases) > 0 && table.Holds(bases[0], rows[i].Key) {
			f.slots, bases = append(f.slots, bases[0]), bases[1:]
		} else {
			f.slots, f.keys = append(f.slots, store.NoSlot), append(f.keys, rows[i].Key)
		}
	}
	f.others = slices.Grow(f.others[:0], len(f.keys))[:len(f.keys)]
	table.Locate(f.others, f.keys)
	for i, others := 0, f.others; len(others) > 0; i++ {
		if f.slots[i] == store.NoSlot {
			f.slots[i], others = others[0], others[1:]
		}
	}
	return f.slots
}
