package feed

import (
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
	Fixed int64

	used, rows, partitions atomic.Int64
}

const (
	leastDefault = 8 << 30
	// ticketsInWord is how many entries a feed is charged for at a time.
	ticketsInWord = 64

	// entryBytes is what an entry takes in a roll, with its importance, and its part of a ticketMap and of the one that it replaced.
	entryBytes = int64(unsafe.Sizeof(lack{})) + 4 + 28
	// queueBytes is what it takes in each of the roll's queues, whether or not it waits there.
	// A follower is charged for that too, since it may come to lead.
	queueBytes = 48
	// goMapBytes is about what a floor, or a row that the receiver is ahead in, takes.
	goMapBytes = 64
)

// Limit returns the bytes that may be spent.
func (m *Memory) Limit() int64 {
	if m.Fixed > 0 {
		return m.Fixed
	}
	return max(leastDefault, 2*m.rows.Load())
}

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

// ticketBytes is the most that a ticket takes in a roll of so many feeds, with the collector's tenth.
func ticketBytes(feeds int) int64 { return (entryBytes + int64(feeds)*queueBytes) * 11 / 10 }

func (r *roll) charged() int64 { return int64(r.reserved) * ticketBytes(len(r.feeds)) }

// admits reports whether the backlog may take one more row. A receiver that keeps
// up may use all the memory there is. Dense layers are few, and always fit.
func (f *Feed) admits(ref priority.Ref, floor row.Version) bool {
	p, r := f.partition, f.backlog.roll
	if f.hasRoom(f.backlog.rows+1) || p.table(ref).ID().Dense() {
		return true
	}
	return min(floor, f.Frontier()) > p.overdue && (r.count < int(r.reserved) || f.hasRoom(ticketsInWord*len(r.feeds)))
}

// hasRoom reports whether so many entries are no more than the partition's part of what is
// free. So the longer a backlog grows, the sooner it stops, and it stops short of the limit.
// Switches share a buffer among ports this way (Choudhury and Hahne's dynamic thresholds).
func (f *Feed) hasRoom(entries int) bool {
	a := &f.partition.account
	return int64(entries)*ticketBytes(1)*a.memory.partitions.Load() <= a.free()
}

// reserve charges for the room that a ticket needs.
func (p *Partition) reserve(r *roll, ticket priority.Ticket) {
	if ticket >= r.reserved {
		before := r.charged()
		r.reserved = r.tickets.end()
		p.account.charge(r.charged() - before)
	}
}

// shed drops the overdue bases of feeds that have no session, until an eighth of the
// limit is spare. A feed that is cut off grows even once it takes no more rows: it is left
// alone with the bases that it shared, while the others, which move on, need new ones.
func (p *Partition) shed() {
	memory := p.account.memory
	allowed := memory.Limit() / 8 * 7
	if memory.Used() <= allowed {
		return
	}
	allowed /= memory.partitions.Load()
	for _, r := range p.rolls {
		allowed -= r.charged()
	}
	for _, f := range p.feeds {
		if f.sender != nil || f.backlog.floors.Lowest(p.overdue) == p.overdue {
			continue
		}
		for ticket, entry := range f.backlog.from(0) {
			if p.bases.bytes <= allowed {
				return
			}
			if entry.floor < p.overdue {
				p.bases.release(entry.ref.Table, entry.base)
				f.backlog.at(ticket).base = 0
			}
		}
	}
}

// Settle gives back the room that has fallen out of use. Call it now and then. If
// room is short, rows that have been lacked since before overdue give way to newer ones.
func (p *Partition) Settle(overdue row.Version) {
	p.overdue = overdue
	p.shed()
	used := p.bases.shrink()
	for _, r := range p.rolls {
		r.reserved = r.tickets.end()
		used += r.charged()
	}
	for _, f := range p.feeds {
		used += int64(f.backlog.floors.Len()+len(f.ahead))*goMapBytes + f.spill.size()
	}
	_, _, rows := p.Rows.Size()
	p.account.set(used, rows)
}

// BaseBytes returns the size of the bases that are in use.
func (p *Partition) BaseBytes() int64 { return p.bases.bytes }
