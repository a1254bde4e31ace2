package rowset

import (
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// Borrow and Return are the two halves of Lend, for a lookup. A Row is too large for registers,
// and passing one down through a few calls costs a lookup more than finding it does.

// Borrow sets r to the Answer for the row in a slot, which has not been checked. It returns what Return needs.
func (s *Set) Borrow(table *Table, slot store.Slot, r *row.Row) (stored row.Version) {
	r.Key, stored, r.Value = table.Fields(slot)
	if r.Version = stored; r.Value == nil {
		*r = s.Answer(*r)
	}
	return stored
}

// Return checks a row that was borrowed.
func (s *Set) Return(table *Table, slot store.Slot, stored row.Version) { s.check(table, slot, stored) }
