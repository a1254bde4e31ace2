package delta

import (
	"math"
	"math/bits"
	"slices"
)

// choice is one way to push a row.
type choice struct {
	model
	sparse bool
}

// choose returns a row's shortest form, given the sums of its steps' sizes and squares in the format's units.
// It pushes nothing: most rows are plainly Gaussian, and the others are priced from a table.
func (e *Encoder) choose(sizes, squares float64) choice {
	count := len(e.all.bases)
	if e.grid != exact {
		sizes, squares = e.grid.beforeRounding(sizes, squares, count)
	}
	if seemsGaussian(sizes, squares, count) {
		return choice{model: e.fit(sizes, count)}
	}
	dense := e.cheapest(&e.all, e.fit(sizes, count).scale)
	still := e.findStill()
	for tries := 0; dense.candidate == len(candidates)-1 && still < count/2 && tries < 3; tries++ {
		dense = e.cheapest(&e.all, dense.scale+octave) // the narrowest won, so a narrower one might
	}
	// Steps too small for the format are rounded away, which the dense form expects.
	// A list can only pay if more weights stood still than that, and by more than chance.
	if still < count*3/4 && !manyMoreStill(dense.bitsOfStill(&e.all, &e.parts, e.lattice.mask()), still, count) {
		return choice{model: dense.model}
	}
	denseBits := dense.bits + e.parts.offsetBits()
	e.gatherMoved()
	plain := e.fit(sizes, len(e.places))
	sparse := e.cheapest(&e.some, plain.scale)
	if sparse.bits+e.parts.offsetBits()+e.places.bits(count)+namingBits >= denseBits {
		return choice{model: dense.model}
	}
	if seemsGaussian(sizes, squares, len(e.places)) {
		return choice{plain, true} // a few steps fit many models, and naming one costs more than it saves
	}
	return choice{sparse.model, true}
}

// manyMoreStill takes what a model spends on the weights that stood still. It reports whether knowing their real share
// would save more than the nine bits that announce a list. The saving is about excess² / (2.9 × variance).
func manyMoreStill(bits float64, still, count int) bool {
	const worthwhile = 9 * 2.9
	excess := bits - float64(still)*log2(float64(count)/float64(max(still, 1)))
	variance := float64(still*(count-still)) / float64(count)
	return excess > 0 && excess*excess > worthwhile*variance
}

// seemsGaussian compares the steps' mean size with their root mean square. For a
// Gaussian the ratio is 0.798, give or take 0.21/√count; heavy tails lower it.
func seemsGaussian(sizes, squares float64, count int) bool {
	root := math.Sqrt(float64(count))
	return sizes/math.Sqrt(squares)/root >= meanSize-2.5*0.21/root
}

// meanSize is that of a Gaussian step at a scale of one.
const meanSize = 0.798

// fit returns the Gaussian model whose steps have the given mean size.
// Unlike the mean square, the mean size is not inflated by rounding.
func (e *Encoder) fit(sizes float64, count int) model {
	fitted := log2(sizes/(float64(max(count, 1))*meanSize))*float64(octave) + float64(unitScale) + 0.5
	return model{gaussian, scale(min(max(fitted, 0), float64(e.lattice.maxScale())))}
}

// findStill marks the weights that equal their bases, and returns their number.
func (e *Encoder) findStill() int {
	mask := e.lattice.mask()
	e.still.resize(len(e.all.bases))
	clear(e.still)
	for i := markStillFast(e.still, &e.all, mask); i < len(e.all.bases); i++ {
		if e.all.bases[i]&mask == e.all.values[i] {
			e.still.set(i)
		}
	}
	return e.still.count()
}

// gatherMoved follows findStill. It lists the other weights in places, and copies them to some.
func (e *Encoder) gatherMoved() {
	moved := slices.Grow(e.places[:0], 2*len(e.all.bases)) // places.push uses the spare half
	for at, still := range e.still {
		for set := ^still; set != 0; set &= set - 1 {
			i := 64*at + bits.TrailingZeros64(set)
			if i >= len(e.all.bases) {
				break
			}
			moved = append(moved, uint16(i))
		}
	}
	e.places = moved
	e.some.resize(len(e.places))
	e.places.gather(e.some.bases, e.all.bases)
	e.places.gather(e.some.values, e.all.values)
}

func (p *parts) offsetBits() float64 {
	done, sum := offsetBitsFast(p.masks)
	for _, mask := range p.masks[done:] {
		sum += bits.Len32(mask)
	}
	return float64(sum)
}
