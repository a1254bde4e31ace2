package snapshot

import (
	"context"
	"math"
	"slices"
	"strings"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/tool/safetensors"
)

// load_dense refuses a module that its table's format or grid has rounded too coarsely, so an import must not replace a
// good tower with one. Python's freshet/torch/rounding.py has the same limits, and the reasons for them. It also
// wants other buffers than a running mean and variance to be exact, but a file does not say which tensors those are.
const (
	weightTolerance    = 0.1
	statisticTolerance = 0.05
	fewestRows         = 8
	// normEpsilon is what PyTorch adds to a running variance by default.
	normEpsilon = 1e-5
)

// checkRounding refuses a module if rounding may change what it computes.
func (m Import) checkRounding(ctx context.Context, b *block) error {
	value, grid, err := m.asPublished(ctx, b)
	if err != nil {
		return err
	}
	row := client.Decode(nil, b.table.Format, value)
	// No limit on the weights bounds the error of a score: an input in the thousands multiplies it by as much.
	saved, err := b.moduleWeights()
	if err != nil {
		return err
	}
	if !m.RoundTowers && !slices.Equal(row, saved) {
		return b.errorf("would be rounded in table %s, which can move scores far: give the table format fp32 and no precision. "+
			"Or add --round-towers, if all the module's inputs are normalised", b.table.Name)
	}
	sharedError := min(grid.Step, rootMeanSquare(row, 1)/2) / 2
	if b.table.Format == client.Int8 {
		sharedError = float64(slices.Max(row)-slices.Min(row)) / 255 / 2
	}
	rounded := map[string][]float32{}
	for _, t := range b.module {
		rounded[t.names[0]] = row[:safetensors.Volume(t.Shape)]
		row = row[safetensors.Volume(t.Shape):]
	}
	for _, t := range b.module {
		if isHarmed(t, rounded, b.table.Format, sharedError) {
			return t.errorf("would be rounded too coarsely in table %s, which is %s, so a ranker would not score as the trainer does: "+
				"import the module into a table with format fp32 and precision exact", b.table.Name, b.table.Format)
		}
	}
	return nil
}

func isHarmed(t moduleTensor, rounded map[string][]float32, format client.Format, sharedError float64) bool {
	name, leaf := t.names[0], lastPart(t.names[0])
	weights, variances := rounded[name], rounded[strings.TrimSuffix(name, leaf)+"running_var"]
	isStatistic := leaf == "running_mean" || leaf == "running_var"
	if !isStatistic || len(variances) != len(weights) {
		return !strings.Contains(leaf, "bias") && sharedError > weightTolerance*smallestSize(weights, t.Shape)
	}
	for i, w := range weights {
		unit := max(float64(variances[i]), 0) + normEpsilon
		if leaf == "running_mean" {
			unit = math.Sqrt(unit)
		}
		if sharedError+ownError(formatOf(t.Type), format, w) > statisticTolerance*unit {
			return true
		}
	}
	return false
}

// ownError returns how far a weight may have moved in going from one format to another of 16 bits.
func ownError(from, to client.Format, w float32) float64 {
	switch to {
	case from:
		return 0
	case client.FP16:
		return max(math.Abs(float64(w)), 0x1p-14) * 0x1p-11
	case client.BF16:
		return math.Abs(float64(w)) * 0x1p-8
	default:
		return 0
	}
}

// smallestSize returns the least root mean square of a matrix's columns, or that of any other tensor as a whole.
func smallestSize(weights []float32, shape []int64) float64 {
	columns := 1
	if len(shape) == 2 && shape[0] >= fewestRows {
		columns = int(shape[1])
	}
	smallest := math.Inf(1)
	for column := range min(columns, len(weights)) {
		smallest = min(smallest, rootMeanSquare(weights[column:], columns))
	}
	return smallest
}

// rootMeanSquare is that of the weights at 0, stride, twice stride and so on.
func rootMeanSquare(weights []float32, stride int) float64 {
	var sum, count float64
	for i := 0; i < len(weights); i += stride {
		sum += float64(weights[i]) * float64(weights[i])
		count++
	}
	return math.Sqrt(sum / count)
}
