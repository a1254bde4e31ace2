package delta

import (
	"math"
	"math/bits"
)

// A grid is the multiples of a power of two, 2^grid of the format's units, as far
// as the format can hold them. A trainer that rounds its rows leaves them on one.
//
// Such values are those of a floating-point format with the same mantissa and larger
// subnormals: evenly spaced up to the size at which the format's own spacing takes
// over. So a row on a grid is rewritten as words of that smaller format, and then
// coded like any other row. No bit is spent on a value that cannot occur.
//
// The coder is not told of any grid. It finds each row's from its words.
type grid uint32

// exact is the grid on which every word lies, NaNs and negative zero too.
const exact grid = 0

// leastGain is how many low bits a grid must clear in a row to be worth naming.
// An unrounded row very seldom has that many clear by chance.
// It is part of the wire format, since both ends find the grid of a base.
const leastGain = 16

// gridOf returns the coarsest grid on which all words lie, or exact if that gains too little.
func (f *floats) gridOf(words []uint32) grid { return f.ifWorthNaming(words, f.coarsestGrid(words)) }

// seemsExact reports whether a row's first weights show no sign of a grid. If it errs, the row only takes more bits.
func (f *floats) seemsExact(words []uint32) bool {
	const byChance = 5 // the most bits that an unrounded sample often has clear
	sample := words[:min(len(words), gridSurvey)]
	g := f.coarsestGrid(sample)
	cleared, _ := f.spacings(sample, g)
	return g != f.maxGrid() && cleared <= byChance
}

// ifWorthNaming returns g if it clears leastGain bits in the words, and otherwise exact.
func (f *floats) ifWorthNaming(words []uint32, g grid) grid {
	if g == exact {
		return exact
	}
	const usuallyEnough = 16
	first := min(len(words), usuallyEnough)
	cleared, _ := f.spacings(words[:first], g)
	if cleared >= leastGain {
		return g
	}
	if more, _ := f.spacings(words[first:], g); cleared+more >= leastGain {
		return g
	}
	return exact
}

// coarsestGrid returns the coarsest grid on which all words lie. Zero lies on every grid,
// and negative zero only on the exact one.
func (f *floats) coarsestGrid(words []uint32) grid {
	r := f.gridRuler(exact)
	done, least := r.coarsestGridFast(words)
	for _, word := range words[done:] {
		magnitude, spacing := r.unpack(word)
		if magnitude != 0 {
			least = min(least, spacing+uint32(bits.TrailingZeros32(magnitude|1<<r.mantissaBits)))
		} else if word != 0 {
			return exact
		}
	}
	return min(grid(least), f.maxGrid())
}

// maxGrid is the grid of the largest power of two, and so also that of a row of zeros.
func (f *floats) maxGrid() grid { return grid(1<<f.exponentBits - 2 + f.mantissaBits) }

// spacings compares a grid with the format's own spacing at each word but zero. It sums the
// octaves by which the grid is coarser, which are low bits cleared, and those by which it is finer.
func (f *floats) spacings(words []uint32, g grid) (coarser, finer uint32) {
	r := f.gridRuler(g)
	done, coarser, finer := r.spacingsFast(words)
	for _, word := range words[done:] {
		if magnitude, spacing := r.unpack(word); magnitude != 0 {
			coarser += r.shift - min(r.shift, spacing)
			finer += spacing - min(r.shift, spacing)
		}
	}
	return coarser, finer
}

// gridRuler returns the ruler whose cells each begin at one value of the grid.
func (f *floats) gridRuler(g grid) ruler {
	return ruler{shift: uint32(g), mantissaBits: f.mantissaBits, signBit: f.exponentBits + f.mantissaBits}
}

// contract rewrites words in the smaller format of a grid. A word that is not on
// the grid, as a base may not be, goes to the nearest value that is.
//
// The smaller format has no negative zero: its negative words begin with the first value
// below zero. Otherwise a weight that crossed zero would seem to move one step further.
func (f *floats) contract(words []uint32, g grid) {
	r := f.gridRuler(g)
	for i := r.contractFast(words); i < len(words); i++ {
		magnitude, spacing := r.unpack(words[i])
		finer := min(spacing, r.shift)
		halves := (magnitude - finer<<r.mantissaBits) << 1 >> (r.shift - finer)
		nearest := (halves + 1) >> 1
		negative := min(words[i]>>r.signBit, nearest)
		words[i] = negative<<r.signBit | (nearest - negative)
	}
}

// expand is the inverse of contract. It makes some word of the format from any word.
func (f *floats) expand(words []uint32, g grid) {
	r := f.gridRuler(g)
	sign := uint32(1) << r.signBit
	for i := r.expandFast(words); i < len(words); i++ {
		negative := words[i] >> r.signBit & 1
		magnitude, _ := r.first(int32((words[i] + negative) & (sign - 1)))
		words[i] = negative<<r.signBit | magnitude&(sign-1)
	}
}

// octaves returns how much larger the grid's unit is than the format's, as a scale.
func (g grid) octaves() scale { return scale(g) * octave }

// perUnit returns the share of the grid's unit that the format's is.
func (g grid) perUnit() float64 { return math.Float64frombits(uint64(1023-g) << 52) }

// beforeRounding takes the sums of the sizes and squares of count steps on the grid, in the format's units.
// It returns them in the grid's units, and as they were before the trainer rounded, if the steps were Gaussian.
// Otherwise a row in which a few weights moved by one unit would seem to have heavy tails.
func (g grid) beforeRounding(sizes, squares float64, count int) (float64, float64) {
	sizes, squares = sizes*g.perUnit(), squares*g.perUnit()*g.perUnit()
	if sizes == 0 {
		return 0, 0
	}
	deviation := sizes / (float64(count) * meanSize)
	variance := deviation * deviation
	return sizes, squares * variance / (variance + roundingSquare(deviation))
}

// roundingSquare returns what rounding both ends of a Gaussian step to a grid adds to
// its mean square. Both that and the step's deviation are measured in the grid's units.
//
// A long step gains the variance of two roundings. A short one becomes either 0 or 1,
// so that its mean square is its mean size.
func roundingSquare(deviation float64) float64 {
	if deviation < meanSize/2 {
		return deviation * (meanSize - deviation)
	}
	return 1.0 / 6
}
