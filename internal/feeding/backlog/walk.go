package backlog

import "iter"

// Work is what is left of one step of a walk. Its unit is a look at one ticket.
type Work int

// ChangeWork is the cost of adding or removing an entry.
const ChangeWork Work = 16

// Walk goes once round the tickets that a backlog had when it began, in steps. A backlog may have
// millions of entries, and its caller holds a lock that commits and pings wait for. The zero value has ended.
type Walk struct {
	next, end Ticket
	left      int
}

// Begin starts a round from where the last one stopped. So a walk that is begun again and again still comes to every entry.
func (w *Walk) Begin(b *Backlog) {
	if b.rows == 0 {
		w.Stop()
		return
	}
	w.begin(b.pool)
}

func (w *Walk) begin(p *pool) {
	w.end = Ticket(p.tickets.End())
	w.left = int(w.end)
}

// Running reports whether the round has yet to end.
func (w *Walk) Running() bool { return w.left > 0 }

// Stop ends the round.
func (w *Walk) Stop() { *w = Walk{} }

// Tickets yields the backlog's next tickets, those of orphans too, until the step's work is spent.
// The loop's body may change the backlog.
func (w *Walk) Tickets(b *Backlog, left *Work) iter.Seq[Ticket] {
	return func(yield func(Ticket) bool) {
		for ticket := range w.taken(b.pool, left) {
			if b.holds(ticket) && !yield(ticket) {
				return
			}
		}
	}
}

// taken is Tickets for all the backlogs of a pool.
func (w *Walk) taken(p *pool, left *Work) iter.Seq[Ticket] {
	return func(yield func(Ticket) bool) {
		for w.left > 0 && *left > 0 {
			if w.next >= w.end {
				w.next = 0
			}
			ticket := w.next
			w.next++
			w.left--
			*left--
			if p.tickets.IsTaken(uint32(ticket)) && !yield(ticket) {
				return
			}
		}
		if w.left == 0 {
			w.Stop()
		}
	}
}
