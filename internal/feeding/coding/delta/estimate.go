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

// gridSurvey is how many weights are enough to show a row's grid.
const gridSurvey = 32

// estimateOnGrid returns about how many bits a rounded row takes, or false if the row is exact.
func (f *floats) estimateOnGrid(base, value []byte, steps weight.Steps) (bits float64, onGrid bool) {
	var buffer [gridSurvey]uint32
	dimension := weight.Count(f.format, len(value))
	words := buffer[:min(dimension, gridSurvey)]
	f.widen(words, value)
	g := f.coarsestGrid(words)
	cleared, finer := f.spacings(words, g)
	if int(cleared) < min(leastGain, len(words)/2+1) {
		return 0, false
	}
	all := motion{share: 1, size: float64(steps.Sizes) / float64(dimension), square: float64(steps.Squares) / float64(dimension)}
	if base != nil {
		surveyed := min(len(value), longSurvey)
		f.widen(words, base)
		if f.coarsestGrid(words) < g {
			all = f.motionFromFinerBase(g, base[:surveyed], value[:surveyed])
		} else {
			all.share, _ = f.survey(base[:surveyed], value[:surveyed])
		}
	}
	// Large weights may have fewer values near them than the grid has.
	unit := math.Exp2(float64(finer)/float64(len(words))) / (f.perUnit * g.perUnit())
	return float64(dimension)*all.bits(unit) + 1, true
}

// motion describes the steps of a row's weights: the share that are not zero, and the mean size and square of all.
type motion struct{ share, size, square float64 }

// motionFromFinerBase leaves out the part of each step that only rounds the base, which costs nothing.
func (f *floats) motionFromFinerBase(g grid, base, value []byte) motion {
	var buffer [longSurvey / 2]uint32
	var packed [longSurvey]byte
	words, rounded := buffer[:weight.Count(f.format, len(base))], packed[:len(base)]
	f.widen(words, base)
	f.contract(words, g)
	f.expand(words, g)
	f.narrow(rounded, words)
	steps := weight.Compare(f.format, rounded, value)
	share, _ := f.survey(rounded, value)
	return motion{share, float64(steps.Sizes) / float64(len(words)), float64(steps.Squares) / float64(len(words))}
}

// bits returns about the entropy of one step, among values that are a unit apart. It is the less of two
// upper bounds. One suits long Gaussian steps. The other suits short or heavy-tailed ones: it says
// whether a weight moved, which way, and how far by a geometric distribution.
func (m motion) bits(unit float64) float64 {
	const twoPiE = 17.08
	size, square := m.size/unit, m.square/unit/unit
	gaussian := log2(twoPiE*(square+1.0/12)) / 2
	share := min(m.share, size)
	if share == 0 {
		share = min(size, 1) // all that moved lie past the survey
	}
	if share == 0 {
		return 0
	}
	return min(gaussian, binaryEntropy(share)+share+size*binaryEntropy(share/size))
}

func binaryEntropy(p float64) float64 { return -p*log2(p) - (1-p)*log2(1-p) }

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
