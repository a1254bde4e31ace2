package precision

import (
	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/model/row"
)

// DefaultLimit returns the coarsest step that auto may take for a table that sets no limit of its own.
func DefaultLimit(table row.Table, rms float64) float64 {
	return Table{Record: Record{Table: table}, RMS: rms}.limit()
}

// HeldAtLimit returns the tables that are on their coarsest grid, if even then not every write fits the links.
// It takes the tables that Decide was given.
func (d Decision) HeldAtLimit(tables []Table) (held []row.Table) {
	if d.Expected.Load <= 1 {
		return nil
	}
	for i, table := range tables {
		if limit := table.limit(); table.Auto && limit > 0 && d.Grids[i] == (grid.Grid{Step: limit}) {
			held = append(held, table.Table)
		}
	}
	return held
}
