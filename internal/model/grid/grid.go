// Package grid rounds a row's weights to multiples of a power of two, before
// the row is published. The bits below that step are mostly noise, and a link
// that need not carry them carries several times as many rows.
//
// Clients in every language must get the same bits, so nothing here depends on
// the order of a floating-point sum. docs/api.md states the rule for them.
package grid

import (
	"math"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Grid says how coarsely the rows of a table are rounded. The zero Grid is exact.
type Grid struct {
	// Step is a power of two, or zero for no rounding. No row gets a coarser
	// step, so rounding never moves a weight by more than half of it.
	Step float64
	// FinerShare, from 0 up to but not including 1, is the share of the rows that
	// get half of Step. Through it a table's byte rate can change by small amounts.
	FinerShare float64
}

// Exact reports whether g leaves weights as they are.
func (g Grid) Exact() bool { return g.Step == 0 }

// Valid reports whether g, read from a network or a caller, is a grid.
func (g Grid) Valid() bool {
	stepIsValid := g.Step == 0 || g.Step > 0 && g.Step == PowerOfTwoAtMost(g.Step)
	return stepIsValid && g.FinerShare >= 0 && g.FinerShare < 1
}

// StepFor returns the step of the row with the given id, before the row's own
// size is taken into account. A row in the finer share stays in it as the share grows.
func (g Grid) StepFor(id uint64) float64 {
	const goldenRatio = 0x9e3779b97f4a7c15
	if position := float64(id*goldenRatio>>32) / (1 << 32); position < g.FinerShare {
		return g.Step / 2
	}
	return g.Step
}

// PowerOfTwoAtMost takes a positive, finite number down to a power of two.
func PowerOfTwoAtMost(x float64) float64 {
	_, exponent := math.Frexp(x)
	return math.Ldexp(0.5, exponent)
}

// Finest returns the smallest positive value of a floating-point format, which is the finest step that it can have.
func Finest(format row.Format) float64 {
	switch format {
	case row.FP16:
		return 0x1p-24
	case row.BF16:
		return 0x1p-133
	default:
		return 0x1p-149
	}
}

// Coarsest returns the largest power of two that a floating-point format holds.
func Coarsest(format row.Format) float64 { return PowerOfTwoAtMost(largest(format)) }

func largest(format row.Format) float64 {
	switch format {
	case row.FP16:
		return 65504
	case row.BF16:
		return 0x1.fep127
	default:
		return math.MaxFloat32
	}
}
