package plan

import (
	"math"
	"time"

	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/precision"
	"github.com/larkfeed/freshet/internal/publishing/tradeoff"
)

// roundedKeyBytes is what a row costs besides its weights. Rounded rows cross in
// small blocks, since they do not wait for each other, so this includes much of a header.
const roundedKeyBytes = 4.5

// Steering is what the configuration says about `precision: auto`.
type Steering struct {
	// MaxStep is the coarsest step allowed. Zero stands for the default.
	MaxStep       float64
	WaitingWeight float64
}

// Auto returns the grid on which auto would settle, by the search that the origin itself makes.
// It also reports whether that is the coarsest allowed while rows still wait. The model must have a drift and an RMS.
func (m Model) Auto(budget float64, target time.Duration, steering Steering) (best grid.Grid, heldAtLimit bool) {
	limit := steering.MaxStep
	if limit == 0 {
		limit = precision.DefaultLimit(m.table(), m.RMS)
	}
	model := m.tradeoff(budget, target, steering.WaitingWeight)
	grids := model.Best([]tradeoff.Limit{{MaxStep: limit}})
	return grids[0], grids[0] == grid.Grid{Step: limit} && model.Predict(grids).Load > 1
}

// Errors returns the two parts of the lab's total_error, once every row has been written on the model's grid.
// The format's own rounding is left out. The model must have a drift and an RMS.
func (m Model) Errors(budget float64, target time.Duration) (rounding, waiting float64) {
	outcome := m.tradeoff(budget, target, 1).Predict([]grid.Grid{m.Grid})
	return outcome.Rounding, outcome.Waiting
}

func (m Model) table() row.Table { return row.NewTable("plan", m.Format, m.Dimension) }

// tradeoff describes the model as the origin would measure it.
func (m Model) tradeoff(budget float64, target time.Duration, waitingWeight float64) *tradeoff.Model {
	rows := m.bands()
	var allReads float64
	for _, b := range rows {
		allReads += m.rows() * b.share * b.rate
	}
	table := tradeoff.Table{ID: m.table(), Weight: 1, MeanSquare: m.RMS * m.RMS, KeyBytes: roundedKeyBytes}
	for _, b := range rows {
		table.Writes = append(table.Writes, tradeoff.Class{
			PerSecond: m.rows() * b.share * b.publishes(), RowWrites: b.publishes(), RowReads: b.rate / allReads,
			Change: m.change(1 / b.publishes()), RowRMS: m.RMS,
		})
	}
	link := tradeoff.Link{BytesPerSecond: payload * budget / 8, Target: target, WaitingWeight: waitingWeight}
	return tradeoff.New(link, []tradeoff.Table{table})
}

// publishes returns how often a row is published, if the trainer publishes once a second.
func (b band) publishes() float64 { return -math.Expm1(-b.rate) }

// change returns the mean square by which a weight moves in some seconds.
func (m Model) change(seconds float64) float64 {
	return m.Drift * m.Drift * m.RMS * m.RMS * seconds / 3600
}

// roundedBits returns what a row costs on the model's grid, by the seconds since it was last sent.
func (m Model) roundedBits() func(seconds float64) float64 {
	coarser := tradeoff.NewLattice(m.table(), m.RMS, m.Grid.Step)
	finer := tradeoff.NewLattice(m.table(), m.RMS, m.Grid.Step/2)
	return func(seconds float64) float64 {
		bitsOn := func(lattice tradeoff.Lattice) float64 {
			bytes, changed := lattice.Bytes(m.change(seconds))
			return min(8*(bytes+changed*roundedKeyBytes), m.rawBits())
		}
		return (1-m.Grid.FinerShare)*bitsOn(coarser) + m.Grid.FinerShare*bitsOn(finer)
	}
}
