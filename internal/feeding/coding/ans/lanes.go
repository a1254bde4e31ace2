package ans

import "github.com/larkfeed/freshet/internal/feeding/coding/bitstack"

// laneCount is two vectors of AVX-512, so that one is worked on while the other waits for its table.
const laneCount = 32

// Lanes is a State with enough parts for vector instructions: the i-th integer of a run uses lane i%32.
//
// An encoder must push the state that each lane ended in, which would add 38 bytes to every block.
// So it starts with a State, and once that has pushed SeedBits, it takes those bits back off
// the stack as the first states of the other lanes. The decoder's lanes end in these
// states, and it puts them back. The lanes thus cost about two bits in all.
type Lanes struct{ states [laneCount]uint32 }

// SeedBits is how many bits Widen takes off the stack.
const SeedBits = (laneCount - 2) * stateBits

// Widen returns lanes that go on from s. The stack must hold at least SeedBits.
func (s State) Widen(w *bitstack.Writer) (l Lanes) {
	l.states[0], l.states[1] = s.first, s.second
	for i := 2; i < laneCount; i += 2 {
		l.setPair(i, w.Take(2*stateBits))
	}
	return l
}

// Narrow is the inverse of Widen.
func (l *Lanes) Narrow(r *bitstack.Reader) State {
	for i := laneCount - 2; i >= 2; i -= 2 {
		r.PutBack(l.pair(i), 2*stateBits)
	}
	return State{l.states[0], l.states[1]}
}

// Push pushes the states that encoding ended in.
func (l *Lanes) Push(w *bitstack.Writer) {
	for i := laneCount - 2; i >= 0; i -= 2 {
		w.Push(l.pair(i), 2*stateBits)
	}
}

// Pop pops the states that decoding starts from.
func (l *Lanes) Pop(r *bitstack.Reader) {
	for i := 0; i < laneCount; i += 2 {
		l.setPair(i, r.Pop(2*stateBits))
	}
}

func (l *Lanes) pair(i int) uint64 { return uint64(l.states[i]<<stateBits | l.states[i+1]) }

func (l *Lanes) setPair(i int, both uint64) {
	l.states[i], l.states[i+1] = uint32(both>>stateBits), uint32(both%states)
}

// Scratch is an encoder's working memory for a run.
type Scratch struct {
	fields []bitstack.Field
	// Each integer sheds the bits of its lane's state that its mask picks.
	shed, masks []uint32
}

// Reserve makes room for runs of up to count integers.
func (s *Scratch) Reserve(count int) {
	if count > len(s.fields) {
		// Assembly writes whole vectors.
		*s = Scratch{make([]bitstack.Field, count), make([]uint32, count+laneCount), make([]uint32, count+laneCount)}
	}
}

// Encode is like State.Encode.
func (l *Lanes) Encode(w *bitstack.Writer, tables *Tables, contexts []uint32, values []int32, scratch *Scratch) {
	contexts = contexts[:len(values)]
	shed, masks := scratch.shed[:len(values)], scratch.masks[:len(values)]
	done, escaped := l.encodeFast(tables, contexts, values, scratch)
	for i := done; i < len(values); i++ {
		t, lane := tables.each[contexts[i]], &l.states[i%laneCount]
		e := t.encoding(values[i])
		next, width := t.step(e, *lane)
		shed[i], masks[i], *lane = *lane, 1<<width-1, next
		escaped |= suspectIf(e.escaped(), i)
	}
	if escaped != 0 {
		tables.pushEscapes(w, contexts, values, escaped)
	}
	w.PushMasked(shed, masks, stateBits)
}

// Decode is the inverse of Encode. It fills values.
func (l *Lanes) Decode(r *bitstack.Reader, tables *Tables, contexts []uint32, values []int32) {
	contexts = contexts[:len(values)]
	head, escaped := vectorCount(len(values)), suspects(0)
	for i := len(values) - 1; i >= head; i-- {
		lane := &l.states[i%laneCount]
		d := tables.each[contexts[i]].decode[*lane]
		values[i], *lane = int32(d.value), uint32(d.base)+uint32(r.Pop(uint(d.bits)))
		escaped |= suspectIf(d.value > Reach, i)
	}
	escaped |= l.decodeFast(r, tables, contexts[:head], values)
	if escaped != 0 {
		tables.popEscapes(r, contexts, values, escaped)
	}
}
