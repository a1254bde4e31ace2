package feed

import (
	"iter"
	"math/bits"

	"github.com/larkfeed/freshet/internal/feeding/priority"
)

// tickets hands out the lowest number that is free. So the high ones that a
// first load or a cut needed fall out of use, and their memory can be freed,
// although the backlog of a full link is never empty.
type tickets struct {
	// taken has a bit for each ticket. Its last word is not zero.
	taken []uint64
	// full has a bit for each word of taken that has no zero, and firstRoomy is
	// at or below the first of its own words that has one.
	full       []uint64
	firstRoomy int
}

// end is above every ticket that is taken.
func (t *tickets) end() priority.Ticket { return priority.Ticket(64 * len(t.taken)) }

func (t *tickets) isTaken(ticket priority.Ticket) bool { return t.taken[ticket/64]>>(ticket%64)&1 == 1 }

func (t *tickets) take() priority.Ticket {
	for t.firstRoomy < len(t.full) && ^t.full[t.firstRoomy] == 0 {
		t.firstRoomy++
	}
	if t.firstRoomy == len(t.full) {
		t.full = append(t.full, 0)
	}
	word := 64*t.firstRoomy + bits.TrailingZeros64(^t.full[t.firstRoomy])
	if word == len(t.taken) {
		t.taken = append(t.taken, 0)
	}
	bit := bits.TrailingZeros64(^t.taken[word])
	if t.taken[word] |= 1 << bit; ^t.taken[word] == 0 {
		t.full[word/64] |= 1 << (word % 64)
	}
	return priority.Ticket(64*word + bit)
}

// upcoming yields what the next calls of take will return, as far as those are gaps below the end.
func (t *tickets) upcoming(count int) iter.Seq[priority.Ticket] {
	return func(yield func(priority.Ticket) bool) {
		for i := t.firstRoomy; i < len(t.full); i++ {
			for roomy := ^t.full[i]; roomy != 0; roomy &= roomy - 1 {
				word := 64*i + bits.TrailingZeros64(roomy)
				if word >= len(t.taken) {
					return
				}
				for free := ^t.taken[word]; free != 0; free &= free - 1 {
					if count--; count < 0 || !yield(priority.Ticket(64*word+bits.TrailingZeros64(free))) {
						return
					}
				}
			}
		}
	}
}

func (t *tickets) release(ticket priority.Ticket) {
	word := int(ticket / 64)
	t.taken[word] &^= 1 << (ticket % 64)
	t.full[word/64] &^= 1 << (word % 64)
	t.firstRoomy = min(t.firstRoomy, word/64)
	for len(t.taken) > 0 && t.taken[len(t.taken)-1] == 0 {
		t.taken = t.taken[:len(t.taken)-1]
	}
}
