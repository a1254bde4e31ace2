// Package column packs a short list of integers, such as one field of every
// row in a block.
//
// A few dozen values cannot pay for a table of frequencies. So a column names
// whichever of four fixed codes is shortest, and a parameter or two.
package column

import (
	"math/bits"
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/coding/bitstack"
)

// A code packs the values' excess over a common floor.
type code uint64

const (
	uniform     code = iota // all equally likely: free if all are equal
	geometric               // Rice's code
	logarithmic             // all lengths equally likely
	sparse                  // nearly all zero: the places and values of the rest

	codeBits = 2
)

// Push pushes values. The reader must know how many there are.
func Push(w *bitstack.Writer, values []uint64) {
	if len(values) == 0 {
		return
	}
	s := summarize(values)
	floor := s.floor
	best, lowBits := s.choose(values)
	switch best {
	case uniform:
		pushUniform(w, values, floor, s.most)
	case geometric:
		for _, value := range slices.Backward(values) {
			w.PushRice(value-floor, lowBits)
		}
		w.PushNumber(uint64(lowBits))
	case logarithmic:
		pushLogarithmic(w, values, s)
	case sparse:
		pushSparse(w, values, floor, s.nonzero)
	}
	w.Push(uint64(best), codeBits)
	w.PushNumber(floor)
}

// Pop pops count values, reusing the memory of values.
func Pop(r *bitstack.Reader, values []uint64, count int) []uint64 {
	values = slices.Grow(values[:0], count)[:count]
	if count == 0 {
		return values
	}
	floor := r.PopNumber()
	switch code(r.Pop(codeBits)) {
	case uniform:
		most := r.PopNumber()
		clear(values)
		for i := 0; i < count && most > 0; i++ {
			values[i] = r.PopUniform(most)
		}
	case geometric:
		lowBits := uint(r.PopNumber())
		for i := range values {
			values[i] = r.PopRice(lowBits)
		}
	case logarithmic:
		shortest, span := r.PopNumber(), r.PopNumber()
		for i := range values {
			values[i] = r.PopMantissa(shortest + r.PopUniform(span))
		}
	case sparse:
		popSparse(r, values)
	}
	for i := range values {
		values[i] += floor
	}
	return values
}

func pushUniform(w *bitstack.Writer, values []uint64, floor, most uint64) {
	for i := len(values) - 1; i >= 0 && most > 0; i-- {
		w.PushUniform(values[i]-floor, most)
	}
	w.PushNumber(most)
}

func pushLogarithmic(w *bitstack.Writer, values []uint64, s summary) {
	span := length(s.most) - s.shortest
	for _, value := range slices.Backward(values) {
		w.PushMantissa(value - s.floor)
		w.PushUniform(length(value-s.floor)-s.shortest, span)
	}
	w.PushNumber(span)
	w.PushNumber(s.shortest)
}

func pushSparse(w *bitstack.Writer, values []uint64, floor, nonzero uint64) {
	for i := len(values) - 1; i >= 0; i-- {
		if values[i] != floor {
			w.PushNumber(values[i] - floor - 1)
			w.PushUniform(uint64(i), uint64(len(values)-1))
		}
	}
	w.PushNumber(nonzero)
}

func popSparse(r *bitstack.Reader, values []uint64) {
	clear(values)
	for range min(r.PopNumber(), uint64(len(values))) {
		i := r.PopUniform(uint64(len(values) - 1))
		values[i] = r.PopNumber() + 1
	}
}

func length(value uint64) uint64 { return uint64(bits.Len64(value)) }
