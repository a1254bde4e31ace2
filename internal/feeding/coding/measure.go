package coding

import (
	"github.com/larkfeed/freshet/internal/feeding/coding/delta"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
)

// About what a key and a version take together.
const (
	briefBytes = 4
	fullBytes  = 10
)

// Measure returns the squared distance from base to value, and about how many
// bytes the change takes in a block. A nil base or value counts as zeros. A row
// without a base counts as compressed if it lies on a grid, and otherwise as raw.
func Measure(t row.Table, base, value []byte) (distance float32, bytes int) {
	steps := weight.Compare(t.Format(), base, value)
	switch {
	case base == nil && value == nil:
		return 0, fullBytes
	case base == nil:
		return steps.Squares, fullBytes + delta.Estimate(t, nil, value, steps)
	case value == nil:
		return steps.Squares, briefBytes
	default:
		return steps.Squares, briefBytes + delta.Estimate(t, base, value, steps)
	}
}
