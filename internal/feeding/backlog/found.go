package backlog

import "github.com/larkfeed/freshet/internal/feeding/priority"

// Found is what one walk along a row's records shows of all the backlogs that share them. The zero value has looked at nothing.
//
// It is good for a backlog until that one adds or removes the row. What the others do changes no ticket of its own.
type Found struct {
	pool *pool
	// tickets is by lane.
	tickets [lanes]Ticket
}

// Forget prepares for another row.
func (f *Found) Forget() { f.pool = nil }

// FindWith is Find for a caller that asks several backlogs about one row.
func (b *Backlog) FindWith(found *Found, ref priority.Ref) (ticket Ticket, pending bool) {
	if found.pool != b.pool {
		found.walk(b.pool, ref)
	}
	ticket = found.tickets[b.lane]
	return ticket, ticket != priority.NoTicket
}

func (f *Found) walk(p *pool, ref priority.Ref) {
	f.pool = p
	f.findNone()
	var all guarded
	for ticket, r := range p.chain(ref) {
		for lane, counter := range &r.counters {
			all ^= counter
			owned := f.tickets[lane]
			if counter != 0 {
				owned = ticket
			}
			f.tickets[lane] = owned
		}
	}
	if !all.intact() { // one flipped bit in any counter changes the parity of them all
		p.store.damaged = true
		f.findNone()
	}
}

func (f *Found) findNone() {
	for lane := range f.tickets {
		f.tickets[lane] = priority.NoTicket
	}
}
