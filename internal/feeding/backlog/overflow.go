package backlog

import (
	"math/bits"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/row"
)

// When memory has no room even for a record, a pending row overflows: it is only a bit in a set, and shares
// the set's floor. It has no ticket, no base and no place in a queue until [Backlog.TakeOverflowed] hands it back.
//
// There are two sets. Rows are added to one and taken from the other, and they change places when that is empty.
// With a single set, a steady stream of rows would keep its floor, and so the frontier, where it began.
//
// Invariant: a pending row has a record, or is in exactly one of the sets.
type overflow struct{ filling, emptying rowSet }

// rowSet is some rows of a partition, and the lowest of their floors. The zero value is empty.
type rowSet struct {
	// slabs has a bit for each slot, by priority.Ref.Place. Each word is kept twice, to show a flipped bit.
	slabs [][][2]uint64
	floor frontier.Floor
	// rows is kept twice too, since the floor counts only while it is not zero.
	rows, rowsCopy int
	bytes          int64
	// No row lies before this word of this slab. That is kept up only once rows are no longer added.
	firstSlab, firstWord int
}

func (s *rowSet) empty() bool { return s.rows == 0 && s.rowsCopy == 0 }

func (s *rowSet) has(store *Store, ref priority.Ref) bool {
	slab, number := ref.Place()
	if slab >= len(s.slabs) || int(number/64) >= len(s.slabs[slab]) {
		return false
	}
	word := s.slabs[slab][number/64]
	if word[0] != word[1] {
		store.damaged = true
	}
	return (word[0]&word[1])>>(number%64)&1 == 1
}

func (s *rowSet) toggle(ref priority.Ref) {
	slab, number := ref.Place()
	word := &s.slabs[slab][number/64]
	word[0] ^= 1 << (number % 64)
	word[1] ^= 1 << (number % 64)
}

func (s *rowSet) add(entry *Entry) {
	slab, number := entry.Place()
	for slab >= len(s.slabs) {
		s.slabs = append(s.slabs, nil)
	}
	if missing := int(number/64) + 1 - len(s.slabs[slab]); missing > 0 {
		s.slabs[slab] = append(s.slabs[slab], make([][2]uint64, missing)...)
	}
	s.toggle(entry.Ref)
	s.floor = frontier.NewFloor(s.lowest(entry.Floor))
	s.rows++
	s.rowsCopy++
	s.bytes += int64(entry.Bytes)
}

// subtract follows the clearing of so many rows' bits.
func (s *rowSet) subtract(rows int) {
	s.bytes -= s.bytes / int64(max(s.rows, 1)) * int64(rows)
	s.rows -= rows
	s.rowsCopy -= rows
	if s.empty() {
		*s = rowSet{}
	}
}

func (s *rowSet) lowest(limit row.Version) row.Version {
	if s.empty() {
		return limit
	}
	return min(limit, s.floor.Version())
}

func (s *rowSet) first() (ref priority.Ref, found bool) {
	for ; s.firstSlab < len(s.slabs); s.firstSlab++ {
		for words := s.slabs[s.firstSlab]; s.firstWord < len(words); s.firstWord++ {
			if word := words[s.firstWord][0]; word != 0 {
				return priority.RefAt(s.firstSlab, uint32(64*s.firstWord+bits.TrailingZeros64(word))), true
			}
		}
		s.firstWord = 0
	}
	return priority.Ref{}, false
}

func (o *overflow) sets() [2]*rowSet { return [2]*rowSet{&o.filling, &o.emptying} }

// get returns the entry that an overflowed row would have.
func (o *overflow) get(store *Store, ref priority.Ref) (entry Entry, found bool) {
	for _, set := range o.sets() {
		if set.has(store, ref) {
			return Entry{Ref: ref, Floor: set.floor.Version(), Held: set.floor.Version()}, true
		}
	}
	return Entry{}, false
}

func (o *overflow) memory() (size int64) {
	const sliceBytes, wordBytes = 24, 16
	for _, set := range o.sets() {
		for _, words := range set.slabs {
			size += sliceBytes + wordBytes*int64(cap(words))
		}
	}
	return size
}

// Overflow enters a row that is not pending, without a record. It keeps only the entry's Floor, or a lower one.
func (b *Backlog) Overflow(entry *Entry) { b.overflow.filling.add(entry) }

// Overflowed returns how many pending rows have no record.
func (b *Backlog) Overflowed() int { return b.overflow.filling.rows + b.overflow.emptying.rows }

// OverflowedBytes returns about what those cost to send.
func (b *Backlog) OverflowedBytes() int64 {
	return b.overflow.filling.bytes + b.overflow.emptying.bytes
}

// HasOverflowed reports whether a row is one of those.
func (b *Backlog) HasOverflowed(ref priority.Ref) bool {
	return b.overflow.filling.has(b.store, ref) || b.overflow.emptying.has(b.store, ref)
}

// RemoveOverflowed takes a row out, if it is one of those.
func (b *Backlog) RemoveOverflowed(ref priority.Ref) {
	for _, set := range b.overflow.sets() {
		if set.has(b.store, ref) {
			set.toggle(ref)
			set.subtract(1)
		}
	}
}

// TakeOverflowed removes one of those rows, which the caller must Add again. If it finds none, there is none or the store is damaged.
func (b *Backlog) TakeOverflowed() (ref priority.Ref, floor row.Version, found bool) {
	o := &b.overflow
	if o.emptying.empty() {
		*o = overflow{emptying: o.filling}
	}
	if o.emptying.empty() {
		return ref, 0, false
	}
	ref, found = o.emptying.first()
	if !found || !o.emptying.has(b.store, ref) {
		b.store.damaged = true
		return ref, 0, false
	}
	floor = o.emptying.floor.Version()
	b.RemoveOverflowed(ref)
	return ref, floor, true
}

// ForgetOverflowedBelow removes the overflowed rows whose floor may be under a version. So it may remove others too.
func (b *Backlog) ForgetOverflowedBelow(limit row.Version) {
	for _, set := range b.overflow.sets() {
		if set.lowest(limit) < limit {
			*set = rowSet{}
		}
	}
}

// ForgetOverflowedOf removes a table's overflowed rows.
func (b *Backlog) ForgetOverflowedOf(table uint32) {
	for _, set := range b.overflow.sets() {
		slabs, rows := priority.SlabsOf(set.slabs, table), 0
		for _, words := range slabs {
			for _, word := range words {
				rows += bits.OnesCount64(word[0] & word[1])
			}
		}
		clear(slabs)
		set.subtract(rows)
	}
}
