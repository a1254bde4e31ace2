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

// chooseUndoing returns a restored row, if one should go next. It goes even ahead of an oldest row that is due, while that is due only
// to keep a margin for a cut. Such rows take about half of a full link, and would double the time for which bad values are served.
func (q *scheduler) chooseUndoing(oldestBorn tick, due bool) (ticket Ticket, found bool) {
	const nearItsDeadline = ticksInTarget * 4 / 5
	cannotWait := q.now-oldestBorn >= nearItsDeadline || oldestBorn < q.deadlines.hurried
	if len(q.undoing) == 0 || due && cannotWait {
		return 0, false
	}
	ticket, found = q.nextUndoing()
	if found && !due {
		q.deadlines.spend(false, q.row(ticket).bytes)
	}
	return ticket, found
}
