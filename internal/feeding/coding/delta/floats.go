package delta

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/larkfeed/freshet/internal/feeding/coding/ans"
	"github.com/larkfeed/freshet/internal/feeding/coding/bitstack"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/model/weight"
)

// floats is the lattice of a floating-point format.
//
// A cell's width is a power of two, so its values share an exponent and an
// offset is the low bits of a mantissa. The exception is a cell that touches
// zero, whose weights send their exponents too. A weight's context is the
// number of octaves by which the spacing of values at its base exceeds a cell.
type floats struct {
	format                     row.Format
	exponentBits, mantissaBits uint32
	perUnit                    float64
	ladders                    [shapes][levels]lazy[ans.Tables]
}

func newFloats(format row.Format, exponentBits, mantissaBits uint32) *floats {
	f := &floats{format: format, exponentBits: exponentBits, mantissaBits: mantissaBits}
	f.perUnit = math.Ldexp(1, f.bias()-1+int(mantissaBits))
	return f
}

func (f *floats) bias() int { return 1<<(f.exponentBits-1) - 1 }

// ruler divides a format into cells of 2^shift units. They are numbered up
// from zero, and a negative one is the complement of its mirror image.
type ruler struct{ shift, mantissaBits, signBit uint32 }

func (f *floats) ruler(s scale) ruler {
	shift, _ := s.cells()
	return f.gridRuler(grid(shift))
}

// unpack returns a word without its sign, and the spacing of values there as a shift of the unit.
func (r ruler) unpack(word uint32) (magnitude, spacing uint32) {
	magnitude = word &^ (1 << (r.signBit & 31))
	return magnitude, max(magnitude>>(r.mantissaBits&31), 1) - 1
}

// locate returns a word's cell and context, and how many of its low bits the
// cell leaves open. If that is more than a mantissa, the cell touches zero.
func (r ruler) locate(word uint32) (cell int32, context, open uint32) {
	magnitude, spacing := r.unpack(word)
	finer := min(spacing, r.shift)
	open = r.shift - finer
	cell = int32((magnitude-finer<<(r.mantissaBits&31))>>open) ^ -int32(word>>(r.signBit&31))
	return cell, min(spacing-finer, ans.Contexts-1), open
}

// first is the inverse of locate: it returns a cell's word with the open bits clear.
func (r ruler) first(cell int32) (word, open uint32) {
	magnitude := uint32(cell ^ cell>>31)
	open = r.shift
	if magnitude != 0 {
		open = min(open, uint32(max(int(r.mantissaBits)+1-bits.Len32(magnitude), 0)))
	}
	return uint32(cell)>>31<<(r.signBit&31) | (magnitude<<(open&31) + (r.shift-open)<<(r.mantissaBits&31)), open
}

// setOpen records that so many low bits of the i-th weight are open.
func (r ruler) setOpen(p *parts, i int, open uint32) {
	p.masks[i] = 1<<(min(open, r.mantissaBits)&31) - 1
	if open > r.mantissaBits {
		p.nearZero.set(i)
	}
}

func (f *floats) split(s scale, w *words, p *parts) {
	r := f.ruler(s)
	clear(p.nearZero)
	for i := r.splitFast(w, p); i < len(w.bases); i++ {
		from, context, _ := r.locate(w.bases[i])
		to, _, open := r.locate(w.values[i])
		p.contexts[i], p.steps[i] = context, to-from
		r.setOpen(p, i, open)
	}
}

func (f *floats) pushOffsets(s scale, w *words, p *parts, stack *bitstack.Writer) {
	r := f.ruler(s)
	if r.shift == 0 {
		return
	}
	for at := len(p.nearZero) - 1; at >= 0; at-- {
		for set := p.nearZero[at]; set != 0; {
			i := bits.Len64(set) - 1
			set ^= 1 << i
			f.pushExponent(stack, r, w.values[64*at+i])
		}
	}
	stack.PushMasked(w.values, p.masks, f.mantissaBits)
}

// contexts also leaves each base's cell in w.values, for join.
func (f *floats) contexts(s scale, w *words, p *parts) {
	r := f.ruler(s)
	for i := r.contextsFast(w, p); i < len(w.bases); i++ {
		cell, context, _ := r.locate(w.bases[i])
		w.values[i], p.contexts[i] = uint32(cell), context
	}
}

func (f *floats) join(s scale, w *words, p *parts, stack *bitstack.Reader) {
	r := f.ruler(s)
	clear(p.nearZero)
	for i := r.joinFast(w, p); i < len(w.values); i++ {
		word, open := r.first(int32(w.values[i]) + p.steps[i])
		w.values[i] = word
		r.setOpen(p, i, open)
	}
	if r.shift == 0 {
		return // each cell is one value, as in most rounded rows
	}
	stack.PopMasked(w.values, p.masks, f.mantissaBits)
	for at, set := range p.nearZero {
		for ; set != 0; set &= set - 1 {
			word := &w.values[64*at+bits.TrailingZeros64(set)]
			*word = *word&^((1<<f.exponentBits-1)<<f.mantissaBits) | f.popExponent(stack, r)<<f.mantissaBits
		}
	}
}

// maxDepth is how many exponents pushExponent counts down before it gives up.
const maxDepth = 8

// pushExponent pushes the exponent of a word in a cell that touches zero.
// Each exponent there is half as likely as the one above, so it goes in unary.
func (f *floats) pushExponent(stack *bitstack.Writer, r ruler, word uint32) {
	exponent := word &^ (1 << r.signBit) >> f.mantissaBits
	depth := min(r.shift-f.mantissaBits-exponent, maxDepth)
	if depth == maxDepth {
		stack.Push(uint64(exponent), uint(f.exponentBits))
	}
	stack.PushUnary(uint64(depth))
}

func (f *floats) popExponent(stack *bitstack.Reader, r ruler) uint32 {
	if depth := stack.PopUnary(); depth < maxDepth {
		return r.shift - f.mantissaBits - uint32(depth)
	}
	return uint32(stack.Pop(uint(f.exponentBits)))
}

// maxScale makes one cell of all finite values of a sign.
func (f *floats) maxScale() scale {
	return levels - 1 + scale(1<<f.exponentBits-2+f.mantissaBits)*octave
}

func (f *floats) mask() uint32 { return math.MaxUint32 }

func (f *floats) tables(m model) *ans.Tables {
	_, level := m.scale.cells()
	return f.ladders[m.shape][level].get(func() *ans.Tables {
		return newLadder(m.shape, func(context int) (scale, int) { return max(level-scale(context)*octave, 0), 0 })
	})
}

func (f *floats) moved(_ *words, base, value []byte) (sizes, squares float64) {
	steps := weight.Compare(f.format, base, value)
	return float64(steps.Sizes) * f.perUnit, float64(steps.Squares) * f.perUnit * f.perUnit
}

func (f *floats) load(w *words, base, _ []byte) {
	if base == nil {
		clear(w.bases)
	} else {
		f.widen(w.bases, base)
	}
}

func (f *floats) widen(words []uint32, packed []byte) {
	if f.format == row.FP32 {
		for i := loadFast(words, packed); i < len(words); i++ {
			words[i] = binary.LittleEndian.Uint32(packed[4*i:])
		}
		return
	}
	for i := widenFast(words, packed); i < len(words); i++ {
		words[i] = uint32(binary.LittleEndian.Uint16(packed[2*i:]))
	}
}

func (f *floats) narrow(packed []byte, words []uint32) {
	if f.format == row.FP32 {
		for i := storeFast(packed, words); i < len(words); i++ {
			binary.LittleEndian.PutUint32(packed[4*i:], words[i])
		}
		return
	}
	for i := narrowFast(packed, words); i < len(words); i++ {
		binary.LittleEndian.PutUint16(packed[2*i:], uint16(words[i]))
	}
}
