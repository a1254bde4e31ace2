package rowset

import (
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// A Loan is Lend in two steps, for a caller that makes one checksum of many rows: Borrow each, make the checksum, and Return each.
// The set must not change in between.
type Loan struct {
	Set *Set
	// Table is nil if the set has none of that id.
	Table *Table
	Key   row.Key
	// Floor is the lowest version that the row may show.
	Floor row.Version
	// Slot is where store.Locate has put the key. Borrow corrects it.
	Slot store.Slot
}

// Borrow sets r to the Answer for the key, which has not been checked yet.
func (l *Loan) Borrow(r *row.Row) {
	if l.Table != nil && !l.Table.Holds(l.Slot, l.Key) {
		if l.Slot != store.NoSlot {
			l.Set.Read(l.Table, l.Slot) // it may be the row that is wanted, with a damaged key
		}
		var present bool
		if l.Slot, present = l.Table.Find(l.Key); !present {
			l.Slot = store.NoSlot
		}
	}
	l.read(r)
}

// Return checks the stored row, and reports whether r is still its Answer. If so, and
// unless the set is Damaged then, a checksum that was made of r is that of the row as it was stored.
func (l *Loan) Return(r *row.Row) bool {
	var again row.Row
	if stored := l.read(&again); l.Slot != store.NoSlot {
		l.Set.check(l.Table, l.Slot, stored)
	}
	return r.Key == again.Key && r.Version == again.Version && len(r.Value) == len(again.Value) && (len(r.Value) == 0 || &r.Value[0] == &again.Value[0])
}

// read returns the row's own version.
func (l *Loan) read(r *row.Row) (stored row.Version) {
	switch {
	case l.Slot != store.NoSlot:
		r.Key, stored, r.Value = l.Table.Fields(l.Slot)
	case l.Table != nil:
		r.Key, stored, r.Value = l.Key, l.Set.DroppedAt(l.Table), nil
	default:
		r.Key, r.Value = l.Key, nil
	}
	r.Version = stored
	if r.Value == nil {
		r.Version = l.Set.Answer(*r).Version
	}
	r.Version = max(r.Version, l.Floor)
	return stored
}
