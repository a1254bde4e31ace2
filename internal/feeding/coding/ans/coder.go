package ans

import (
	"math"
	"math/bits"

	"github.com/larkfeed/freshet/internal/feeding/coding/bitstack"
)

// State carries fractions of a bit from one run of integers to the next. Its
// two halves take turns, so that the processor can work on both at once.
// An encoder starts from the zero value.
type State struct{ first, second uint32 } // each below states

// Push pushes the state that encoding ended in.
func (s State) Push(w *bitstack.Writer) {
	w.Push(uint64(s.first<<stateBits|s.second), 2*stateBits)
}

// PopState pops the state that decoding starts from.
func PopState(r *bitstack.Reader) State {
	both := uint32(r.Pop(2 * stateBits))
	return State{first: both >> stateBits, second: both % states}
}

// Encode pushes values, each by the table of its context, which must be below
// Contexts. The scratch must have room for them.
func (s *State) Encode(w *bitstack.Writer, tables *Tables, contexts []uint32, values []int32, scratch *Scratch) {
	contexts, fields := contexts[:len(values)], scratch.fields[:len(values)]
	head, escaped := fastCount(len(values)), false
	for i := len(values) - 1; i >= head; i-- {
		t := tables.each[contexts[i]]
		e := t.encoding(values[i])
		next, width := t.step(e, s.second)
		fields[i] = bitstack.NewField(uint64(s.second&(1<<width-1)), uint(width))
		s.first, s.second = next, s.first
		escaped = escaped || e.escaped()
	}
	unused := head - head/group
	if s.encodeFast(tables, contexts[:head], values, fields[unused:]) || escaped {
		tables.pushEscapes(w, contexts, values, allSuspect)
	}
	w.PushFields(fields[unused:])
}

// group is how many values assembly takes at a time. Their bits fit in one field.
const group = 4

// Decode is the inverse of Encode. It fills values.
func (s *State) Decode(r *bitstack.Reader, tables *Tables, contexts []uint32, values []int32) {
	contexts = contexts[:len(values)]
	done, most := s.decodeFast(r, tables, contexts, values)
	for i := done; i < len(values); i++ {
		d := tables.each[contexts[i]].decode[s.first]
		values[i], most = int32(d.value), max(most, int32(d.value))
		s.first, s.second = s.second, uint32(d.base)+uint32(r.Pop(uint(d.bits)))
	}
	if most > Reach {
		tables.popEscapes(r, contexts, values, allSuspect)
	}
}

// Bits returns about how many bits a value takes.
func (t *Table) Bits(value int32) float64 {
	if !t.encoding(value).escaped() {
		return stateBits - math.Log2(float64(t.shares[value+Reach]))
	}
	golomb := int(t.escapeBits) + 2*bits.Len64(bitstack.Fold(value)>>t.escapeBits+1) - 1
	return stateBits - math.Log2(float64(t.shares[escape])) + float64(golomb)
}

func (t *Table) encoding(value int32) *encoding { return &t.encode[symbolOf(value)] }

func symbolOf(value int32) uint32 { return min(uint32(value+Reach), escape) }

// step returns the state that follows a symbol, and how many low bits of the present one must be pushed.
func (t *Table) step(e *encoding, state uint32) (next, width uint32) {
	width = (state + states + e.bias) >> 16 & 31
	return uint32(t.next[int32((state+states)>>width)+e.start]) - states, width
}

// pushEscaped pushes value in an exponential Golomb code, whose odds fall off
// like the heaviest tails in use.
func (t *Table) pushEscaped(w *bitstack.Writer, value int32) {
	folded := bitstack.Fold(value)
	w.Push(folded, t.escapeBits)
	high := folded>>t.escapeBits + 1
	w.PushMantissa(high)
	w.PushUnary(uint64(bits.Len64(high)) - 1)
}

func (t *Table) popEscaped(r *bitstack.Reader) int32 {
	high := r.PopMantissa(r.PopUnary()+1) - 1
	return bitstack.Unfold(high<<t.escapeBits | r.Pop(t.escapeBits))
}
