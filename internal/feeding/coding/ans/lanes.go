package ans

import "github.com/larkfeed/freshet/internal/feeding/coding/bitstack"

const (
	// laneCount is two vectors of AVX-512, so that one is worked on while the other waits for its bits.
	laneCount = 64
	// A lane's state is from leastState to just under twice that, so laneBits name it.
	laneBits   = 14
	leastState = 1 << laneBits
	// lanesInField is how many states are pushed or popped at once.
	lanesInField = bitstack.MaxWidth / laneBits
	// How many lanes AVX2 takes at a time.
	encodeRound, decodeRound = 8, 16
)

// Lanes is like a State, but has enough parts for vector instructions: the i-th integer of a run uses lane i%64.
// It codes with the same shares, by the range variant of asymmetric numeral systems, whose tables fit in registers.
//
// An encoder must push the state that each lane ended in, which would add up to 112 bytes to every block.
// So it starts with a State, and once that has pushed SeedBits, it takes those bits back off the
// stack as the lanes' first states. The decoder's lanes end in these states,
// and it puts them back. The lanes thus cost about four bits in all.
type Lanes struct {
	states [laneCount]uint16
	used   int
}

// lanesFor returns how many lanes runs of up to that many integers use.
func lanesFor(longest int) int {
	return min((longest+lanesInField-1)/lanesInField*lanesInField, laneCount)
}

// SeedBits is how many bits Seed takes off the stack.
func SeedBits(longest int) uint { return uint(lanesFor(longest) * laneBits) }

// Seed starts an encoder's lanes for runs of up to that many integers. The stack must hold at least SeedBits.
func (l *Lanes) Seed(w *bitstack.Writer, longest int) { l.read(w.Take, longest) }

// Push pushes the states that encoding ended in.
func (l *Lanes) Push(w *bitstack.Writer) { l.write(w.Push) }

// Pop pops the states that decoding starts from.
func (l *Lanes) Pop(r *bitstack.Reader, longest int) { l.read(r.Pop, longest) }

// ReturnSeed is the inverse of Seed. It may be called once after Pop.
func (l *Lanes) ReturnSeed(r *bitstack.Reader) { l.write(r.PutBack) }

func (l *Lanes) read(pop func(width uint) uint64, longest int) {
	l.used = lanesFor(longest)
	for i := 0; i < l.used; i += lanesInField {
		field := pop(lanesInField * laneBits)
		for k := range lanesInField {
			l.states[i+k] = leastState | uint16(field%leastState)
			field /= leastState
		}
	}
}

func (l *Lanes) write(push func(field uint64, width uint)) {
	for end := l.used; end > 0; end -= lanesInField {
		var field uint64
		for k := range lanesInField {
			field = field*leastState + uint64(l.states[end-1-k]%leastState)
		}
		push(field, lanesInField*laneBits)
	}
}

// Scratch is an encoder's working memory for a run.
type Scratch struct {
	fields []bitstack.Field
	// The masks pick from shed the bits that lanes must push.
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
	head := vectorCount(len(values), encodeRound)
	words, widest, escaped := l.encodeFast(tables, contexts[:head], values, scratch)
	for i := head; i < len(values); i++ {
		r, lane, symbol := &tables.each[contexts[i]].ranges, &l.states[i%laneCount], symbolOf(values[i])
		next, width := r.encode(uint32(*lane), symbol)
		scratch.shed[words], scratch.masks[words] = uint32(*lane), 1<<width-1
		words++
		*lane = uint16(next)
		escaped |= suspectIf(r.firsts[symbol] >= escapedFlag, i)
	}
	if escaped != 0 {
		tables.pushEscapes(w, contexts, values, escaped)
	}
	w.PushMasked(scratch.shed[:words], scratch.masks, widest)
}

// Decode is the inverse of Encode. It fills values.
func (l *Lanes) Decode(r *bitstack.Reader, tables *Tables, contexts []uint32, values []int32) {
	contexts = contexts[:len(values)]
	head, escaped := vectorCount(len(values), decodeRound), suspects(0)
	for i := len(values) - 1; i >= head; i-- {
		lane := &l.states[i%laneCount]
		symbol, kept, width := tables.each[contexts[i]].ranges.decode(uint32(*lane))
		values[i], *lane = int32(symbol)-Reach, uint16(kept<<width)|uint16(r.Pop(uint(width)))
		escaped |= suspectIf(symbol == escape, i)
	}
	escaped |= l.decodeFast(r, tables, contexts[:head], values)
	if escaped != 0 {
		tables.popEscapes(r, contexts, values, escaped)
	}
}
