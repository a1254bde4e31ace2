package precision

import (
	"math"

	"github.com/larkfeed/freshet/internal/publishing/tradeoff"
)

// A search for the best grids takes about 8 ms for each table. So one that finds none better is not repeated for one
// period in every tablesForASkip, unless the settings change or the load moves by loadTolerance.
const (
	tablesForASkip, mostSkips = 6, 6
	loadTolerance             = 0.02
)

// search is what a search that changed nothing had to go by. The zero value holds for nothing.
type search struct {
	settings  Settings
	load      float64
	skipsLeft int
}

func fruitlessSearch(settings Settings, staying tradeoff.Outcome, limits []tradeoff.Limit) search {
	searched := 0
	for _, limit := range limits {
		if limit.MaxStep > 0 {
			searched++
		}
	}
	return search{settings: settings, load: staying.Load, skipsLeft: min(searched/tablesForASkip, mostSkips)}
}

// stillHolds reports whether this period can do without a search, and counts it if so.
func (s *search) stillHolds(settings Settings, staying tradeoff.Outcome) bool {
	if s.skipsLeft == 0 || settings != s.settings || math.Abs(staying.Load-s.load) > loadTolerance*s.load {
		*s = search{}
		return false
	}
	s.skipsLeft--
	return true
}
