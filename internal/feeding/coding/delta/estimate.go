package delta

import (
	"encoding/binary"
	"math"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
)

// Estimate returns about how many bytes Push takes for value, in a small part of the time.
// It is never more than the value's length, and is that for an exact row with a nil base.
func Estimate(t row.Table, base, value []byte, steps weight.Steps) int {
	if steps.Sizes == 0 && base != nil {
		return 0
	}
	bits := estimateBits(t, base, value, steps)
	if !(bits > 0 && bits < float64(8*len(value))) {
		return len(value)
	}
	return int(bits/8) + 1
}

// estimateBits takes the weights of an exact row that moved to have moved by Gaussian steps. The entropy
// of those is the logarithm of their mean size over the spacing of the values near them, plus a constant.
func estimateBits(t row.Table, base, value []byte, steps weight.Steps) float64 {
	const (
		gaussianBits = 2.37 // log2(π√e)
		trailerBits  = 44
	)
	f, isFloat := lattices[t.Format()].(*floats)
	if isFloat {
		if bits, onGrid := f.estimateOnGrid(base, value, steps); onGrid {
			return bits
		}
	}
	if base == nil {
		return float64(8 * len(value))
	}
	sizes, dimension := float64(steps.Sizes), float64(t.Dimension())
	if !isFloat {
		_, codes := weight.SplitInt8(value)
		// Steps much smaller than a code are mostly rounded away.
		size := 5.2 * sizes / dimension / float64(codes.Scale)
		return trailerBits + dimension*log2(1+size*size)/2
	}
	surveyed := min(len(value), longSurvey)
	if seemsGaussian(sizes, float64(steps.Squares), t.Dimension()) {
		surveyed = min(surveyed, shortSurvey)
	}
	share, spacing := f.survey(base[:surveyed], value[:surveyed])
	moved := max(share*dimension, 1)
	return moved * (max(log2(sizes/moved)-spacing+gaussianBits, 1) + log2(dimension/moved))
}

// How many bytes of a row stand for all of it. A short survey is enough if
// nearly all weights moved. A long one still keeps its sums within their lanes.
const shortSurvey, longSurvey = 64, 256

// survey returns the share of weights that differ, and the mean logarithm of
// the spacing of values. It works on eight bytes at a time.
func (f *floats) survey(base, value []byte) (share, spacing float64) {
	laneBits := (1 + f.exponentBits + f.mantissaBits) & 63
	ones := uint64(1) | 1<<32 | 1<<laneBits | 1<<(32+laneBits)
	signs := ones << (laneBits - 1)
	fields := ones * (1<<f.exponentBits - 1)
	size := len(value) &^ 7
	if size == 0 {
		return 1, math.Inf(-1) // too short to gain much
	}
	done, differing, exponents := f.surveyFast(base[:size], value[:size], uint32(ones))
	for i := done; i < size; i += 8 {
		word := binary.LittleEndian.Uint64(value[i : i+8 : i+8])
		changes := word ^ binary.LittleEndian.Uint64(base[i:i+8:i+8])
		differing += (changes&^signs + ^signs | changes) & signs >> ((laneBits - 1) & 63)
		exponents += word >> (f.mantissaBits & 63) & fields
	}
	perLane := float64(laneBits) / float64(8*size)
	mean := func(lanes uint64) float64 { return float64(lanes*ones>>(64-laneBits)) * perLane }
	return mean(differing), mean(exponents) - float64(f.bias()+int(f.mantissaBits))
}

// log2 is within 0.01 of the logarithm of a positive x, and finite for any x.
// A float's exponent and mantissa, read as one number, are nearly that already.
func log2(x float64) float64 {
	bits := math.Float64bits(x)
	mantissa := float64(int64(bits%(1<<52))) / (1 << 52)
	return float64(int(bits>>52)-1023) + mantissa + 0.346*mantissa*(1-mantissa)
}
