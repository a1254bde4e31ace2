package delta

import (
	"math"
	"math/bits"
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
	still := e.findMoved()
	for tries := 0; dense.candidate == len(candidates)-1 && len(still) < count/2 && tries < 3; tries++ {
		dense = e.cheapest(&e.all, dense.scale+octave) // the narrowest won, so a narrower one might
	}
	// Steps too small for the format are rounded away, which the dense form expects.
	// A list can only pay if more weights stood still than that.
	seen := float64(len(still)) * log2(float64(count)/float64(max(len(still), 1)))
	if len(still) < count*3/4 && dense.bitsOfStill(&e.parts, still) <= seen {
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

// findMoved lists in places the weights that differ from their bases, and returns the others.
func (e *Encoder) findMoved() (still places) {
	bases, values := e.all.bases, e.all.values[:len(e.all.bases)]
	e.places = resize(e.places, 2*len(bases))
	moved, still := e.places[:len(bases)], e.places[len(bases):]
	count, mask := 0, e.lattice.mask()
	for i, base := range bases {
		moved[count], still[i-count] = uint16(i), uint16(i)
		count += int((uint64((base^values[i])&mask) + math.MaxUint32) >> 32)
	}
	e.places = moved[:count]
	return still[:len(bases)-count]
}

func (e *Encoder) gatherMoved() {
	e.some.resize(len(e.places))
	e.places.gather(e.some.bases, e.all.bases)
	e.places.gather(e.some.values, e.all.values)
}

func (p *parts) offsetBits() float64 {
	sum := 0
	for _, mask := range p.masks {
		sum += bits.Len32(mask)
	}
	return float64(sum)
}
