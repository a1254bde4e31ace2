package feed

import (
	"iter"
	"math/bits"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/storage/prefetch"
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
	t.taken[word] |= 1 << bit
	if ^t.taken[word] == 0 {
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
					count--
					if count < 0 || !yield(priority.Ticket(64*word+bits.TrailingZeros64(free))) {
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

// ticketMap finds the tickets of one table's rows by their slots. It is a hash
// table with linear probing; unlike a Go map it can be prefetched, and shrinks.
type ticketMap struct {
	cells []cell
	count int
}

// cell holds one more than a slot, so that the zero value is vacant.
type cell struct {
	successor uint32
	ticket    priority.Ticket
}

// A map is rebuilt about half full, once it is 3/4 full or under 1/4. spareCells
// keeps a short backlog that comes and goes from rebuilding it each time.
const spareCells = 512

func (m *ticketMap) home(successor uint32) int {
	hash := uint64(successor) * 0x9e3779b97f4a7c15
	return int((hash ^ hash>>32) * 0x9e3779b97f4a7c15 >> 32 * uint64(len(m.cells)) >> 32)
}

func (m *ticketMap) next(at int) int {
	at++
	if at == len(m.cells) {
		return 0
	}
	return at
}

// seek returns the place of a slot's cell, or of the vacancy where it would go.
func (m *ticketMap) seek(successor uint32) int {
	at := m.home(successor)
	for m.cells[at].successor != successor && m.cells[at].successor != 0 {
		at = m.next(at)
	}
	return at
}

func (m *ticketMap) prefetch(slot uint32) {
	if m.count > 0 {
		prefetch.Value(&m.cells[m.home(slot+1)])
	}
}

func (m *ticketMap) find(slot uint32) (priority.Ticket, bool) {
	if m.count > 0 {
		if found := m.cells[m.seek(slot+1)]; found.successor != 0 {
			return found.ticket, true
		}
	}
	return priority.NoTicket, false
}

func (m *ticketMap) add(slot uint32, ticket priority.Ticket) {
	m.count++
	if 4*m.count > 3*len(m.cells) {
		m.rebuild(2*m.count + min(m.count, spareCells))
	}
	m.cells[m.seek(slot+1)] = cell{slot + 1, ticket}
}

// remove closes the gap with any later cell whose probe passed over it.
func (m *ticketMap) remove(slot uint32) {
	gap := m.seek(slot + 1)
	for at := m.next(gap); m.cells[at].successor != 0; at = m.next(at) {
		if home := m.home(m.cells[at].successor); uint32(at-home) >= uint32(at-gap) {
			m.cells[gap], gap = m.cells[at], at
		}
	}
	m.cells[gap] = cell{}
	m.count--
	if 4*(m.count+spareCells) < len(m.cells) {
		m.rebuild(2 * (m.count + spareCells))
	}
}

func (m *ticketMap) rebuild(size int) {
	old := m.cells
	m.cells = make([]cell, size)
	for _, c := range old {
		if c.successor != 0 {
			m.cells[m.seek(c.successor)] = c
		}
	}
}
