//go:build linux

package main

import (
	"fmt"
	"slices"
	"testing"
)

func TestEveryCheckerHasAPlant(t *testing.T) {
	for checker := range promises {
		if !slices.ContainsFunc(plants, func(p plant) bool { return p.checker == checker }) {
			t.Errorf("nothing shows that the checker %s can fail: add a false entry for it to plants", checker)
		}
	}
}

// The budget is 75,000 bytes a second. The rates of the full links are those of real runs.
func TestALowerBudgetIsCaughtBesideOriginNodesThatStandBy(t *testing.T) {
	lower := plants[slices.IndexFunc(plants, func(p plant) bool { return p.what == "budgets 3% lower" })]
	for name, test := range map[string]struct {
		rates  []int64
		caught bool
	}{
		"three that feed":         {[]int64{24_400, 24_400, 24_400}, true},
		"and two that stand by":   {[]int64{21_770, 21_770, 21_770, 1650, 1650}, true},
		"three, counted 1% short": {[]int64{24_150, 24_150, 24_150}, false},
		"five, counted 1% short":  {[]int64{21_550, 21_550, 21_550, 1630, 1630}, false},
	} {
		r := &Record{Budgets: []Budget{{Span{0, never}, sites[0], sites[1], 600_000}}}
		before, after := make([]int64, len(test.rates)), make([]int64, len(test.rates))
		for i, rate := range test.rates {
			r.Senders = append(r.Senders, Sender{fmt.Sprint("origin-", i), sites[0], sites[1]})
			after[i] = 10 * rate
		}
		r.Samples = []Sample{{Span{}, before}, {Span{10 * second, 10 * second}, after}}
		if check(r).counts["budget"] > 0 {
			t.Errorf("%s: the true budget is broken", name)
		}
		lower.falsify(r, nil)
		if caught := check(r).counts["budget"] > 0; caught != test.caught {
			t.Errorf("%s: caught is %v", name, caught)
		}
	}
}
