package precision

import (
	"math"

	"github.com/larkfeed/freshet/internal/model/grid"
	"github.com/larkfeed/freshet/internal/model/weight"
)

// ErrorSums adds up what rounding has done to a sample of a table's rows.
//
// The origin never sees the true weights. But a row's bytes show the grid that it was last
// published on, and rounding to a step adds a mean square of a twelfth of the step squared.
type ErrorSums struct {
	// Count is how many rows or lookups the sample stands for. Added and Squares are sums over
	// those: of the mean square that rounding added to the weights, and of the weights' own.
	Count, Added, Squares float64
}

// Add takes in a row of the record's table, count times.
func (e *ErrorSums) Add(record Record, value []byte, count float64) {
	format := record.Table.Format()
	value = value[:min(len(value), surveyBytes)]
	e.Count += count
	e.Squares += count * meanSquare(format, nil, value)
	e.Added += count * squaredStep(grid.StepOf(format, value), record.Coarsest, weight.Count(format, len(value))) / 12
}

// squaredStep estimates the square of the step that a row was rounded to, from the step that its weights lie on.
//
// No row counts as coarser than its table has ever been, since a trainer may publish whole numbers.
// Below that, a short row often lies on a coarser grid by chance: of four weights, all are even multiples
// of the step once in sixteen times. The estimate takes off what that adds on average, so a single one can be negative.
func squaredStep(seen, coarsest float64, weights int) float64 {
	if seen >= coarsest {
		return coarsest * coarsest
	}
	allEven := math.Ldexp(1, -weights)
	return seen * seen * (1 - 4*allEven) / (1 - allEven)
}

// Merge adds another sample of the same table.
func (e *ErrorSums) Merge(other ErrorSums) {
	e.Count += other.Count
	e.Added += other.Added
	e.Squares += other.Squares
}

// Over returns the mean square that rounding added to these rows, over the mean square of the
// table's weights, which is taken from a sample of its stored rows. It reports false if either sample is empty.
func (e ErrorSums) Over(stored ErrorSums) (share float64, known bool) {
	if e.Count == 0 || stored.Count == 0 {
		return 0, false
	}
	if stored.Squares == 0 {
		return 0, true
	}
	return max(e.Added, 0) / e.Count / (stored.Squares / stored.Count), true
}
