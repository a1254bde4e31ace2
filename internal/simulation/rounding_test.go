package simulation

import (
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/grid"
)

// maybeChangeGrid mostly moves the step by one power of two, as `auto` does, and sometimes anywhere, as an operator may.
func (w *world) maybeChangeGrid() {
	if !w.chance(0.02) {
		return
	}
	next := w.grid.Step * pick(w.random, 0.5, 1, 2)
	if w.grid.Exact() || w.chance(0.3) {
		next = pick(w.random, 0, math.Ldexp(1, -w.random.IntN(16)))
	}
	w.grid = grid.Grid{Step: next, FinerShare: pick(w.random, 0, w.random.Float64())}
	w.logf("the grid is %+v", w.grid)
}

// A row and its base may then be on any two grids, or on none.
func TestFaultsWhileRowsAreRoundedToChangingGrids(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed)
		w.grid = grid.Grid{Step: 0x1p-8}
		w.run(4*time.Second, w.train, w.maybeChangeGrid)
		w.run(4*bound, w.train, w.maybeChangeGrid, w.maybeFault)
		w.heal()
		w.run(target, w.train)
		w.converge()
	})
}
