package tradeoff

import (
	"math"
	"slices"

	"github.com/larkfeed/freshet/internal/model/grid"
)

const (
	// finestStep, as a share of a table's root mean square, adds an error of under 1e-7.
	finestStep = 1.0 / 2048
	// shares is in how many moves a table goes from one step to the next.
	shares = 32
)

// Limit is what Best may do with a table.
type Limit struct {
	// MaxStep is the coarsest step allowed, a power of two. If it is zero, the table stays on Fixed.
	MaxStep float64
	Fixed   grid.Grid
}

// Best returns the grids of least cost, given a limit for each table.
//
// It starts with all tables exact, and always coarsens the one that adds least error for each byte
// that it saves. So all tables pay the same for a byte, and the best choice lies somewhere on that
// path. What a step saves depends on how long rows wait, so it goes twice: first as if none did.
func (m *Model) Best(limits []Limit) []grid.Grid {
	first := m.search(limits, 0)
	price, _, _ := m.total(first).fit(1)
	if price == 0 {
		return first
	}
	second := m.search(limits, price)
	if m.cost(m.total(second)) < m.cost(m.total(first)) {
		return second
	}
	return first
}

func (m *Model) search(limits []Limit, price int) []grid.Grid {
	grids := make([]grid.Grid, len(limits))
	// ahead is, for each table, the steps that it has yet to reach.
	ahead := make([][]float64, len(limits))
	for table, limit := range limits {
		if limit.MaxStep == 0 {
			grids[table] = limit.Fixed
		} else {
			ahead[table] = m.steps(table, limit.MaxStep)
		}
	}
	total := m.total(grids)
	best, least := slices.Clone(grids), m.cost(total)
	// Rounding only grows along the path, so the search can end once it alone costs more than the best.
	for total.rounding < least {
		table, found := m.cheapestToCoarsen(grids, ahead, price)
		if !found {
			break
		}
		from, to := grids[table].Step, ahead[table][0]
		ahead[table] = ahead[table][1:]
		moves := shares
		if from == 0 {
			moves = 1 // a grid cannot leave some of its rows exact
		}
		for left := moves - 1; left >= 0; left-- {
			grids[table] = grid.Grid{Step: to, FinerShare: float64(left) / shares}
			total.add(m.curve(table, from), -1/float64(moves))
			total.add(m.curve(table, to), 1/float64(moves))
			if cost := m.cost(total); cost < least {
				best, least = slices.Clone(grids), cost
			}
		}
	}
	return best
}

// steps lists the steps that a table may have, from the finest to maxStep.
func (m *Model) steps(table int, maxStep float64) []float64 {
	t := m.tables[table]
	if t.MeanSquare == 0 {
		return nil
	}
	finest := max(grid.PowerOfTwoAtMost(finestStep*math.Sqrt(t.MeanSquare)), grid.Finest(t.ID.Format()))
	var steps []float64
	for step := min(finest, maxStep); step <= maxStep; step *= 2 {
		steps = append(steps, step)
	}
	return steps
}

func (m *Model) cheapestToCoarsen(grids []grid.Grid, ahead [][]float64, price int) (cheapest int, found bool) {
	least := math.Inf(1)
	for table, steps := range ahead {
		if len(steps) == 0 {
			continue
		}
		from, to := m.curve(table, grids[table].Step), m.curve(table, steps[0])
		// A step that is finer than the format saves nothing, but may be on the way to one that does.
		last := m.curve(table, steps[len(steps)-1])
		if last.load[0] >= from.load[0] {
			continue
		}
		saved := max(from.load[price]-to.load[price], (from.load[0]-last.load[0])/1000)
		if errorPerByte := (to.rounding - from.rounding) / saved; errorPerByte < least {
			cheapest, least, found = table, errorPerByte, true
		}
	}
	return cheapest, found
}
