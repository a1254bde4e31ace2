package grid

import (
	"math"
	"math/bits"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
)

// chunk is how many weights are rounded at a time, on the stack.
const chunk = 256

// Pack rounds the true weights of one row to the grid, and appends them to dst
// in the given format. With an exact grid, or int8, it is weight.Pack.
// A weight that the format cannot hold makes a row that weight.Check refuses.
func (g Grid) Pack(dst []byte, format row.Format, id uint64, weights []float32) []byte {
	step := g.RowStep(format, id, weights)
	if step == 0 {
		return weight.Pack(dst, format, weights)
	}
	var buffer [chunk]float32
	for len(weights) > 0 {
		rounded := buffer[:min(chunk, len(weights))]
		roundToMultiples(rounded, weights[:len(rounded)], step, largest(format))
		dst = weight.Pack(dst, format, rounded)
		weights = weights[len(rounded):]
	}
	return dst
}

// Repack is Pack for a row that is already in its format. It does not change value.
func (g Grid) Repack(dst []byte, format row.Format, id uint64, value []byte) []byte {
	if g.Exact() || format == row.Int8 {
		return append(dst, value...)
	}
	var buffer [chunk]float32
	return g.Pack(dst, format, id, weight.Unpack(buffer[:0], format, value))
}

// RowStep returns the step to which Pack rounds a row, or zero if it does not round it.
//
// A model that normalises its rows magnifies the rounding of a small one, so the step is
// at most half of the row's root mean square. It is at least the format's smallest
// value, so that the format cannot turn a multiple of it into a negative zero.
func (g Grid) RowStep(format row.Format, id uint64, weights []float32) float64 {
	if g.Exact() || format == row.Int8 {
		return 0
	}
	step := g.StepFor(id)
	if !isFarAbove(weights, step) {
		step = min(step, halfRMS(weights))
	}
	return max(step, Finest(format))
}

// isFarAbove reports whether halfRMS is surely at least step. It is only a short cut, which
// for most rows ends after a few weights. Its margin covers what halfRMS truncates.
func isFarAbove(weights []float32, step float64) bool {
	const margin = 2
	enough := margin * float64(len(weights)) * (2 * step) * (2 * step)
	squares := 0.0
	for _, w := range weights {
		squares += float64(w) * float64(w)
		if squares > enough {
			return true
		}
	}
	return false
}

// halfRMS returns the largest power of two that is at most half of the weights' root mean
// square. It is infinite, and so limits nothing, if all are zero or one is not finite.
//
// Each weight is first truncated to a whole number of units, of which the largest
// weight has 16 bits' worth. Their squares add up exactly, in whatever order.
func halfRMS(weights []float32) float64 {
	const signBit, infinity = 1 << 31, 0x7f800000
	var peak uint32
	for _, w := range weights {
		peak = max(peak, math.Float32bits(w)&^signBit)
	}
	if peak == 0 || peak >= infinity {
		return math.Inf(1)
	}
	unit := PowerOfTwoAtMost(float64(math.Float32frombits(peak))) / (1 << 15)
	perUnit := 1 / unit
	var squares uint64
	for _, w := range weights {
		units := int64(float64(w) * perUnit)
		squares += uint64(units * units)
	}
	log2MeanSquare := bits.Len64(squares/uint64(len(weights))) - 1
	return math.Ldexp(unit, log2MeanSquare/2-1)
}

// roundToMultiples rounds to the nearest multiple of step, ties to even, and never to negative
// zero. Weights beyond the last multiple at or below ceiling stay as they are, so none overflows.
func roundToMultiples(rounded, weights []float32, step, ceiling float64) {
	// Near shift, float64 values lie one step apart, so adding it does the rounding.
	// A float32 too large for that to work is a multiple of the step already.
	shift := 0x1.8p52 * step
	limit := min(0x1p51*step, math.Floor(ceiling/step)*step)
	rounded = rounded[:len(weights)]
	for i := roundVector(rounded, weights, shift, limit); i < len(weights); i++ {
		w := weights[i]
		if wide := float64(w); wide <= limit && wide >= -limit {
			w = float32(wide + shift - shift)
		}
		rounded[i] = w
	}
}

// StepOf returns the largest power of two of which every weight of a packed row is a multiple.
// That is at least the step that the row was rounded to. For a row that was never rounded
// it is about the format's own spacing. It is zero for a row of zeros, and for int8.
func StepOf(format row.Format, value []byte) float64 {
	if format == row.Int8 {
		return 0
	}
	const fractionBits, exponentMask, bias = 23, 0xff, 127
	var buffer [chunk]float32
	weights := weight.Unpack(buffer[:0], format, value)
	done, lowest := lowestBitVector(weights)
	for _, w := range weights[done:] {
		if w == 0 {
			continue
		}
		pattern := math.Float32bits(w)
		exponent := max(int(pattern>>fractionBits&exponentMask), 1) // subnormals are spaced like the least normals
		lowest = min(lowest, exponent+bits.TrailingZeros32(pattern|1<<fractionBits))
	}
	if lowest == math.MaxInt32 {
		return 0
	}
	return math.Ldexp(1, lowest-bias-fractionBits)
}
