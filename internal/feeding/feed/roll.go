package feed

import (
	"iter"
	"math/bits"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/paged"
)

// lack is a row whose newest value some receivers do not have. All of them hold the same older one.
type lack struct {
	ref priority.Ref
	// floor: the receivers hold this row's changes up to this version.
	floor row.Version
	// held is the version that they are believed to hold, or zero.
	// Invariant: the row did not change above held and at or below floor.
	held row.Version
	// base is the value at version held, if it was kept. The entry owns it.
	base base
	// bytes is about what the row costs to send.
	bytes uint32
	// next is another entry of the same row, or priority.NoTicket.
	next        priority.Ticket
	feeds       feedSet
	heldDeleted bool
}

// same reports whether two entries of a row say the same of their receivers.
func (l *lack) same(other *lack) bool {
	return l.floor == other.floor && l.held == other.held && l.heldDeleted == other.heldDeleted
}

// feedSet has a bit for each of a roll's feeds.
type feedSet uint16

// roll holds the entries of one or more feeds. Regions mostly fall behind on the
// same write, so one entry, one base and one measure of the row then serve them all.
// A ticket names an entry in the roll and in the queues of all its feeds.
//
// Invariant: a row's entries have no feed in common, and each has at least one.
type roll struct {
	// bases is nil unless the feeds code rows against them. Only such feeds share a roll.
	bases *bases
	// feeds is by bit, and nil where that is not in members.
	feeds   []*Feed
	members feedSet
	// standby is the feeds whose queues are empty, and are filled from the backlog when a session
	// opens. That spares the origin's followers the cost of ordering rows that they will not send.
	standby feedSet
	// firsts finds each row's first entry, by table.
	firsts []ticketMap
	lacks  paged.Array[lack] // by ticket
	// importances is the sum of what the trainer gave a row's lacked changes. It is empty until the trainer gives any.
	importances paged.Array[float32]
	tickets     tickets
	count       int
	// reserved is how many tickets the roll is charged for.
	reserved priority.Ticket
}

// join gives a feed its bit. There must be one to spare.
func (r *roll) join(f *Feed) {
	place := bits.TrailingZeros16(uint16(^r.members))
	if place == len(r.feeds) {
		r.feeds = append(r.feeds, nil)
	}
	f.backlog = backlog{roll: r, bit: 1 << place}
	r.feeds[place], r.members = f, r.members|f.backlog.bit
}

// leave takes a feed out of the roll, and out of all its entries.
func (r *roll) leave(f *Feed) {
	if r.bases != nil { // or else the roll goes with its one feed
		for ticket := range f.backlog.from(0) {
			r.remove(ticket, f)
		}
	}
	r.feeds[bits.TrailingZeros16(uint16(f.backlog.bit))] = nil
	r.members, r.standby = r.members&^f.backlog.bit, r.standby&^f.backlog.bit
	f.backlog = backlog{roll: &roll{}}
}

func (r *roll) each(set feedSet) iter.Seq[*Feed] {
	return func(yield func(*Feed) bool) {
		for ; set != 0 && yield(r.feeds[bits.TrailingZeros16(uint16(set))]); set &= set - 1 {
		}
	}
}

func (r *roll) at(ticket priority.Ticket) *lack { return r.lacks.At(uint32(ticket)) }

func (r *roll) first(ref priority.Ref) priority.Ticket {
	if int(ref.Table) >= len(r.firsts) {
		return priority.NoTicket
	}
	return r.firsts[ref.Table].find(ref.Slot)
}

// chain yields a row's entries, given the first.
func (r *roll) chain(ticket priority.Ticket) iter.Seq2[priority.Ticket, *lack] {
	return func(yield func(priority.Ticket, *lack) bool) {
		for ticket != priority.NoTicket {
			entry := r.at(ticket)
			if !yield(ticket, entry) {
				return
			}
			ticket = entry.next
		}
	}
}

// add puts an entry in the backlogs of its feeds, none of which may have one for that row.
// If other feeds have the same entry, they share it.
func (r *roll) add(entry lack) priority.Ticket {
	entry.next = r.first(entry.ref)
	for ticket, other := range r.chain(entry.next) {
		if other.same(&entry) && other.base == entry.base {
			r.enlist(other, entry.feeds)
			return ticket
		}
	}
	for int(entry.ref.Table) >= len(r.firsts) {
		r.firsts = append(r.firsts, ticketMap{})
	}
	ticket := r.tickets.take()
	r.firsts[entry.ref.Table].set(entry.ref.Slot, ticket)
	*r.at(ticket) = entry
	r.enlist(r.at(ticket), entry.feeds)
	r.count++
	return ticket
}

func (r *roll) enlist(entry *lack, feeds feedSet) {
	entry.feeds |= feeds
	for f := range r.each(feeds) {
		f.backlog.count(entry)
	}
}

func (r *roll) setBytes(entry *lack, bytes int) {
	for f := range r.each(entry.feeds) {
		f.backlog.bytes += int64(bytes) - int64(entry.bytes)
	}
	entry.bytes = uint32(bytes)
}

// remove takes an entry out of one feed's backlog. The last to leave frees it.
func (r *roll) remove(ticket priority.Ticket, f *Feed) {
	entry := r.at(ticket)
	f.backlog.discount(entry)
	if entry.feeds &^= f.backlog.bit; entry.feeds != 0 {
		return
	}
	r.unlink(ticket, entry)
	r.bases.release(entry.ref.Table, entry.base)
	if r.importances.Get(uint32(ticket)) != 0 {
		*r.importances.At(uint32(ticket)) = 0
	}
	r.tickets.release(ticket)
	r.count--
	// Some room is kept, so that a short backlog that comes and goes allocates nothing.
	const spare = 4 * paged.PageSize
	if end := r.tickets.end(); ticket >= max(end, spare) {
		r.trim(end + spare)
	}
}

func (r *roll) unlink(ticket priority.Ticket, entry *lack) {
	firsts := &r.firsts[entry.ref.Table]
	switch first := firsts.find(entry.ref.Slot); {
	case first != ticket:
		for _, other := range r.chain(first) {
			if other.next == ticket {
				other.next = entry.next
				break
			}
		}
	case entry.next != priority.NoTicket:
		firsts.set(entry.ref.Slot, entry.next)
	default:
		firsts.remove(entry.ref.Slot)
	}
}

// trim frees the memory of tickets from end on.
func (r *roll) trim(end priority.Ticket) {
	r.lacks.Trim(uint32(end))
	r.importances.Trim(uint32(end))
	for f := range r.each(r.members) {
		f.queue.Trim(end)
	}
}
