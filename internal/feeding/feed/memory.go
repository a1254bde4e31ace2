package feed

import (
	"math"
	"sync/atomic"
	"unsafe"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Memory limits what all of a node's feeds keep of the rows that their receivers
// lack: entries, places in queues, and bases. Past it, rows are spilled.
//
// A partition is charged for the room that it has made, used or not, since that
// is what is resident. Growth is charged at once, and the rest by [Partition.Settle].
type Memory struct {
	// Fixed is the limit. Zero makes that twice the size of the node's rows, or leastDefault if that is more.
	// For that, a partition's rows count as at least leastRowBytes each.
	Fixed int64

	used, rows, partitions atomic.Int64
}

const (
	leastDefault = 8 << 30
	// leastRowBytes is there because a waiting row's entry is as large for a narrow row as for a wide one. If a cut
	// spills most rows, they cross raw, and the link falls further behind with each that changes meanwhile.
	leastRowBytes = 256
	// ticketsInWord is how many entries a feed is charged for at a time.
	ticketsInWord = 64

	// entryBytes is the most that a waiting row takes in one feed, with the collector's tenth.
	// A follower is charged for a place in a queue too, since it may come to lead.
	entryBytes                  = (int64(unsafe.Sizeof(pendingRow{})) + importanceBytes + queueBytes + mapBytes) * 11 / 10
	importanceBytes, queueBytes = 4, 48
	// mapBytes is a row's part of a ticketMap and of the one that it replaced.
	mapBytes = 28
	// goMapBytes is about what a floor, or a row that the receiver is ahead in, takes.
	goMapBytes = 64
)

// Limit returns the bytes that may be spent.
func (m *Memory) Limit() int64 {
	if m.Fixed > 0 {
		return m.Fixed
	}
	return max(leastDefault, m.forRows())
}

// forRows is the default limit of a node that has many rows.
func (m *Memory) forRows() int64 { return 2 * m.rows.Load() }

// Used returns the bytes now spent.
func (m *Memory) Used() int64 { return m.used.Load() }

// account is one partition's part of a Memory.
type account struct {
	memory     *Memory
	used, rows int64
}

func (a *account) free() int64 { return a.memory.Limit() - a.memory.Used() }

func (a *account) charge(bytes int64) {
	a.used += bytes
	a.memory.used.Add(bytes)
}

func (a *account) set(used, rows int64) {
	a.charge(used - a.used)
	a.memory.rows.Add(rows - a.rows)
	a.rows = rows
}

// admits reports whether the backlog may take one more row. A receiver that keeps
// up may use all the memory there is. Dense layers are few, and always fit.
func (f *Feed) admits(ref priority.Ref, floor row.Version) bool {
	p := f.partition
	if f.hasRoom(f.backlog.rows+1) || p.table(ref).ID().Dense() {
		return true
	}
	return min(floor, f.Frontier()) > p.overdue && (f.backlog.rows < int(f.reserved) || f.hasRoom(ticketsInWord))
}

// hasRoom reports whether so many entries are no more than the partition's part of what is
// free. So the longer a backlog grows, the sooner it stops, and it stops short of the limit.
// Switches share a buffer among ports this way (Choudhury and Hahne's dynamic thresholds).
func (f *Feed) hasRoom(entries int) bool {
	a := &f.partition.account
	return int64(entries)*entryBytes*a.memory.partitions.Load() <= a.free()
}

// reserve charges for the room that a ticket needs.
func (f *Feed) reserve(ticket priority.Ticket) {
	if ticket >= f.reserved {
		end := f.backlog.tickets.end()
		f.partition.account.charge(int64(end-f.reserved) * entryBytes)
		f.reserved = end
	}
}

// shed drops the overdue bases of feeds that have no session, until an eighth of the
// limit is spare. A feed that is cut off grows even once it takes no more rows: it is left
// alone with the bases that it shared, while the others, which move on, need new ones.
func (p *Partition) shed() {
	memory := p.account.memory
	allowed := memory.Limit() / 8 * 7
	if memory.Used() <= allowed {
		p.allowedBases = math.MaxInt64
		return
	}
	p.allowedBases = allowed / memory.partitions.Load()
	for _, f := range p.feeds {
		p.allowedBases -= int64(f.reserved) * entryBytes
	}
	left := p.step
	for _, f := range p.feeds {
		if f.backlog.floors.Lowest(p.overdue) < p.overdue {
			f.walks.shedding.begin(&f.backlog)
			f.continueShedding(&left)
		}
	}
}

func (f *Feed) continueShedding(left *work) {
	p := f.partition
	for ticket := range f.walks.shedding.tickets(&f.backlog, left) {
		if f.sender != nil || p.bases.bytes <= p.allowedBases {
			f.walks.shedding.stop()
			return
		}
		if entry := f.backlog.at(ticket); entry.base != 0 && entry.floor < p.overdue {
			*left -= changeWork * work(len(p.feeds))
			p.dropBase(entry.ref, entry.base)
		}
	}
}

// dropBase takes a base from all the feeds that share it.
func (p *Partition) dropBase(ref priority.Ref, name base) {
	for _, f := range p.feeds {
		if ticket, waiting := f.backlog.find(ref); waiting && f.backlog.at(ticket).base == name {
			f.backlog.at(ticket).base = 0
			p.bases.release(ref.Table, name)
		}
	}
}

// Settle gives back the room that has fallen out of use. Call it now and then. If
// room is short, rows that have been pending since before overdue give way to newer ones.
func (p *Partition) Settle(overdue row.Version) {
	p.overdue = overdue
	p.shed()
	used := p.bases.shrink() + p.log.bytes + p.shared.Shrink() + p.borrowed
	for _, f := range p.feeds {
		f.reserved = f.backlog.tickets.end()
		used += int64(f.reserved)*entryBytes + int64(f.backlog.floors.Len()+len(f.ahead))*goMapBytes + f.spill.size()
	}
	for _, closed := range p.closed {
		used += int64(closed.backlog.tickets.end()) * int64(unsafe.Sizeof(pendingRow{}))
	}
	rows, _, bytes := p.Rows.Size()
	p.account.set(used, max(bytes, int64(rows)*leastRowBytes))
}

// Borrow charges for so many bytes that are held outside the partition, in place of those that it was last given.
// It reports false if that is more than before, and the node is then over its limit.
func (p *Partition) Borrow(bytes int64) (fits bool) {
	more := bytes - p.borrowed
	p.account.charge(more)
	p.borrowed = bytes
	return more <= 0 || p.account.free() >= 0
}

// BaseBytes returns the size of the bases that are in use.
func (p *Partition) BaseBytes() int64 { return p.bases.bytes }
