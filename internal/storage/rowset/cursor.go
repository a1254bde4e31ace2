package rowset

import "github.com/larkfeed/freshet/internal/model/row"

// Cursor goes through a set a little at a time, so that no lock is held for long.
// The set may change between steps. The zero value is at the start.
type Cursor struct {
	table int
	keys  row.Range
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
	if c.keys.Prefix == 0 {
		c.keys.Bits = row.RangeBits(table.Len(), rows)
	}
	keys := c.keys
	c.keys.Prefix++
	if !c.keys.Valid() {
		*c = Cursor{table: c.table + 1}
	}
	return table, keys
}
