package feed

import (
	"iter"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/priority"
)

// backlog is the rows that a receiver lacks: the entries of a roll that have its bit. It alone
// decides how far the frontier may go, so no fault in the order of sending can break a promise.
type backlog struct {
	roll   *roll
	bit    feedSet
	floors frontier.Floors
	rows   int
	bytes  int64
}

func (b *backlog) at(ticket priority.Ticket) *lack { return b.roll.at(ticket) }

// find returns priority.NoTicket for a row that is not waiting.
func (b *backlog) find(ref priority.Ref) (priority.Ticket, bool) {
	for ticket, entry := range b.roll.chain(b.roll.first(ref)) {
		if entry.feeds&b.bit != 0 {
			return ticket, true
		}
	}
	return priority.NoTicket, false
}

func (b *backlog) has(ticket priority.Ticket) bool {
	return b.roll.tickets.isTaken(ticket) && b.at(ticket).feeds&b.bit != 0
}

// from yields the entries from a ticket on. The loop's body may change the backlog.
func (b *backlog) from(first priority.Ticket) iter.Seq2[priority.Ticket, lack] {
	return func(yield func(priority.Ticket, lack) bool) {
		for ticket := first; ticket < b.roll.tickets.end(); ticket++ {
			if b.has(ticket) && !yield(ticket, *b.at(ticket)) {
				return
			}
		}
	}
}

func (b *backlog) count(entry *lack) {
	b.floors.Add(entry.floor)
	b.rows++
	b.bytes += int64(entry.bytes)
}

func (b *backlog) discount(entry *lack) {
	b.floors.Remove(entry.floor)
	b.rows--
	b.bytes -= int64(entry.bytes)
}
