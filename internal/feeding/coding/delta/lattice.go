package delta

import (
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/coding/ans"
	"github.com/larkfeed/freshet/internal/feeding/coding/bitstack"
	"github.com/larkfeed/freshet/internal/model/row"
)

// A lattice is the values that a format can hold, and how they fall into
// cells. A weight is held as a word, whose low bits are those of the format.
type lattice interface {
	// load fills w's bases from the base row. A nil row is all zeros. Only
	// int8 looks at value, and only at its grid.
	load(w *words, base, value []byte)
	// widen fills words from the weights of a packed row; narrow is its inverse.
	widen(words []uint32, packed []byte)
	narrow(packed []byte, words []uint32)
	// mask picks the format's bits from a base's word.
	mask() uint32

	// moved returns the sums of the steps' sizes and of their squares, in units.
	moved(w *words, base, value []byte) (sizes, squares float64)
	maxScale() scale
	tables(model) *ans.Tables

	// split fills p from w, and pushOffsets follows it.
	split(s scale, w *words, p *parts)
	pushOffsets(s scale, w *words, p *parts, stack *bitstack.Writer)
	// contexts fills p's contexts from w's bases.
	contexts(s scale, w *words, p *parts)
	// join follows contexts. It pops the offsets, and with p's steps fills w's values.
	join(s scale, w *words, p *parts, stack *bitstack.Reader)
}

var lattices = [...]lattice{
	row.FP32: newFloats(row.FP32, 8, 23),
	row.FP16: newFloats(row.FP16, 5, 10),
	row.BF16: newFloats(row.BF16, 8, 7),
	row.Int8: new(codes),
}

// words is some of a row's weights, before and after.
type words struct{ bases, values []uint32 }

func (w *words) resize(count int) {
	if count != len(w.bases) || count != len(w.values) {
		w.bases, w.values = resize(w.bases, count), resize(w.values, count)
	}
}

// parts is the same weights as they are sent.
type parts struct {
	contexts []uint32
	steps    []int32
	masks    []uint32 // of the bits that make up the offset
	offsets  []uint32 // where those bits are, if not in the values
	nearZero bitmap   // set if a weight's new cell holds several exponents
}

func (p *parts) resize(count int) {
	if count == len(p.steps) {
		return
	}
	p.contexts, p.steps, p.masks = resize(p.contexts, count), resize(p.steps, count), resize(p.masks, count)
	p.offsets = resize(p.offsets, count)
	p.nearZero.resize(count)
}

// padding is the spare capacity that resize leaves, so that assembly can finish its last vector.
const padding = 8

func resize[T any](slice []T, count int) []T { return slices.Grow(slice[:0], count+padding)[:count] }
