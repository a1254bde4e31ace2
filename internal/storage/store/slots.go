package store

import "iter"

// Slots returns how many there are in both slabs, free ones included.
func (t *Table) Slots() (slots int) {
	for _, slab := range t.records.ends() {
		slots += int(slab.end - slab.first)
	}
	return slots
}

// SlotCursor is how far a walk through the slots has got in each slab. The zero value is the start.
type SlotCursor [Slabs]Slot

// InSlots lists the slots that hold a row, from a cursor until so many parts of each slab are done, and moves the cursor there. That
// is the order of memory, so it is several times as fast as Scan. The loop's body must not change the table.
func (t *Table) InSlots(at *SlotCursor, done, parts uint32) iter.Seq[Slot] {
	return func(yield func(Slot) bool) {
		for i, slab := range t.records.ends() {
			first := slab.first + at[i]
			at[i] = Slot(uint64(slab.end-slab.first) * uint64(done) / uint64(parts))
			for slot, end := first, slab.first+at[i]; slot < end; slot++ {
				t.PrefetchRow(min(slot+scanAhead, end-1), true)
				if t.inUse(slot) && !yield(slot) {
					return
				}
			}
		}
	}
}
