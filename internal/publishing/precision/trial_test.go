package precision

import (
	"flag"
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/publishing/tradeoff"
)

var runTrial = flag.Bool("trial", false, "compare controllers, for journal/steering-the-grid.md")

// The rivals move a level between these two. The finest stands for exact.
const finestLevel, coarsestLevel = -15, -7

func gridAt(level float64) []grid.Grid {
	if level <= finestLevel {
		return []grid.Grid{{}}
	}
	whole := math.Ceil(level)
	return []grid.Grid{{Step: math.Exp2(whole), FinerShare: whole - level}}
}

// followBacklog goes coarser while more than 0.8 seconds of bytes are offered or waiting, and finer otherwise.
func followBacklog(w *world) {
	level, usedBefore := float64(finestLevel), 0.0
	w.steer = func([]Table) []grid.Grid {
		var backlog float64
		for ticket := range w.lacked {
			t, r, _ := w.find(ticket)
			_, bytes := coding.Measure(t.Table.Table, r.served, r.published)
			backlog += float64(bytes) / (payload * w.budget / 8)
		}
		if w.sums.used < usedBefore {
			usedBefore = 0
		}
		used := (w.sums.used - usedBefore) / w.controller.PeriodLength().Seconds()
		usedBefore = w.sums.used
		level = min(max(level+0.1*min(used+backlog-0.8, 1), finestLevel), coarsestLevel)
		return gridAt(level)
	}
}

// balanceErrors is told the true error of waiting, and steers ten times that towards a quarter of rounding's.
func balanceErrors(w *world) {
	level := float64(finestLevel)
	w.steer = func([]Table) []grid.Grid {
		rounding := math.Exp2(2*level) / 12 / (initialRMS * initialRMS)
		miss := math.Log2(waitingWeight * max(w.total-w.rounding, 1e-12) / (rounding / 4))
		level = min(max(level+0.03*min(max(miss, -1), 5), finestLevel), coarsestLevel)
		return gridAt(level)
	}
}

// fixedLoad takes the finest grid that is predicted to fill at most 85% of the link.
func fixedLoad(w *world) {
	w.steer = func(tables []Table) []grid.Grid {
		recent := w.controller.history.recent()
		if len(recent) == 0 {
			return gridAt(finestLevel)
		}
		model := tradeoff.New(w.controller.link(Settings{BitsPerSecond: w.budget}, recent), w.controller.describe(recent, tables))
		present := []grid.Grid{tables[0].Grid}
		if math.Abs(model.Predict(present).Load-0.85) < 0.02 {
			return present
		}
		level := float64(finestLevel)
		for level < coarsestLevel && model.Predict(gridAt(level)).Load > 0.85 {
			level += 1.0 / 32
		}
		return gridAt(level)
	}
}

func TestTrial(t *testing.T) {
	if !*runTrial {
		t.Skip("run with -trial")
	}
	controllers := map[string]func(*world){"predict": func(*world) {}, "backlog": followBacklog, "errors": balanceErrors, "load": fixedLoad}
	for name, c := range map[string]struct {
		budgetScale float64
		readsCold   bool
		// before comes ahead of the warm-up, and after follows it.
		before, after func(*world)
	}{
		"whole": {budgetScale: 1}, "half": {budgetScale: 0.5}, "quarter": {budgetScale: 0.25}, "wide": {budgetScale: 4},
		"cold-reads": {budgetScale: 1, readsCold: true},
		"bursts":     {budgetScale: 1, before: func(w *world) { w.publishEvery = 45 * time.Second }},
		"drop":       {budgetScale: 1, after: func(w *world) { w.budget *= 0.8 }},
		"cut": {budgetScale: 1, after: func(w *world) {
			w.cut = true
			w.run(10 * time.Minute)
			w.cut = false
		}},
	} {
		for controller, install := range controllers {
			t.Run(name+"/"+controller, func(t *testing.T) {
				t.Parallel()
				l := usual()
				l.rows, l.readsCold = 130_000, c.readsCold
				w := newWorld(1, c.budgetScale, l)
				install(w)
				if c.before != nil {
					c.before(w)
				}
				w.run(30 * time.Minute)
				if c.after != nil {
					c.after(w)
				}
				f := w.run(30 * time.Minute)
				t.Logf("%s: mean %.2f s, worst %.0f s, total %.1f, weighted %.1f, link %.0f%%, %d moves, coarsest 2^%.1f",
					t.Name(), f.staleness, f.worst, 1e6*f.total, 1e6*f.weighted(), 100*f.used, f.moves, f.coarsest)
			})
		}
	}
}
