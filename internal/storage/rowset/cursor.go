package rowset

import (
	"math/bits"

	"github.com/larkfeed/freshet/internal/model/row"
)

// crowdedAt is how many times the wanted rows a range may have. Only keys that were chosen to share their leading bits come to that.
const crowdedAt = 4

// Cursor goes through a set a little at a time, so that no lock is held for long.
// The set may change between steps. The zero value is at the start.
type Cursor struct {
	table int
	// next is the first key not yet covered, and bits gives the width of this table's ranges unless they are crowded.
	next row.Key
	bits int
}

// Next returns a range of about so many rows, passing over tables that are not wanted.
// At the end it returns no table, and is at the start again.
func (c *Cursor) Next(s *Set, rows int, wanted func(*Table) bool) (*Table, row.Range) {
	for c.table < len(s.tables) && !wanted(s.tables[c.table]) {
		*c = Cursor{table: c.table + 1}
	}
	if c.table >= len(s.tables) {
		*c = Cursor{}
		return nil, row.Range{}
	}
	table := s.tables[c.table]
	if c.next == 0 {
		c.bits = row.RangeBits(table.Len(), rows)
	}
	widest := c.next.Range(max(c.bits, 64-bits.TrailingZeros64(uint64(c.next))))
	keys := Narrowed(table, widest, crowdedAt*rows)
	_, last := keys.Keys()
	c.next = last + 1
	if c.next == 0 {
		*c = Cursor{table: c.table + 1}
	}
	return table, keys
}

// Narrowed returns the widest range that begins as the given one does, lies in it, and has at most so many rows.
func Narrowed(table *Table, keys row.Range, most int) row.Range {
	if table.Len() <= most {
		return keys
	}
	first, last := keys.Keys()
	for slot := range table.Scan(first, last) {
		if most--; most < 0 {
			shared := bits.LeadingZeros64(uint64(first ^ table.Row(slot).Key))
			return first.Range(min(max(shared+1, keys.Bits), 64)) // a damaged key may lie anywhere
		}
	}
	return keys
}
