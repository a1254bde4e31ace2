package tally

import (
	"math"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
)

func TestRecentPicksRowsAsOftenAsTheyAreReadAndForgets(t *testing.T) {
	const table = row.Table(1)
	var recent Recent
	// The hot row takes three quarters of the lookups, and a thousand others share the rest.
	report := func(hot row.Key) {
		tally := New(1)
		tally.Add(table, hot, 3000)
		for cold := range row.Key(1000) {
			tally.Add(table, 100+cold, 1)
		}
		recent.Add(tally.Report(func(row.Table) int { return 64 })[0])
	}
	shareOf := func(key row.Key) float64 {
		var own, all float64
		for _, pick := range recent.Picks(table) {
			all += pick.Lookups
			if first, _ := pick.Keys.Keys(); first == key {
				own += pick.Lookups
			}
		}
		return own / all
	}
	report(1)
	if got := shareOf(1); math.Abs(got-0.75) > 0.04 {
		t.Errorf("the hot row has %.2f of the sample", got)
	}
	for range 10 {
		report(2)
	}
	if picks := len(recent.Picks(table)); shareOf(1) != 0 || picks != RecentPicks {
		t.Errorf("a row that is no longer read has %.2f of %d picks", shareOf(1), picks)
	}
}
