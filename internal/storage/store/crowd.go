package store

import (
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
)

// The scramble from id to key has no secret, so a trainer can choose any number of keys that share their first
// maxDepth bits. In one segment each insert would move all the others. So a full segment of that
// depth is cut at its middle key instead, as the leaf of a B-tree is, and its place in the directory holds a crowd.

// crowd is the segments that share one place in the directory, in order of key.
type crowd struct {
	// firsts has the lowest key that each segment covers.
	firsts   []row.Key
	segments []*segment
}

func (c *crowd) place(key row.Key) int {
	place, found := slices.BinarySearch(c.firsts, key)
	if found {
		return place
	}
	return place - 1
}

// covering returns the segment that has a key's entry, given the one at the key's place in the directory.
func (s *segment) covering(key row.Key) *segment {
	if s.crowd == nil {
		return s
	}
	return s.crowd.segments[s.crowd.place(key)]
}

func (x *index) segmentOf(key row.Key) *segment { return x.directory[x.place(key)].covering(key) }

// cut replaces the segment of a key, which is of the greatest depth, by two that have half of its entries each.
func (x *index) cut(key row.Key) {
	holder := x.directory[x.place(key)]
	if holder.crowd == nil {
		whole := *holder
		*holder = segment{depth: maxDepth, crowd: &crowd{firsts: []row.Key{whole.first}, segments: []*segment{&whole}}}
	}
	c := holder.crowd
	place := c.place(key)
	s := c.segments[place]
	entries := slices.DeleteFunc(slices.Clone(s.entries), func(e entry) bool { return e == vacant })
	middle := x.middle(entries)
	firstHigh := x.key(entries[middle].slot())
	low, high := newSegment(maxDepth, s.first, firstHigh-1, entries[:middle]), newSegment(maxDepth, firstHigh, s.last, entries[middle:])
	x.bytes += low.bytes() + high.bytes() - s.bytes()
	c.segments = slices.Replace(c.segments, place, place+1, low, high)
	c.firsts = slices.Insert(c.firsts, place+1, firstHigh)
}

// middle returns where to cut some entries. It passes over a key that is out of order, since a bound
// that came from a damaged key would hide sound rows in the wrong segment.
func (x *index) middle(entries []entry) int {
	middle := len(entries) / 2
	for ; middle < len(entries)-2; middle++ {
		if key := x.key(entries[middle].slot()); x.key(entries[middle-1].slot()) < key && key < x.key(entries[middle+1].slot()) {
			break
		}
	}
	return middle
}
