package feed

import (
	"github.com/larkfeed/freshet/internal/frontier"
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
	// bytes is about what the row costs to send. It is zero in a free entry.
	bytes       uint32
	heldDeleted bool
}

// backlog is the rows that a receiver lacks. It alone decides how far the
// frontier may go, so no fault in the order of sending can break a promise.
type backlog struct {
	tickets map[priority.Ref]priority.Ticket
	lacks   []lack // by ticket
	free    []priority.Ticket
	floors  frontier.Floors
	bytes   int64
}

func (b *backlog) find(ref priority.Ref) (priority.Ticket, bool) {
	ticket, found := b.tickets[ref]
	return ticket, found
}

func (b *backlog) add(entry lack) priority.Ticket {
	if b.tickets == nil {
		b.tickets = map[priority.Ref]priority.Ticket{}
	}
	ticket := priority.Ticket(len(b.lacks))
	if last := len(b.free) - 1; last >= 0 {
		ticket, b.free = b.free[last], b.free[:last]
		b.lacks[ticket] = entry
	} else {
		b.lacks = append(b.lacks, entry)
	}
	b.tickets[entry.ref] = ticket
	b.floors.Add(entry.floor)
	return ticket
}

func (b *backlog) setBytes(ticket priority.Ticket, bytes int) {
	entry := &b.lacks[ticket]
	b.bytes += int64(bytes) - int64(entry.bytes)
	entry.bytes = uint32(bytes)
}

// keptEntries is the most entries that an empty backlog keeps for reuse.
const keptEntries = 1 << 12

func (b *backlog) remove(ticket priority.Ticket) {
	entry := b.lacks[ticket]
	delete(b.tickets, entry.ref)
	b.floors.Remove(entry.floor)
	b.bytes -= int64(entry.bytes)
	b.lacks[ticket] = lack{}
	b.free = append(b.free, ticket)
	if len(b.tickets) == 0 && len(b.lacks) > keptEntries {
		*b = backlog{} // give back what a catch-up needed
	}
}
