package delta

import (
	"math"

	"github.com/larkfeed/freshet/internal/model/weight"
)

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
	var midpoints float64
	if base != nil {
		surveyed := min(len(value), longSurvey)
		f.widen(words, base)
		if f.coarsestGrid(words) < g {
			all, midpoints = f.motionFromFinerBase(g, base[:surveyed], value[:surveyed])
		} else {
			all.share, _ = f.survey(base[:surveyed], value[:surveyed])
		}
	}
	// Large weights may have fewer values near them than the grid has.
	unit := 1 / (f.perUnit * g.perUnit())
	if finer > 0 {
		unit *= math.Exp2(float64(finer) / float64(len(words)))
	}
	each := all.bits(unit)
	return float64(dimension)*(each+midpoints*max(1-each, 0)) + 1, true
}

// motion describes the steps of a row's weights: the share that are not zero, and the mean size and square of all.
type motion struct{ share, size, square float64 }

// motionFromFinerBase leaves out the part of each step that only rounds the base, which costs nothing.
// It also leaves out the midpoints, which cost at least a bit each, and returns their share.
func (f *floats) motionFromFinerBase(g grid, base, value []byte) (others motion, midpoints float64) {
	var baseBuffer, valueBuffer [longSurvey / 2]uint32
	count := weight.Count(f.format, len(base))
	bases, values := baseBuffer[:count], valueBuffer[:count]
	f.widen(bases, base)
	f.widen(values, value)
	r, remaining := f.gridRuler(g), count
	for i := range bases {
		if r.isMidpoint(bases[i]) {
			bases[i] = values[i]
			remaining--
		}
	}
	f.contract(bases, g)
	f.expand(bases, g)

	var packed [longSurvey]byte
	rounded := packed[:len(base)]
	f.narrow(rounded, bases)
	steps := weight.Compare(f.format, rounded, value)
	share, _ := f.survey(rounded, value)
	each := 1 / float64(max(remaining, 1))
	others = motion{share: min(share*float64(count)*each, 1), size: float64(steps.Sizes) * each, square: float64(steps.Squares) * each}
	return others, float64(count-remaining) / float64(count)
}

// bits returns about the entropy of one step, among values that are a unit apart. It is the lesser of two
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
