package delta

import (
	"encoding/binary"
	"math"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
)

// Estimate returns about how many bytes Push takes for value, in a small part
// of the time. It is never more than the value's length, which it is for an exact row with a nil base.
//
// It takes the weights that moved to have moved by Gaussian steps. The entropy
// of those is the logarithm of their mean size over the spacing of the values
// near them, plus a constant.
func Estimate(t row.Table, base, value []byte, steps weight.Steps) int {
	const (
		gaussianBits = 2.37 // log2(π√e)
		trailerBits  = 44
	)
	if steps.Sizes == 0 && base != nil {
		return 0
	}
	sizes, dimension := float64(steps.Sizes), float64(t.Dimension())
	var bits float64
	if f, ok := lattices[t.Format()].(*floats); ok {
		if rounded, onGrid := f.estimateOnGrid(base, value, steps); onGrid {
			return wholeBytes(rounded, len(value))
		}
		if base == nil {
			return len(value)
		}
		surveyed := min(len(value), longSurvey)
		if seemsGaussian(sizes, float64(steps.Squares), t.Dimension()) {
			surveyed = min(surveyed, shortSurvey)
		}
		share, spacing := f.survey(base[:surveyed], value[:surveyed])
		moved := max(share*dimension, 1)
		bits = moved * (max(log2(sizes/moved)-spacing+gaussianBits, 1) + log2(dimension/moved))
	} else if base == nil {
		return len(value)
	} else {
		_, codes := weight.SplitInt8(value)
		// Steps much smaller than a code are mostly rounded away.
		size := 5.2 * sizes / dimension / float64(codes.Scale)
		bits = trailerBits + dimension*log2(1+size*size)/2
	}
	return wholeBytes(bits, len(value))
}

func wholeBytes(bits float64, most int) int {
	if !(bits > 0 && bits < float64(8*most)) {
		return most
	}
	return int(bits/8) + 1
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
	var differing, exponents uint64
	size := len(value) &^ 7
	if size == 0 {
		return 1, math.Inf(-1) // too short to gain much
	}
	for i := 0; i < size; i += 8 {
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
