package store

import "encoding/binary"

// Deletes leave tombstones and free slots all over a slab, so hardly a page of it is empty. Compacting moves misplaced rows to the other
// slab, and the rows of the highest slots into the lowest free ones. It then gives the slab's end back to the system, for any table to use.

// Slack is the part of a slab that may go to waste, as its denominator.
type Slack int

const (
	// Ample spares a node the work while it has memory, and Tight is for one that is near its limit.
	Ample Slack = 8
	Tight Slack = 128
)

const (
	// sparseBytes is the least waste that is worth any work.
	sparseBytes = 64 << 10
	// Revived rows are slower to read, so at most 1/revivedPart of the rows stay so.
	revivedPart = 64
	// One step of compacting looks at up to compactedSlots, and moves up to compactedBytes.
	compactedSlots, compactedBytes = 8 << 10, 1 << 20
)

// Sparse reports whether Compact has work that is worth doing.
func (t *Table) Sparse(slack Slack) bool {
	_, isSparse := t.sparseSlab(slack)
	return isSparse
}

// sparseSlab returns the first slot of a slab that should be compacted.
func (t *Table) sparseSlab(slack Slack) (first Slot, found bool) {
	wide, narrow := &t.records.shelf, t.records.narrow
	if t.id.Dense() || wide.retired != nil || narrow != nil && narrow.retired != nil {
		return 0, false
	}
	var narrowRows, revived int
	if narrow != nil {
		narrowRows, revived = narrow.rows, narrow.revived.count()
	}
	deleted := t.tombstones - (narrowRows - revived)
	if wide.isSparse(t.Len()-narrowRows, deleted*t.id.Width(), slack) {
		return 0, true
	}
	if narrow == nil {
		return 0, false
	}
	aside := len(narrow.revived.owners) // with the records of rows that were deleted once more
	manyRevived := aside > t.Len()/revivedPart && aside*wide.stride >= sparseBytes
	return firstNarrow, manyRevived || narrow.revived.leaving || narrow.isSparse(narrowRows, 0, slack)
}

// isSparse takes the number of the shelf's rows, and the bytes of theirs that hold nothing.
func (s *shelf) isSparse(rows, unused int, slack Slack) bool {
	waste := s.Bytes() - int64(rows*s.stride-unused)
	return s.compactFrom > 0 || waste > s.Bytes()/int64(slack) && waste >= sparseBytes
}

// Compact takes one step, if the table is Sparse. It tells moved of each row that has changed its slot. The caller must
// hold no other slot, except under a check of Writes. It stops at a damaged row or index, and reports that; see OnDamage.
func (t *Table) Compact(slack Slack, moved func(from, to Slot)) {
	first, isSparse := t.sparseSlab(slack)
	if !isSparse {
		return
	}
	t.writes++
	s := t.records.shelfOf(first)
	// Free slots are found by their version of zero. Their list would name some that are filled or cut off here.
	s.nextFree = noRecord
	low, end, bytes := first+Slot(s.compactFrom), first+Slot(s.Len()), 0
	move := func(from, to Slot) {
		if to = t.move(from, to); to == NoSlot {
			low = end
			return
		}
		moved(from, to)
		bytes += len(t.records.own(to))
	}
	for looked := 0; low < end && looked < compactedSlots && bytes < compactedBytes; looked++ {
		revived := NoSlot
		if first.isNarrow() {
			revived = t.records.narrow.revived.last()
		}
		switch {
		case revived != NoSlot:
			move(revived, NoSlot)
		case !t.inUse(end - 1):
			end--
		case t.isMisplaced(end - 1):
			move(end-1, NoSlot)
		case !t.inUse(low):
			move(end-1, low)
		case t.isMisplaced(low):
			move(low, NoSlot)
		default:
			low++
		}
	}
	if s.compactFrom = low.number(); low >= end {
		s.compactFrom = 0
	}
	if first.isNarrow() {
		t.records.narrow.revived.trim()
	}
	if s.Truncate(end.number()); end == firstNarrow {
		t.records.narrow = nil
	}
	t.recount()
}

func (t *Table) isMisplaced(slot Slot) bool { return t.isLive(slot) == slot.isNarrow() }

// move puts a row, checksum and all, into a free slot of its slab, or given NoSlot into the other slab. It returns where, or NoSlot if it did not.
func (t *Table) move(from, to Slot) Slot {
	if !t.Intact(from) {
		t.index.onDamage(from)
		return NoSlot
	}
	key := t.index.key(from)
	s, position, found := t.index.seek(key)
	if t.index.damaged.Load() || !found || s.entries[position].slot() != from {
		t.index.markDamaged()
		return NoSlot
	}
	if to == NoSlot {
		to = t.newSlot(!from.isNarrow())
	} else if to.isNarrow() {
		t.records.narrow.rows++
	}
	// A tombstone's checksum covers no value, so it is the same in both slabs.
	source, target := t.records.whole(from), t.records.own(to)
	end := len(target) - checksumBytes
	copy(target[:end], source)
	binary.LittleEndian.PutUint32(target[end:], binary.LittleEndian.Uint32(source[len(source)-checksumBytes:]))
	if t.isLive(from) {
		t.live[to/64] |= 1 << (to % 64)
	}
	if t.current != nil {
		*t.stampOf(to) = *t.stampOf(from)
	}
	t.erase(from)
	s.entries[position] = newEntry(key, to)
	t.index.changes++
	return to
}
