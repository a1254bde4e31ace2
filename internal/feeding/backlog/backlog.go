package backlog

import (
	"iter"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/paged"
)

// Backlog is the rows that one receiver lacks. It has at most one entry for each.
type Backlog struct {
	store *Store
	pool  *pool
	lane  int

	floors frontier.Floors
	rows   int
	bytes  int64
	// tableRows counts each table's entries, and orphans the rest.
	tableRows []int32
	orphans   int
	// spilled counts the entries whose base is only a hash.
	spilled int
	// overflow is the pending rows that have no record. The fields above do not count them.
	overflow overflow
	// importances is the sum of what the trainer gave a row's pending changes, by ticket. It is empty until the trainer gives any.
	importances paged.Array[float32]

	// Connected says that the receiver is being sent rows, and so will soon use its bases.
	Connected bool
	// releasing is the walk that empties a backlog that has been closed.
	releasing Walk
}

// Len returns how many rows are pending, orphans included.
func (b *Backlog) Len() int { return b.rows + b.Overflowed() }

// Bytes returns about what all the entries cost to send.
func (b *Backlog) Bytes() int64 {
	return b.bytes + b.OverflowedBytes()
}

// Spilled returns how many entries have lost their base, or been refused one, for want of memory.
func (b *Backlog) Spilled() int { return b.spilled + b.Overflowed() }

// Lowest returns the lowest floor, or limit if that is lower. After a flipped bit it is zero.
func (b *Backlog) Lowest(limit row.Version) row.Version {
	if b.store.damaged {
		return 0
	}
	return min(b.floors.Lowest(limit), b.overflow.filling.lowest(limit), b.overflow.emptying.lowest(limit))
}

// Below counts the entries whose floor is under limit.
func (b *Backlog) Below(limit row.Version) int {
	rows := b.floors.Below(limit)
	for _, set := range b.overflow.sets() {
		if set.lowest(limit) < limit {
			rows += set.rows
		}
	}
	return rows
}

// Find returns the ticket of a row, or priority.NoTicket if it is not pending or has overflowed.
func (b *Backlog) Find(ref priority.Ref) (ticket Ticket, pending bool) {
	for ticket, r := range b.pool.chain(ref) {
		if b.owns(r) {
			return ticket, true
		}
	}
	return priority.NoTicket, false
}

// Has reports whether a row is pending.
func (b *Backlog) Has(ref priority.Ref) bool {
	_, pending := b.Find(ref)
	return pending || b.HasOverflowed(ref)
}

// Checked loads the entry of a ticket that was kept elsewhere. If that names none, a bit has flipped, and the store is damaged.
func (b *Backlog) Checked(ticket Ticket, entry *Entry) (found bool) {
	r := b.pool.checked(ticket)
	if r == nil || !b.owns(r) {
		b.store.damaged = true
		return false
	}
	r.load(entry)
	return true
}

// Sampling returns how an entry's writes are sampled. All backlogs that share the entry have the same.
func (b *Backlog) Sampling(ticket Ticket) priority.Sampling { return b.pool.at(ticket).sampling() }

// SetSampling replaces that.
func (b *Backlog) SetSampling(ticket Ticket, s priority.Sampling) { b.pool.at(ticket).setSampling(s) }

// At returns the entry of a ticket that Find, Add or a walk has just given.
func (b *Backlog) At(ticket Ticket) (entry Entry) {
	b.Load(ticket, &entry)
	return entry
}

// Load is At for the paths that every row takes.
func (b *Backlog) Load(ticket Ticket, entry *Entry) { b.pool.at(ticket).load(entry) }

// Get returns a row's entry, if it is pending.
func (b *Backlog) Get(ref priority.Ref) (entry Entry, pending bool) {
	ticket, pending := b.Find(ref)
	if !pending {
		return b.overflow.get(b.store, ref)
	}
	return b.At(ticket), true
}

// Base returns the value that the receiver holds of an entry's row, or nil if that is not kept.
// It is good until the store next changes.
func (b *Backlog) Base(entry *Entry) []byte { return b.store.bases.value(entry.Table, entry.Base) }

// BaseHash returns the xxh3 hash of the value that the receiver holds, or zero for NoBase.
func (b *Backlog) BaseHash(ticket Ticket) uint64 {
	switch entry := b.At(ticket); entry.Base {
	case NoBase:
		return 0
	case hashedBase:
		return b.pool.hashes.Get(uint32(ticket))
	default:
		return hashOf(b.Base(&entry))
	}
}

// SetBytes replaces an entry's Bytes, in every backlog that shares it.
func (b *Backlog) SetBytes(ticket Ticket, bytes int) {
	r, size := b.pool.at(ticket), uint32(min(bytes, mostBytes))
	growth := int64(size) - int64(r.bytes())
	if growth == 0 {
		return
	}
	r.setBytes(size)
	for lane, member := range &b.pool.members {
		if member != nil && r.counters[lane] != 0 {
			member.bytes += growth
		}
	}
}

// AddImportance adds to what Importance returns for an entry.
func (b *Backlog) AddImportance(ticket Ticket, importance float32) {
	*b.importances.At(uint32(ticket)) += importance
}

// Importance returns the sum of what the trainer gave an entry's changes.
func (b *Backlog) Importance(ticket Ticket) float32 { return b.importances.Get(uint32(ticket)) }

// Remove takes an entry out. The last backlog to do so frees the record and its base.
func (b *Backlog) Remove(ticket Ticket) {
	r := b.pool.checked(ticket)
	if r == nil || !b.owns(r) {
		b.store.damaged = true
		return
	}
	if b.IsOrphan(ticket) {
		b.orphans--
	} else {
		b.tableRows[r.ref.Table]--
	}
	b.floors.Remove(frontier.Counter(r.counters[b.lane].number()))
	if b.Importance(ticket) != 0 {
		*b.importances.At(uint32(ticket)) = 0
	}
	if r.base == hashedBase {
		b.spilled--
	}
	b.rows--
	b.bytes -= int64(r.bytes())
	b.leave(ticket, r)
}

func (b *Backlog) leave(ticket Ticket, r *record) {
	r.counters[b.lane] = 0
	if r.unused() {
		b.pool.free(ticket, r)
	}
}

// owns reports whether a record is that of one of this backlog's entries.
func (b *Backlog) owns(r *record) bool {
	counter := r.counters[b.lane]
	if !counter.intact() {
		b.store.damaged = true
		return false
	}
	return counter != 0
}

// holds reports whether a ticket, which need not be in use, is that of one of this backlog's entries.
func (b *Backlog) holds(ticket Ticket) bool {
	if !b.pool.tickets.IsTaken(uint32(ticket)) {
		return false
	}
	r := b.pool.checked(ticket)
	return r != nil && b.owns(r)
}

// From yields the tickets from one on, but not those of orphans. The loop's body may change the backlog.
// Only a caller that stops early may use it under a lock that others wait for; see Walk.
func (b *Backlog) From(first Ticket) iter.Seq[Ticket] {
	return func(yield func(Ticket) bool) {
		for ticket := first; uint32(ticket) < b.pool.tickets.End() && b.rows > 0; ticket++ {
			if b.holds(ticket) && !b.IsOrphan(ticket) && !yield(ticket) {
				return
			}
		}
	}
}

// Orphans returns how many orphans there are; see Store.DropTable.
func (b *Backlog) Orphans() int { return b.orphans }

// IsOrphan reports whether an entry is of a table that has since been dropped.
func (b *Backlog) IsOrphan(ticket Ticket) bool {
	if b.orphans == 0 {
		return false
	}
	found, pending := b.Find(b.pool.at(ticket).ref)
	return !pending || found != ticket
}

// RepairFloors counts the floors again if a bit of their counts has flipped. That takes one pass over the whole backlog.
func (b *Backlog) RepairFloors() {
	if !b.floors.Damaged() {
		return
	}
	b.floors = frontier.Floors{}
	for ticket := range Ticket(b.pool.tickets.End()) {
		if b.holds(ticket) {
			r := b.pool.at(ticket)
			r.counters[b.lane] = guard(uint32(b.floors.Add(r.floor)))
		}
	}
}

// trim frees what has fallen out of use, and returns the size of what is left, apart from the pool's.
func (b *Backlog) trim() (size int64) {
	const floorBytes = 64
	b.importances.Trim(b.pool.charged)
	return int64(b.floors.Len())*floorBytes + b.importances.Bytes() + b.overflow.memory()
}
