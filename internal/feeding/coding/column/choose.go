package column

import (
	"math/bits"
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/coding/bitstack"
)

// summary describes the values' excess over floor.
type summary struct {
	floor    uint64
	most     uint64
	mean     uint64
	shortest uint64 // the length of the least, in bits
	nonzero  uint64
}

func summarize(values []uint64) summary {
	least, most, count := slices.Min(values), slices.Max(values), uint64(len(values))
	s := summary{floor: least}
	if least == most {
		return s
	}
	if least < (most-least)/count {
		s.floor = 0 // naming it would cost more than it saves
	}
	s.most, s.shortest = most-s.floor, length(least-s.floor)
	var high, low, carry uint64
	for _, value := range values {
		low, carry = bits.Add64(low, value-s.floor, 0)
		high += carry
		s.nonzero += min(value-s.floor, 1)
	}
	s.mean, _ = bits.Div64(high, low, count)
	return s
}

// choose returns the shortest code, and the parameter for geometric.
func (s summary) choose(values []uint64) (best code, lowBits uint) {
	if s.most == 0 {
		return uniform, 0
	}
	// Rice's code is shortest when its parameter is near 0.7 of the mean. This
	// also bounds the unary parts: together they take under three bits a value.
	lowBits = uint(length((s.mean - s.mean/16) >> 1))
	count, span := uint64(len(values)), length(s.most)-s.shortest
	costs := [...]uint64{
		uniform:     length(s.most),
		geometric:   count * uint64(lowBits+1),
		logarithmic: length(span),
		sparse:      s.nonzero * (length(count) + 2*length(s.most) - 1),
	}
	for _, value := range values {
		value -= s.floor
		costs[uniform] += uint64(bitstack.UniformWidth(value, s.most))
		costs[geometric] += value >> lowBits
		costs[logarithmic] += length(value>>1) + uint64(bitstack.UniformWidth(length(value)-s.shortest, span))
	}
	return code(slices.Index(costs[:], slices.Min(costs[:]))), lowBits
}
