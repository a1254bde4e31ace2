package precision

import (
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/publishing/tradeoff"
)

func TestOnlyManyTablesUnderASteadyLoadSkipSearches(t *testing.T) {
	for name, c := range map[string]struct {
		tables       int
		budget, load float64
		want         int
	}{
		"few tables":     {3, 1e6, 0.9, 0},
		"many":           {26, 1e6, 0.91, 4},
		"thousands":      {5000, 1e6, 0.9, mostSkips},
		"a lower budget": {26, 9e5, 0.9, 0},
		"more load":      {26, 1e6, 0.95, 0},
	} {
		limits := slices.Repeat([]tradeoff.Limit{{MaxStep: 1}}, c.tables)
		last, skipped := fruitlessSearch(Settings{BitsPerSecond: 1e6}, tradeoff.Outcome{Load: 0.9}, limits), 0
		for last.stillHolds(Settings{BitsPerSecond: c.budget}, tradeoff.Outcome{Load: c.load}) {
			skipped++
		}
		if skipped != c.want {
			t.Errorf("%s: %d searches were skipped, want %d", name, skipped, c.want)
		}
	}
}
