package priority

import "math"

// Undoing is the Importance of a write that a rollback makes. No trainer may give it.
//
// Such rows go ahead of all but those that deadlines need, however cold they are: the receiver's value is
// not merely stale. They go in order of arrival, which puts the rows that training wrote most often first.
var Undoing = float32(math.Inf(1))

// noteUndoing comes before a write is taken in.
func (q *scheduler) noteUndoing(ticket Ticket, item *Item) {
	if item.Importance != Undoing {
		return
	}
	if row := q.row(ticket); row == nil || row.measure != undoing {
		q.undoing = append(q.undoing, ticket)
	}
}

// nextUndoing passes over the tickets of rows that have left by another way.
func (q *scheduler) nextUndoing() (ticket Ticket, found bool) {
	for len(q.undoing) > 0 {
		ticket = q.undoing[0]
		q.undoing = q.undoing[1:]
		if row := q.row(ticket); row != nil && row.measure == undoing {
			return ticket, true
		}
	}
	q.undoing = nil
	return 0, false
}

// nextByWorth returns the row to send while no deadline presses.
func (q *scheduler) nextByWorth(fallback Ticket) Ticket {
	if ticket, found := q.nextUndoing(); found {
		return ticket
	}
	return q.nextInTurn(fallback)
}
