package store

import (
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Expect readies the index for keys that arrive in ascending order, in a table that will have so many rows. Without it
// each stage of them would crowd one end of a segment, which would be rebuilt again and again.
//
// The records also take huge pages from the start, for as long as the rest of the rows will fill them.
//
// It lays out only the segment of one key, and only if that is empty. It returns the last key of that segment.
func (t *Table) Expect(key row.Key, rows int) (last row.Key) {
	t.records.expected = rows
	x, depth := &t.index, depthFor(rows)
	s := x.segmentOf(key)
	for s.isEmpty() && s.depth < depth && s.covers(key) {
		x.split(s, key)
		s = x.segmentOf(key)
	}
	if share := min(rows>>s.depth, splitAt); s.isEmpty() && int(s.homes) < share && s.depth < maxDepth && s.covers(key) {
		x.bytes -= s.bytes()
		s.entries = nil
		s.layOut(share, nil)
		x.bytes += s.bytes()
	}
	x.changes++
	t.recount()
	return s.last
}

// isEmpty does not go by the count, which nothing guards against a flipped bit.
func (s *segment) isEmpty() bool {
	return !slices.ContainsFunc(s.entries, func(e entry) bool { return e != vacant })
}
