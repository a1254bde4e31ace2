package feed

import (
	"iter"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/paged"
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
	// counted is where the backlog counts the row's floor.
	counted     frontier.Counter
	heldDeleted bool
}

// backlog is the rows that a receiver lacks. It alone decides how far the
// frontier may go, so no fault in the order of sending can break a promise.
type backlog struct {
	byTable []ticketMap
	lacks   paged.Array[lack] // by ticket
	// importances is the sum of what the trainer gave a row's lacked changes. It is empty until the trainer gives any.
	importances paged.Array[float32]
	tickets     tickets
	floors      frontier.Floors
	rows        int
	bytes       int64
}

func (b *backlog) at(ticket priority.Ticket) *lack { return b.lacks.At(uint32(ticket)) }

// find returns priority.NoTicket for a row that is not waiting.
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
	ticket := b.tickets.take()
	entry.counted = b.floors.Add(entry.floor)
	*b.at(ticket) = entry
	for int(entry.ref.Table) >= len(b.byTable) {
		b.byTable = append(b.byTable, ticketMap{})
	}
	b.byTable[entry.ref.Table].add(entry.ref.Slot, ticket)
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
	b.floors.Remove(entry.counted)
	if b.importances.Get(uint32(ticket)) != 0 {
		*b.importances.At(uint32(ticket)) = 0
	}
	b.rows--
	b.bytes -= int64(entry.bytes)
	b.tickets.release(ticket)
}

// trim frees the memory of tickets from end on.
func (b *backlog) trim(end priority.Ticket) {
	b.lacks.Trim(uint32(end))
	b.importances.Trim(uint32(end))
}
