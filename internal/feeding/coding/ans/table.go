// Package ans codes small signed integers in fractions of a bit, with Duda's
// asymmetric numeral systems. [State] suits a few dozen bytes, and [Lanes] any more.
//
// Every table has the same states, so each integer may use a different one.
// Tables are not sent: both ends build them, with integer arithmetic only.
package ans

import (
	"cmp"
	"math/bits"
	"slices"
)

const (
	stateBits = 10
	states    = 1 << stateBits

	// Reach is the largest magnitude that can have a symbol of its own.
	Reach = 31
	// escape is the symbol of all integers that have none. Symbol s stands for s-Reach.
	escape  = 2*Reach + 1
	symbols = escape + 1
)

// Odds are the relative frequencies of the integers from -Reach to Reach, and
// last of all others together. Their sum must be positive and under 2^48.
type Odds [symbols]uint64

// Table is the code for one distribution. It is immutable.
type Table struct {
	ranges ranges // for Lanes

	// For State:
	encode [symbols]encoding
	next   [states]uint16 // the states of each symbol in turn, ascending
	decode [states]decoding
	// escapeBits is the size of most escaped integers.
	escapeBits uint
	shares     [symbols]int
	_          [56]byte // keeps the tables of an array on whole cache lines
}

// encoding moves a state x, from states to 2*states-1, by one symbol. It sheds
// uint8((x+bias)>>16) bits, and what is left of x, plus start, is an index into next.
type encoding struct {
	bias  uint32
	start int32
}

// escapeFlag is added to the bias of an integer that has no symbol of its own.
const escapeFlag = 1 << 24

func (e *encoding) escaped() bool { return e.bias+states >= escapeFlag }

// decoding is the inverse. The previous state is base plus that many bits.
type decoding struct {
	value int8
	bits  uint8
	base  uint16
}

// NewTable returns the table that is shortest for the given odds.
func NewTable(odds Odds) *Table {
	shares := apportion(odds)
	t := &Table{shares: shares}
	t.ranges.fill(shares)
	var starts [symbols]int
	start, own := 0, uint(0)
	for symbol, share := range shares {
		if share == 0 {
			continue
		}
		most := stateBits + 1 - bits.Len(uint(share))
		t.encode[symbol] = encoding{bias: uint32(most<<16 - share<<most), start: int32(start - share)}
		starts[symbol] = start
		start += share
		own++
	}
	t.escapeBits = uint(bits.Len(own / 2))
	t.encode[escape].bias += escapeFlag
	for symbol, share := range shares {
		if share == 0 {
			t.encode[symbol] = t.encode[escape]
		}
	}
	for state, place := range spread(shares) {
		t.next[starts[place.symbol]+place.rank] = uint16(states + state)
		rest := shares[place.symbol] + place.rank
		width := stateBits + 1 - bits.Len(uint(rest))
		t.decode[state] = decoding{value: int8(place.symbol - Reach), bits: uint8(width), base: uint16(rest<<width - states)}
	}
	return t
}

// apportion shares out the states. An integer too rare to earn one is left to escape.
func apportion(odds Odds) (shares [symbols]int) {
	var total uint64
	for _, odd := range odds {
		total += odd
	}
	shares[escape] = 1
	given := 1
	for symbol, odd := range odds[:escape] {
		if 4*odd*states < total {
			odds[escape] += odd
			odds[symbol] = 0
		} else {
			shares[symbol] = 1
			given++
		}
	}
	// Each further state goes where it shortens the code most (Sainte-Laguë's method).
	for ; given < states; given++ {
		best := 0
		for symbol, odd := range odds {
			if odd*uint64(2*shares[best]+1) > odds[best]*uint64(2*shares[symbol]+1) {
				best = symbol
			}
		}
		shares[best]++
	}
	return shares
}

// place is the rank-th state of a symbol.
type place struct{ symbol, rank int }

// spread deals each symbol's states evenly over the range.
func spread(shares [symbols]int) []place {
	places := make([]place, 0, states)
	for symbol, share := range shares {
		for rank := range share {
			places = append(places, place{symbol, rank})
		}
	}
	slices.SortFunc(places, func(a, b place) int {
		return cmp.Or(cmp.Compare((2*a.rank+1)*shares[b.symbol], (2*b.rank+1)*shares[a.symbol]), a.symbol-b.symbol)
	})
	return places
}
