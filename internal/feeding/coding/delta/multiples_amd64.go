//go:build !purego

package delta

import (
	"math"
	"math/bits"

	"github.com/larkfeed/freshet/internal/feeding/coding/ans"
	"github.com/larkfeed/freshet/internal/feeding/coding/bitstack"
	"github.com/larkfeed/freshet/internal/model/row"
)

// multiples is a short cut for most rounded rows. It gives the same bits as floats, with a quarter of the instructions.
//
// A grid is evenly spaced up to the size at which the format's own spacing takes over: for
// fp16 that is 2,048 steps, so weights below 1 on a grid of 2^-11. If all of a row's bases and values
// are that small, each word can simply be a signed number of steps. A cell is then its high bits, an
// offset its low bits, and every context is zero. Any other row takes the long way, as all rows do in plain Go.
type multiples struct{ *floats }

// point is the number of binary places with which weights are first read, to find their grid.
// That covers grids from 2^-24 up, and weights below 128.
const point = 24

// fixedRow is a row's weights as whole multiples of 2^-point.
type fixedRow struct {
	words   []uint32
	union   uint32 // the bitwise OR of their magnitudes
	nonzero int    // at least so many are not zero
}

// read fills words from a packed row, or reports that some weight is no such multiple. A nil row is all zeros.
func (m multiples) read(words []uint32, packed []byte) (_ fixedRow, ok bool) {
	if packed == nil {
		clear(words)
		return fixedRow{words: words}, true
	}
	union, inexact, nonzero := readFixed(&words[0], &packed[:m.format.WeightBytes()*len(words)][0], len(words), m.format)
	readTwice := -len(words) & (leastVector - 1)
	return fixedRow{words, union, int(nonzero) - readTwice}, inexact == 0 && union <= math.MaxInt32
}

// finest is the grid whose step is 2^-point.
func (m multiples) finest() grid { return grid(m.bias() - 1 + int(m.mantissaBits) - point) }

// gridOf is floats.gridOf.
func (m multiples) gridOf(r fixedRow) grid {
	if r.union == 0 {
		return exact
	}
	zeros := bits.TrailingZeros32(r.union)
	g := m.finest() + grid(zeros)
	clearedIn := func(magnitude uint32) int {
		return min(max(zeros+int(m.mantissaBits)+1-bits.Len32(magnitude), 0), int(g))
	}
	if r.nonzero*clearedIn(r.union) >= leastGain {
		return g // even if all were as large as the largest
	}
	cleared := 0
	for _, word := range r.words {
		if word != 0 {
			cleared += clearedIn(uint32(max(int32(word), -int32(word))))
		}
		if cleared >= leastGain {
			return g
		}
	}
	return exact
}

// fit reports whether weights whose magnitudes have that union all lie on the evenly spaced part of a grid.
func (m multiples) fit(union uint32, g grid) bool {
	if g == exact || g < m.finest() || g-m.finest() > point {
		return false
	}
	zeros := g - m.finest()
	return union>>zeros<<zeros == union && m.evenlySpaced(union>>zeros)
}

func (m multiples) evenlySpaced(steps uint32) bool { return steps < 2<<m.mantissaBits }

// loadMultiples loads a row and returns what lattice.moved does, or reports that the row must take the long way.
func (e *Encoder) loadMultiples(f *floats, base, value []byte) (sizes, squares float64, ok bool) {
	m, count := multiples{f}, len(e.all.bases)
	if overlappingVectors(count) == 0 {
		return 0, 0, false
	}
	values, ok := m.read(e.all.values, value)
	if !ok || !m.evenlySpaced(values.union>>(bits.TrailingZeros32(values.union)&31)) {
		return 0, 0, false
	}
	g := m.gridOf(values)
	bases, ok := m.read(e.all.bases, base)
	if !ok || !m.fit(bases.union|values.union, g) {
		return 0, 0, false
	}
	e.lattice, e.grid, e.baseGrid = m, g, m.gridOf(bases)
	copy(e.all.values[count:count+padding], e.all.bases[count:count+padding]) // so that the padding adds no steps
	sum, sumOfSquares := scaleDownBoth(&e.all, paddedVectors(count), uint32(g-m.finest()))
	if sumOfSquares >= 1<<24 {
		// A float32 may have rounded such sums, and plain Go must get the same ones.
		sizes, squares = f.moved(&e.all, base, value)
		return sizes, squares, true
	}
	unit := math.Float64frombits(uint64(1023+g) << 52)
	return float64(sum) * unit, float64(sumOfSquares) * unit * unit, true
}

// popMultiples pops the next row of a run that has a list of grids. If the
// row must take the long way, it leaves the decoder as it was and returns false.
func (d *Decoder) popMultiples(f *floats, value, base []byte) bool {
	m, count := multiples{f}, len(d.all.bases)
	if overlappingVectors(count) == 0 {
		return false
	}
	bases, ok := m.read(d.all.bases, base)
	if !ok {
		return false
	}
	g, named := d.grids.peek(f)
	if !named {
		g = m.gridOf(bases)
	}
	c := d.choice(g)
	shift, _ := c.scale.cells()
	if shift > f.mantissaBits || !m.fit(bases.union, g) {
		return false
	}
	zeros := uint32(g - m.finest())
	unit := math.Float32frombits((127 - point + zeros) << 23)

	// Only the values themselves can show that one has left the evenly spaced part.
	height, before := d.stack.Height, d.position
	words := d.all.bases
	if shift == 0 && !c.sparse {
		// Each value is its base plus its step, which can wait until it is written.
		d.parts.resize(count)
		d.decodeSteps(m.tables(c.model))
	} else {
		scaleDown(&words[0], paddedVectors(count), zeros)
		words, zeros = d.popWords(m, c), 0
		d.parts.resize(count)
		clear(d.parts.steps)
	}
	packed := value[:f.format.WeightBytes()*count]
	if !m.evenlySpaced(writeMultiples(&packed[0], &words[0], &d.parts.steps[0], count, f.format, zeros, unit)) {
		d.stack.Height, d.position = height, before
		return false
	}
	return true
}

// split leaves in p.offsets each value's magnitude, less one if it is negative, as floats.contract does.
func (m multiples) split(s scale, w *words, p *parts) {
	if count := paddedVectors(len(w.bases)); count > 0 {
		shift, _ := s.cells()
		splitMultiples(w, p, count, shift)
	}
}

func (m multiples) pushOffsets(s scale, _ *words, p *parts, stack *bitstack.Writer) {
	if shift, _ := s.cells(); shift > 0 {
		stack.PushMasked(p.offsets, p.masks, shift)
	}
}

var evenLadders [shapes][levels]lazy[ans.Tables]

// tables gives every context the table of context zero.
func (multiples) tables(m model) *ans.Tables {
	_, level := m.scale.cells()
	return evenLadders[m.shape][level].get(func() *ans.Tables {
		return newLadder(m.shape, func(int) (scale, int) { return level, 0 })
	})
}

// contexts leaves those of an earlier row, since they make no difference.
func (multiples) contexts(scale, *words, *parts) {}

func (m multiples) join(s scale, w *words, p *parts, stack *bitstack.Reader) {
	count := paddedVectors(len(w.bases))
	if count == 0 {
		return
	}
	shift, _ := s.cells()
	if shift > 0 {
		openOffsets(w, p, count, shift)
		stack.PopMasked(w.values, p.masks, shift)
	}
	joinMultiples(w, p, count, shift)
}

//lint:ignore U1000 The assembly uses them.
const formatFP16, formatBF16 = row.FP16, row.BF16

//go:noescape
func readFixed(words *uint32, packed *byte, count int, format row.Format) (union, inexact, nonzero uint32)

//go:noescape
func writeMultiples(packed *byte, words *uint32, steps *int32, count int, format row.Format, shift uint32, unit float32) (union uint32)

//go:noescape
func scaleDown(words *uint32, count int, shift uint32)

//go:noescape
func scaleDownBoth(w *words, count int, shift uint32) (sizes, squares float32)

//go:noescape
func splitMultiples(w *words, p *parts, count int, shift uint32)

//go:noescape
func openOffsets(w *words, p *parts, count int, shift uint32)

//go:noescape
func joinMultiples(w *words, p *parts, count int, shift uint32)
