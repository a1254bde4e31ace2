package tally

import (
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

const (
	picksPerReport = 32
	// RecentPicks is how many picks a Recent keeps for each table.
	RecentPicks = 4 * picksPerReport
)

// Recent is a small sample of the lookups in the last few reports. Rows drawn from a table
// at random could not stand in for it: they would miss the few that take most of the lookups.
// The zero value is empty.
type Recent struct{ picks map[row.Table][]Pick }

// Pick is a row, as a report names it, and how many lookups it stands for.
type Pick struct {
	Keys    row.Range
	Lookups float64
}

// Add lines up a report's lookups, and picks some at even distances. A hot row may be picked several times.
// It returns the new picks, which are good until the next Add.
func (r *Recent) Add(report *wire.Reads) []Pick {
	var total float64
	for _, count := range Counts(report) {
		total += float64(count)
	}
	if total == 0 {
		return nil
	}
	table := row.Table(report.Table)
	picks, distance := r.picks[table], total/picksPerReport
	if len(picks) > RecentPicks-picksPerReport {
		picks = slices.Delete(picks, 0, picksPerReport)
	}
	kept := len(picks)
	passed, next := 0.0, distance/2
	for keys, count := range Counts(report) {
		passed += float64(count)
		for ; next < passed; next += distance {
			picks = append(picks, Pick{Keys: keys, Lookups: distance})
		}
	}
	if r.picks == nil {
		r.picks = map[row.Table][]Pick{}
	}
	r.picks[table] = picks
	return picks[kept:]
}

// Picks returns a table's sample, which is good until the next Add.
func (r *Recent) Picks(table row.Table) []Pick { return r.picks[table] }
