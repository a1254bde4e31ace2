package delta

import (
	"math"

	"github.com/larkfeed/freshet/internal/feeding/coding/ans"
	"github.com/larkfeed/freshet/internal/feeding/coding/bitstack"
	"github.com/larkfeed/freshet/internal/model/weight"
)

// codes is the lattice of int8 rows, whose unit is one code.
//
// A row's grid moves with its weights, so a base is first carried onto the new
// grid. There it falls between two codes. Its word holds the nearer, how far it
// leans towards the other, which is its context, and in which direction:
//
//	| 1 bit: down | 23 bits: lean | 8 bits: code |
type codes struct {
	ladders [shapes][levels]lazy[ans.Tables]
}

const (
	// trailerBytes is the size of the scale and bias that end a row.
	trailerBytes = 8
	maxCode      = math.MaxUint8
)

func (c *codes) maxScale() scale { return levels - 1 + 7*octave }

func (c *codes) mask() uint32 { return maxCode }

func (c *codes) tables(m model) *ans.Tables {
	_, level := m.scale.cells()
	return c.ladders[m.shape][level].get(func() *ans.Tables {
		return newLadder(m.shape, func(context int) (scale, int) {
			if level >= unitScale+2*octave {
				return level, 0 // a lean is lost in so wide a distribution, whose cells may hold several codes
			}
			return level, min(context, maxLean)
		})
	})
}

func (c *codes) load(w *words, base, value []byte) {
	const point = 16
	var from weight.Grid
	if base == nil {
		clear(w.bases)
	} else {
		_, from = weight.SplitInt8(base)
		c.widen(w.bases, base)
	}
	_, to := weight.SplitInt8(value)
	slope := fixed(float64(from.Scale)/float64(to.Scale), point)
	intercept := fixed((float64(from.Bias)-float64(to.Bias))/float64(to.Scale), point)
	for i := regridFast(w.bases, slope, intercept); i < len(w.bases); i++ {
		at := min(max(int64(w.bases[i])*slope+intercept, 0), maxCode<<point)
		nearest := (at + 1<<(point-1)) >> point
		down := (at - nearest<<point) >> 63
		lean := (((at-nearest<<point)^down)*leanParts + 1<<(point-1)) >> point
		w.bases[i] = uint32(nearest | lean<<8 | down<<31)
	}
}

// fixed returns x in fixed point. Both ends must agree on it. They do, because
// IEEE 754 fixes the result of a lone subtraction or division, and because what
// Go leaves to the processor, converting a NaN or a huge number, is kept out.
func fixed(x float64, point int) int64 {
	if !(math.Abs(x) < 1<<24) {
		return 0
	}
	return int64(x * float64(int64(1)<<point))
}

func (c *codes) moved(w *words, _, _ []byte) (sizes, squares float64) {
	done, sum, sumOfSquares := movedFast(w)
	for i := done; i < len(w.bases); i++ {
		step := int64(w.values[i]) - int64(w.bases[i]&maxCode)
		sum += max(step, -step)
		sumOfSquares += step * step
	}
	return float64(sum), float64(sumOfSquares)
}

func (c *codes) split(s scale, w *words, p *parts) {
	shift, _ := s.cells()
	shift &= 7
	c.contexts(s, w, p)
	for i := splitCodesFast(shift, w, p); i < len(w.bases); i++ {
		base, value, down := w.bases[i], w.values[i], int32(w.bases[i])>>31
		step := int32(value>>shift) - int32(base&maxCode>>shift)
		p.steps[i] = (step ^ down) - down
		p.masks[i] = 1<<shift - 1
	}
}

func (c *codes) pushOffsets(s scale, w *words, p *parts, stack *bitstack.Writer) {
	if shift, _ := s.cells(); shift > 0 {
		stack.PushMasked(w.values, p.masks, shift)
	}
}

func (c *codes) contexts(_ scale, w *words, p *parts) {
	for i := leansFast(w, p); i < len(w.bases); i++ {
		p.contexts[i] = w.bases[i] >> 8 % ans.Contexts
	}
}

func (c *codes) join(s scale, w *words, p *parts, stack *bitstack.Reader) {
	shift, _ := s.cells()
	shift &= 7
	for i := joinCodesFast(shift, w, p); i < len(w.bases); i++ {
		base, down := w.bases[i], int32(w.bases[i])>>31
		cell := base&maxCode>>shift + uint32((p.steps[i]^down)-down)
		w.values[i], p.masks[i] = cell<<shift, 1<<shift-1
	}
	if shift > 0 {
		stack.PopMasked(w.values, p.masks, shift)
	}
}

func (c *codes) widen(words []uint32, packed []byte) {
	for i := widenCodesFast(words, packed); i < len(words); i++ {
		words[i] = uint32(packed[i])
	}
}

func (c *codes) narrow(packed []byte, words []uint32) {
	for i := narrowCodesFast(packed, words); i < len(words); i++ {
		packed[i] = byte(words[i])
	}
}
