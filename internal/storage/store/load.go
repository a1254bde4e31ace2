package store

import (
	"math/bits"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Loader fills a table from an image, whose rows come in ascending order of key. For Insert that is the worst order:
// each stage crowds one end of a segment, which is then rebuilt. So a Loader makes the index last, when it knows how large.
type Loader struct {
	table *Table
	last  row.Key
}

// Load begins to fill a table, and returns nil if that has ever had a row. The table must not be used until Finish.
func (t *Table) Load() *Loader {
	if t.Slots() > 0 {
		return nil
	}
	t.records.filling = true
	return &Loader{table: t}
}

// Add takes a row as Adopt does, or reports false if its key is not above the last.
func (l *Loader) Add(r row.Row) bool {
	t := l.table
	if t.Slots() > 0 && r.Key <= l.last {
		return false
	}
	l.last = r.Key
	t.Adopt(t.allocate(r.Key, r.Deleted()), r.Version, r.Value)
	return true
}

// Finish makes the index.
func (l *Loader) Finish() {
	t := l.table
	t.records.endFilling()
	t.index.reserve(t.Slots())
	for _, slab := range t.records.ends() {
		for slot := slab.first; slot < slab.end; slot++ {
			t.PrefetchRow(min(slot+scanAhead, slab.end-1), false)
			t.index.insert(t.index.key(slot), slot)
		}
	}
	t.recount()
}

// reserve gives an empty index room for so many keys, if they are evenly spread. For any others it grows as usual.
func (x *index) reserve(keys int) {
	x.depth = depthFor(keys)
	x.directory = make([]*segment, 1<<x.depth)
	x.bytes = 8 * int64(len(x.directory)-1)
	for place := range x.directory {
		first, last := row.Range{Bits: int(x.depth), Prefix: uint64(place)}.Keys()
		s := &segment{depth: x.depth, first: first, last: last}
		s.layOut(keys>>x.depth, nil)
		x.directory[place] = s
		x.bytes += s.bytes()
	}
}

// depthFor returns the depth of the segments for so many keys. A segment's share varies by about a hundredth, and should stay below splitAt.
func depthFor(keys int) uint8 { return uint8(min(bits.Len(uint(keys/(splitAt*15/16))), maxDepth)) }
