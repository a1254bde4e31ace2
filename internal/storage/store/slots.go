package store

import "iter"

// Slots returns a number above that of every slot.
func (t *Table) Slots() Slot { return Slot(t.records.Len()) }

// InSlots lists the slots from first, and below end, that hold a row. That is the order
// of memory, so it is several times as fast as Scan. The loop's body must not change the table.
func (t *Table) InSlots(first, end Slot) iter.Seq[Slot] {
	return func(yield func(Slot) bool) {
		end = min(end, t.Slots())
		for slot := first; slot < end; slot++ {
			t.records.Prefetch(uint32(min(slot+scanAhead, end-1)), true)
			if t.inUse(slot) && !yield(slot) {
				return
			}
		}
	}
}
