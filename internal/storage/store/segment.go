package store

import (
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/larkfeed/freshet/internal/model/row"
)

// entry is a key's leading 32 bits, then 31 bits of slot, and then a bit that makes the parity even.
// With the prefix at hand, probing, moving and splitting need not touch a record.
type entry uint64

// vacant is no entry. It sorts after all others, and no slab reaches its slot.
const vacant entry = math.MaxUint64

func newEntry(key row.Key, slot Slot) entry {
	e := entry(prefixOf(key))<<32 | entry(slot)<<1
	return e | entry(bits.OnesCount64(uint64(e))&1)
}

func prefixOf(key row.Key) uint32 { return uint32(key >> 32) }
func (e entry) prefix() uint32    { return uint32(e >> 32) }
func (e entry) slot() Slot        { return Slot(e) >> 1 }

// flipped reports whether a bit of an entry, or of a vacancy, has flipped.
func (e entry) flipped() bool { return bits.OnesCount64(uint64(e))&1 == 1 }

// A segment is kept between these shares of its homes, in percent. Growing in
// small steps keeps the index near ten bytes a row at every size. The gap must be
// more than a sixteenth, which the tail can take, or a segment could be full as soon as it was rebuilt.
const (
	rebuiltLoad = 83
	fullLoad    = 89
)

// tail is the room after the last home for the entries that are pushed past it.
const tail = 32

// segment is an open-addressed table, with linear probing, of the keys that
// share their first depth bits. A key's home rises with the key, and:
//
//  1. entries are in ascending order of key;
//  2. an entry is at or after its home, with no vacancy in between.
//
// Probes do not wrap around: entries runs on past the last home as needed.
type segment struct {
	entries []entry
	homes   uint32
	count   int32
	depth   uint8
	// crowd is nil, unless the entries have moved there; see crowd.go.
	crowd *crowd
	// first and last are the lowest and highest keys that it covers.
	first, last row.Key
	// check is what sum returned after the last change to any of its terms.
	check uint64
}

// emptySegment covers every key.
func emptySegment() *segment {
	s := &segment{last: math.MaxUint64}
	s.check = s.sum()
	return s
}

// sum covers all that decides where a search looks.
func (s *segment) sum() uint64 {
	address := uintptr(unsafe.Pointer(unsafe.SliceData(s.entries)))
	return uint64(address) + uint64(len(s.entries)) + uint64(s.homes) + uint64(s.depth) + uint64(s.first) + uint64(s.last)
}

// covers reports whether this is the segment of a key, and can be searched.
func (s *segment) covers(key row.Key) bool {
	return s.first <= key && key <= s.last && s.check == s.sum()
}

// newSegment lays out the entries of from, which are in order, with room to spare.
func newSegment(depth uint8, first, last row.Key, from []entry) *segment {
	s := &segment{depth: depth, first: first, last: last}
	for _, e := range from {
		if e != vacant {
			s.count++
		}
	}
	s.layOut(int(s.count), from)
	return s
}

// layOut makes room for so many keys, and places the entries of from.
func (s *segment) layOut(keys int, from []entry) {
	// The allocator rounds the size up. All of that but a short tail becomes homes.
	s.entries = slices.Grow(s.entries, keys*100/rebuiltLoad+4)
	s.homes = uint32(cap(s.entries) - min(cap(s.entries)/16, tail))
	for _, e := range from {
		if e != vacant {
			s.pad(s.home(e.prefix()))
			s.entries = append(s.entries, e)
		}
	}
	s.pad(int(s.homes))
	s.check = s.sum()
}

func (s *segment) pad(length int) {
	for len(s.entries) < length {
		s.entries = append(s.entries, vacant)
	}
}

func (s *segment) bytes() int64 { return 8 * int64(cap(s.entries)) }

func (s *segment) full() bool { return int(s.count)*100 >= int(s.homes)*fullLoad }

func (s *segment) home(prefix uint32) int {
	return int(uint64(prefix<<s.depth) * uint64(s.homes) >> 32)
}

func (s *segment) holds(position int, prefix uint32) bool {
	return 0 <= position && position < len(s.entries) && s.entries[position].prefix() == prefix && s.entries[position] != vacant
}

// search returns the first position, from the home of prefix on, that does not
// hold a lower prefix. By the invariants no lower one follows it, so a long
// run can be bisected.
func (s *segment) search(prefix uint32) int {
	const probes = 16
	target, position := entry(prefix)<<32, s.home(prefix)
	for end := min(position+probes, len(s.entries)); position < end; position++ {
		if s.entries[position] >= target {
			return position
		}
	}
	return position + countBelow(s.entries[position:], target)
}

// countBelow bisects entries of which those below target come first. It has no branch to
// mispredict, which matters in a first load: that comes in key order, and makes long runs.
func countBelow(entries []entry, target entry) int {
	below := 0
	for left := len(entries); left > 0; {
		half := (left + 1) / 2
		_, isBelow := bits.Sub64(uint64(entries[below+half-1]), uint64(target), 0)
		below += half & -int(isBelow)
		left -= half
	}
	return below
}

// guess returns the slot of the first entry from a prefix on, or NoSlot if there is none nearby.
// It never follows a flipped entry, which may name a slot that holds no row.
func (s *segment) guess(prefix uint32) Slot {
	const near = 8
	// Nearly every key lies within the entries that were prefetched. Counting the lower ones among those has no branch to mispredict.
	position, below := s.home(prefix), uint64(near)
	if position+near <= len(s.entries) {
		e, target := (*[near]entry)(s.entries[position:]), uint64(prefix)
		// An entry's prefix less the target is negative just if the entry is lower.
		isBelow := func(e entry) uint64 { return (uint64(e>>32) - target) >> 63 }
		below = isBelow(e[0]) + isBelow(e[1]) + isBelow(e[2]) + isBelow(e[3]) + isBelow(e[4]) + isBelow(e[5]) + isBelow(e[6]) + isBelow(e[7])
	}
	if position += int(below); below == near {
		position = s.search(prefix)
	}
	for _, e := range s.entries[position:min(position+near, len(s.entries))] {
		if e != vacant && !e.flipped() {
			return e.slot()
		}
	}
	return NoSlot
}

// insert reports whether it moved a flipped entry. If that was a vacancy, others are now out of place.
func (s *segment) insert(position int, e entry) (metFlipped bool) {
	end := position
	for ; end < len(s.entries) && s.entries[end] != vacant; end++ {
		metFlipped = metFlipped || s.entries[end].flipped()
	}
	if end == len(s.entries) {
		s.entries = append(s.entries, vacant)
		s.check = s.sum()
	}
	copy(s.entries[position+1:], s.entries[position:end])
	s.entries[position] = e
	s.count++
	return metFlipped
}

// remove closes the gap by moving back the entries that were pushed past it.
// It reports whether it met a flipped entry, in which case the gap may hide others.
func (s *segment) remove(position int) (metFlipped bool) {
	for ; position+1 < len(s.entries); position++ {
		next := s.entries[position+1]
		metFlipped = metFlipped || next.flipped()
		if next == vacant || s.home(next.prefix()) > position {
			break
		}
		s.entries[position] = next
	}
	s.entries[position] = vacant
	s.count--
	return metFlipped
}

// halves divides the entries by the first bit that they need not share.
func (s *segment) halves() (low, high *segment) {
	middle := slices.IndexFunc(s.entries, func(e entry) bool { return e != vacant && e<<s.depth>>63 == 1 })
	if middle < 0 {
		middle = len(s.entries)
	}
	lastLow := s.first + (s.last-s.first)/2
	return newSegment(s.depth+1, s.first, lastLow, s.entries[:middle]), newSegment(s.depth+1, lastLow+1, s.last, s.entries[middle:])
}
