package row

import (
	"math"
	"math/bits"
)

// Range is the keys whose leading Bits bits equal Prefix. The zero value is every key.
type Range struct {
	Bits   int
	Prefix uint64
}

// Range returns the range of that many leading bits in which k lies.
func (k Key) Range(bits int) Range { return Range{Bits: bits, Prefix: uint64(k) >> (64 - bits)} }

// Valid reports whether r, read from a network, is a range.
func (r Range) Valid() bool { return r.Bits >= 0 && r.Bits <= 64 && r.Prefix>>r.Bits == 0 }

// Keys returns the first and last key of r.
func (r Range) Keys() (first, last Key) {
	first = Key(r.Prefix << (64 - r.Bits))
	return first, first | math.MaxUint64>>r.Bits
}

// KeyRun is any of Range, Span and Part.
type KeyRun interface{ Keys() (first, last Key) }

// Span is the keys from First to Last, with both.
type Span struct{ First, Last Key }

// Keys returns the first and last key of s.
func (s Span) Keys() (first, last Key) { return s.First, s.Last }

// RangeBits returns how many leading bits cut a table into ranges that
// average at most size rows.
func RangeBits(rows, size int) int { return bits.Len(uint(rows / size)) }

// Part is one of Count equal spans of keys. The zero value is every key.
type Part struct{ Index, Count uint32 }

// Valid reports whether p, read from a network, is a part.
func (p Part) Valid() bool { return p.Index < max(p.Count, 1) }

// Keys returns the first and last key of p.
func (p Part) Keys() (first, last Key) {
	width := math.MaxUint64 / Key(max(p.Count, 1))
	first = Key(p.Index) * width
	if p.Index+1 >= p.Count {
		return first, math.MaxUint64
	}
	return first, first + width - 1
}
