package feed

import (
	"iter"

	"github.com/larkfeed/freshet/internal/frontier"
	"github.com/larkfeed/freshet/internal/paged"
	"github.com/larkfeed/freshet/internal/priority"
	"github.com/larkfeed/freshet/internal/row"
)

// lack is a row whose newest value the receiver does not have.
type lack struct {
	ref priority.Ref
	// floor: the receiver holds this row's changes up to this version.
	floor row.Version
	// held is the version that the receiver is believed to hold, or zero.
	// Invariant: the row did not change above held and at or below floor.
	held row.Version
	// base is the value at version held, if it was kept.
	base base
	// bytes is about what the row costs to send.
	bytes uint32
	// importance is the sum of what the trainer gave the changes that are lacked.
	importance  float32
	heldDeleted bool
}

// backlog is the rows that a receiver lacks. It alone decides how far the
// frontier may go, so no fault in the order of sending can break a promise.
type backlog struct {
	lacks   paged.Array[lack] // by ticket
	tickets tickets
	byTable []ticketMap
	floors  frontier.Floors
	rows    int
	bytes   int64
}

func (b *backlog) at(ticket priority.Ticket) *lack { return b.lacks.At(uint32(ticket)) }

// find returns a row's ticket, or priority.NoTicket if it is not waiting.
func (b *backlog) find(ref priority.Ref) (priority.Ticket, bool) {
	if int(ref.Table) >= len(b.byTable) {
		return priority.NoTicket, false
	}
	return b.byTable[ref.Table].find(ref.Slot)
}

// prefetch prepares for a find.
func (b *backlog) prefetch(ref priority.Ref) {
	if int(ref.Table) < len(b.byTable) {
		b.byTable[ref.Table].prefetch(ref.Slot)
	}
}

// from yields the entries from a ticket on. The loop's body may change the backlog.
func (b *backlog) from(first priority.Ticket) iter.Seq2[priority.Ticket, lack] {
	return func(yield func(priority.Ticket, lack) bool) {
		for ticket := first; ticket < b.tickets.end(); ticket++ {
			if b.tickets.isTaken(ticket) && !yield(ticket, *b.at(ticket)) {
				return
			}
		}
	}
}

func (b *backlog) add(entry lack) priority.Ticket {
	for int(entry.ref.Table) >= len(b.byTable) {
		b.byTable = append(b.byTable, ticketMap{})
	}
	ticket := b.tickets.take()
	*b.at(ticket) = entry
	b.byTable[entry.ref.Table].add(entry.ref.Slot, ticket)
	b.floors.Add(entry.floor)
	b.rows++
	b.bytes += int64(entry.bytes)
	return ticket
}

func (b *backlog) setBytes(ticket priority.Ticket, bytes int) {
	entry := b.at(ticket)
	b.bytes += int64(bytes) - int64(entry.bytes)
	entry.bytes = uint32(bytes)
}

func (b *backlog) remove(ticket priority.Ticket) {
	entry := b.at(ticket)
	b.byTable[entry.ref.Table].remove(entry.ref.Slot)
	b.floors.Remove(entry.floor)
	b.rows--
	b.bytes -= int64(entry.bytes)
	b.tickets.release(ticket)
}
