package feed

import (
	"iter"
	"math/bits"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/paged"
)

// pendingRow is a row whose newest value the receiver does not have.
type pendingRow struct {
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
	// parity is that of floor and counted, from when the entry was added. It fills what would be padding.
	parity uint8
	// refParity is that of ref.
	refParity uint8
}

func parityOfRef(ref priority.Ref) uint8 { return uint8(bits.OnesCount32(ref.Table^ref.Slot) % 2) }

func (l *pendingRow) currentParity() uint8 {
	return uint8(bits.OnesCount64(uint64(l.floor)^uint64(l.counted)) % 2)
}

// backlog is the rows that a receiver lacks. It alone decides how far the
// frontier may go, so no fault in the order of sending can break a promise.
type backlog struct {
	// byTable has a map for each slotsInMap slots of each table.
	byTable [][]ticketMap
	entries paged.Array[pendingRow] // by ticket
	// importances is the sum of what the trainer gave a row's pending changes. It is empty until the trainer gives any.
	importances paged.Array[float32]
	tickets     tickets
	floors      frontier.Floors
	rows        int
	bytes       int64
	// orphans counts the entries of dropped tables that have yet to be swept away. Their slots name no row,
	// or another. No search finds them, but they count among the rows, and their floors hold the frontier back.
	orphans int
	// damaged says that a flipped bit has made an entry, or the way to one, name another row; see Feed.damaged.
	damaged bool
}

// slotsInMap bounds the pause in which a map is rebuilt.
const slotsInMap = 1 << 18

// mapOf returns the map that would have a row, or nil.
func (b *backlog) mapOf(ref priority.Ref) *ticketMap {
	if int(ref.Table) >= len(b.byTable) || int(ref.Slot/slotsInMap) >= len(b.byTable[ref.Table]) {
		return nil
	}
	return &b.byTable[ref.Table][ref.Slot/slotsInMap]
}

func (b *backlog) at(ticket priority.Ticket) *pendingRow { return b.entries.At(uint32(ticket)) }

// checked returns a copy of an entry. If a bit of its floor has flipped, that is zero.
func (b *backlog) checked(ticket priority.Ticket) pendingRow {
	entry := *b.at(ticket)
	if entry.refParity != parityOfRef(entry.ref) {
		b.damaged = true
	}
	if entry.parity != entry.currentParity() {
		entry.floor = 0
	}
	return entry
}

// recountFloors makes damaged floors again from the entries. It takes one pass over the whole backlog.
func (b *backlog) recountFloors() {
	b.floors = frontier.Floors{}
	for ticket := range b.tickets.end() {
		if b.tickets.isTaken(ticket) {
			b.put(ticket, b.checked(ticket))
		}
	}
}

// put stores an entry, and counts its floor.
func (b *backlog) put(ticket priority.Ticket, entry pendingRow) {
	entry.counted = b.floors.Add(entry.floor)
	entry.parity, entry.refParity = entry.currentParity(), parityOfRef(entry.ref)
	*b.at(ticket) = entry
}

// find returns priority.NoTicket for a row that is not waiting.
func (b *backlog) find(ref priority.Ref) (priority.Ticket, bool) {
	if m := b.mapOf(ref); m != nil {
		ticket, found := m.find(ref.Slot)
		if !found || ticket < b.tickets.end() && b.tickets.isTaken(ticket) && b.at(ticket).ref == ref {
			return ticket, found
		}
		b.damaged = true
	}
	return priority.NoTicket, false
}

// prefetch prepares for a find.
func (b *backlog) prefetch(ref priority.Ref) {
	if m := b.mapOf(ref); m != nil {
		m.prefetch(ref.Slot)
	}
}

// orphan makes orphans of all a table's entries.
func (b *backlog) orphan(table uint32) {
	if int(table) >= len(b.byTable) {
		return
	}
	for _, m := range b.byTable[table] {
		b.orphans += m.count
	}
	b.byTable[table] = nil
}

// isOrphan is for a ticket that is taken.
func (b *backlog) isOrphan(ticket priority.Ticket) bool {
	if b.orphans == 0 {
		return false
	}
	found, _ := b.find(b.at(ticket).ref)
	return found != ticket
}

// has reports whether a ticket is that of a waiting row.
func (b *backlog) has(ticket priority.Ticket) bool {
	return ticket < b.tickets.end() && b.tickets.isTaken(ticket) && !b.isOrphan(ticket)
}

// from yields the entries from a ticket on. The loop's body may change the backlog.
// Only a caller that stops early may use it under the copy's lock; see walk.go.
func (b *backlog) from(first priority.Ticket) iter.Seq2[priority.Ticket, pendingRow] {
	return func(yield func(priority.Ticket, pendingRow) bool) {
		for ticket := first; ticket < b.tickets.end(); ticket++ {
			if b.has(ticket) && !yield(ticket, b.checked(ticket)) {
				return
			}
		}
	}
}

func (b *backlog) add(entry pendingRow) priority.Ticket {
	ticket := b.tickets.take()
	b.put(ticket, entry)
	for int(entry.ref.Table) >= len(b.byTable) {
		b.byTable = append(b.byTable, nil)
	}
	for b.mapOf(entry.ref) == nil {
		b.byTable[entry.ref.Table] = append(b.byTable[entry.ref.Table], ticketMap{})
	}
	b.mapOf(entry.ref).add(entry.ref.Slot, ticket)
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
	if entry.refParity != parityOfRef(entry.ref) {
		b.damaged = true
	} else if b.isOrphan(ticket) {
		b.orphans--
	} else {
		b.mapOf(entry.ref).remove(entry.ref.Slot)
	}
	if entry.parity != entry.currentParity() {
		b.floors.MarkDamaged()
	}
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
	b.entries.Trim(uint32(end))
	b.importances.Trim(uint32(end))
}
