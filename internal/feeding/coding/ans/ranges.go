package ans

import "math/bits"

// ranges is a table's shares as Lanes uses them. Each symbol owns a range of the 1,024 slots, as long as its share.
//
// Most arrays have 64 entries of 16 bits. One instruction of AVX-512 looks up 32 lanes in
// such an array, which is several times as fast as gathering from memory.
type ranges struct {
	// By symbol, for the encoder. A symbol without a share has the entries of the escape.
	sizes       [symbols]rangeSize
	firsts      [symbols]uint16 // the range's first slot, plus escapedFlag
	reciprocals [symbols]uint16
	bySymbol    [symbols]slot // sizes and firsts together, for AVX2

	// By slot, for the decoder.
	slots [states]slot

	// The same, for AVX-512. The rank of a slot's range is the number of ranges that begin at or below it, less one.
	begins       [states / 16]uint16 // a bit for each slot, from the high end, that begins a range
	ranksBefore  [states / 16]uint16 // the rank of the slot before each sixteen
	rankedSizes  [symbols]rangeSize
	rankedFirsts [symbols]uint16 // the first slot, plus the symbol shifted left by stateBits
}

const escapedFlag = 1 << 15

// rangeSize is a share, and above shareBits the most bits that its symbol sheds.
type rangeSize uint16

const shareBits = stateBits + 1

func (s rangeSize) share() uint32    { return uint32(s) % (1 << shareBits) }
func (s rangeSize) mostShed() uint32 { return uint32(s) >> shareBits }

// slot describes the range that a slot lies in.
type slot struct {
	size  rangeSize
	first uint16 // as in rankedFirsts
}

func (r *ranges) fill(shares [symbols]int) {
	first, rank := 0, 0
	for symbol, share := range shares {
		if share == 0 {
			continue
		}
		most := shareBits - bits.Len(uint(share))
		described := slot{rangeSize(most<<shareBits | share), uint16(symbol<<stateBits | first)}
		r.sizes[symbol], r.firsts[symbol] = described.size, uint16(first)
		r.reciprocals[symbol] = reciprocal(share << most)
		r.rankedSizes[rank], r.rankedFirsts[rank] = described.size, described.first
		r.begins[first/16] |= 1 << (15 - first%16)
		for i := range share {
			r.slots[first+i] = described
		}
		first, rank = first+share, rank+1
	}
	r.firsts[escape] |= escapedFlag
	for symbol, share := range shares {
		if share == 0 {
			r.sizes[symbol], r.firsts[symbol], r.reciprocals[symbol] = r.sizes[escape], r.firsts[escape], r.reciprocals[escape]
		}
		r.bySymbol[symbol] = slot{r.sizes[symbol], r.firsts[symbol]}
	}
	rank = -1
	for i, begins := range r.begins {
		r.ranksBefore[i] = uint16(rank)
		rank += bits.OnesCount16(begins)
	}
}

// reciprocal lets assembly divide by a share. Given share<<most, which has shareBits,
// kept/share is (kept+1)<<most * reciprocal >> 26 for every state that is kept after shedding.
func reciprocal(scaledShare int) uint16 { return uint16((1<<26 - 1) / scaledShare) }

// encode returns the state that follows a symbol, and how many low bits of the present one must be pushed.
func (r *ranges) encode(state, symbol uint32) (next, width uint32) {
	share, most := r.sizes[symbol].share(), r.sizes[symbol].mostShed()
	width = most - (state-share<<(most+laneBits-stateBits))>>31 // one less if the state is too small
	kept := state >> width
	return kept/share*states + kept%share + uint32(r.firsts[symbol])%states, width
}

// decode is the inverse of encode. The previous state is kept, followed by that many bits from the stack.
func (r *ranges) decode(state uint32) (symbol, kept, width uint32) {
	s := r.slots[state%states]
	kept = state/states*s.size.share() + (state-uint32(s.first))%states
	return uint32(s.first) / states, kept, laneBits + 1 - uint32(bits.Len32(kept))
}
