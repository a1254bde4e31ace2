package store

// Deletes leave free slots all over a slab, so hardly a page of it is empty. Compacting moves the rows of the
// highest slots into the lowest free ones, and gives the slab's end back to the system, for any table to use.

const (
	// A table is sparse if over 1/sparsePart of its slots are free, and those take sparseBytes.
	sparsePart, sparseBytes = 8, 64 << 10
	// One step of compacting looks at up to compactedSlots, and moves up to compactedBytes.
	compactedSlots, compactedBytes = 8 << 10, 1 << 20
)

// Sparse reports whether Compact has work that is worth doing.
func (t *Table) Sparse() bool {
	slots := int(t.records.Len())
	free := slots - t.Len()
	worthwhile := t.compactFrom > 0 || free > slots/sparsePart && free*t.records.stride >= sparseBytes
	return worthwhile && !t.id.Dense() && t.records.retired == nil
}

// Compact takes one step. It tells moved of each row that has changed its slot. The caller must hold no other slot, except under a check of Writes.
// It stops at a damaged row or index, and reports that; see OnDamage.
func (t *Table) Compact(moved func(from, to Slot)) {
	t.writes++
	// Free slots are found by their version of zero. Their list would name some that are filled or cut off here.
	t.records.nextFree = noRecord
	low, end := t.compactFrom, Slot(t.records.Len())
	for looked, bytes := 0, 0; low < end && looked < compactedSlots && bytes < compactedBytes; looked++ {
		switch {
		case !t.inUse(end - 1):
			end--
		case t.inUse(low):
			low++
		case t.move(end-1, low):
			moved(end-1, low)
			bytes += t.records.stride
		default:
			low = end
		}
	}
	if t.compactFrom = low; low >= end {
		t.compactFrom = 0
	}
	t.records.Truncate(uint32(end))
	t.recount()
}

// move puts a row into a free slot, checksum and all, and reports whether it did.
func (t *Table) move(from, to Slot) bool {
	if !t.Intact(from) {
		t.index.onDamage(from)
		return false
	}
	key := t.index.key(from)
	s, position, found := t.index.seek(key)
	if t.index.damaged.Load() || !found || s.entries[position].slot() != from {
		t.index.markDamaged()
		return false
	}
	copy(t.records.At(uint32(to)), t.records.At(uint32(from)))
	if t.isLive(from) {
		t.live[to/64] |= 1 << (to % 64)
	}
	if t.current != nil {
		t.stamps[to] = t.stamps[from]
	}
	t.erase(from)
	s.entries[position] = newEntry(key, to)
	t.index.changes++
	return true
}
