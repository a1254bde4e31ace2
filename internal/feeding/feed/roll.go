package feed

import (
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/storage/prefetch"
)

// roll finds a waiting row's tickets, and has a column for each backlog that uses it.
// The regions' backlogs share one, so that one cache line tells a write which of them lack the row.
type roll struct {
	// joined says which columns have a backlog. Its length is fixed by the first row.
	joined []bool
	tables []ticketMap
}

// join returns an empty column, if there is one or there is still time to add one.
func (r *roll) join() (column int, ok bool) {
	if len(r.tables) == 0 && !slices.Contains(r.joined, false) {
		r.joined = append(r.joined, false)
	}
	if column = slices.Index(r.joined, false); column >= 0 {
		r.joined[column] = true
	}
	return column, column >= 0
}

// find returns priority.NoTicket for a row that is not waiting.
func (r *roll) find(ref priority.Ref, column int) priority.Ticket {
	if int(ref.Table) >= len(r.tables) {
		return priority.NoTicket
	}
	m := &r.tables[ref.Table]
	return priority.Ticket(^m.words[m.seek(ref.Slot+1)+1+column])
}

// prefetch prepares for a find.
func (r *roll) prefetch(ref priority.Ref) {
	if int(ref.Table) < len(r.tables) {
		m := &r.tables[ref.Table]
		at := m.home(ref.Slot + 1)
		prefetch.Value(&m.words[at])
		prefetch.Value(&m.words[min(at+2*m.width, len(m.words))-1])
	}
}

func (r *roll) list(ref priority.Ref, column int, ticket priority.Ticket) {
	for int(ref.Table) >= len(r.tables) {
		width := 1 + len(r.joined)
		r.tables = append(r.tables, ticketMap{words: make([]uint32, width), width: width, cells: 1})
	}
	m := &r.tables[ref.Table]
	m.words[m.add(ref.Slot+1)+1+column] = ^uint32(ticket)
}

func (r *roll) unlist(ref priority.Ref, column int) {
	m := &r.tables[ref.Table]
	at := m.seek(ref.Slot + 1)
	if m.words[at+1+column] = 0; slices.Max(m.cell(at)[1:]) == 0 {
		m.remove(at)
	}
}

// ticketMap is one table's part of a roll: a hash table with linear probing.
// Unlike a Go map it can be prefetched, and shrinks.
//
// A cell is one more than a slot, and then the complement of each ticket. So zeros are a vacancy, and no ticket.
type ticketMap struct {
	words               []uint32
	width, cells, count int
}

// A map is rebuilt about half full, once it is 3/4 full or under 1/4. spareCells
// keeps a short backlog that comes and goes from rebuilding it each time.
const spareCells = 512

func (m *ticketMap) cell(at int) []uint32 { return m.words[at : at+m.width] }

func (m *ticketMap) home(successor uint32) int {
	hash := uint64(successor) * 0x9e3779b97f4a7c15
	return m.width * int((hash^hash>>32)*0x9e3779b97f4a7c15>>32*uint64(m.cells)>>32)
}

func (m *ticketMap) next(at int) int {
	if at += m.width; at == len(m.words) {
		return 0
	}
	return at
}

// seek returns the place of a slot's cell, or of the vacancy where it would go.
func (m *ticketMap) seek(successor uint32) int {
	at := m.home(successor)
	for m.words[at] != successor && m.words[at] != 0 {
		at = m.next(at)
	}
	return at
}

// add returns the place of a slot's cell, which it makes if need be.
func (m *ticketMap) add(successor uint32) int {
	if count := m.count + 1; 4*count > 3*m.cells {
		m.rebuild(2*count + min(count, spareCells))
	}
	at := m.seek(successor)
	if m.words[at] == 0 {
		m.words[at] = successor
		m.count++
	}
	return at
}

// remove closes the gap with any later cell whose probe passed over it.
func (m *ticketMap) remove(gap int) {
	for at := m.next(gap); m.words[at] != 0; at = m.next(at) {
		if home := m.home(m.words[at]); uint(at-home) >= uint(at-gap) {
			copy(m.cell(gap), m.cell(at))
			gap = at
		}
	}
	clear(m.cell(gap))
	if m.count--; 4*(m.count+spareCells) < m.cells {
		m.rebuild(2 * (m.count + spareCells))
	}
}

func (m *ticketMap) rebuild(cells int) {
	old := m.words
	m.words, m.cells = make([]uint32, cells*m.width), cells
	for cell := range slices.Chunk(old, m.width) {
		if cell[0] != 0 {
			copy(m.cell(m.seek(cell[0])), cell)
		}
	}
}
