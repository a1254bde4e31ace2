package feed

import (
	"sync/atomic"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Memory limits what all of a node's feeds keep of the rows that their receivers lack: entries, places in
// queues, and bases. Near the limit bases give way (package backlog). At the limit entries do (overflow.go).
//
// A partition is charged for the room that it has made, used or not, since that
// is what is resident. Most growth is charged at once, and the rest by [Partition.Settle].
type Memory struct {
	// Fixed is the limit. Proportional makes that four thirds of the size of the node's rows, and so does zero, but with at least leastDefault.
	Fixed int64

	used, rows, partitions atomic.Int64
	// available is what the process has room for, whatever Fixed says. It is zero if that is not known.
	available atomic.Int64
	// lentToRedo is what redo logs have borrowed, of at most forRedo. That is apart from the limit.
	lentToRedo, forRedo atomic.Int64
}

// Proportional is a value of Memory.Fixed.
const Proportional = -1

const (
	leastDefault = 8 << 30
	// leastForPartition is the least of a Proportional limit.
	leastForPartition = 1 << 20
	// leastRowBytes is what a narrower row counts as, since its entries are as large as any. If a cut leaves
	// most rows without bases, they cross whole, and the link falls further behind with each that changes meanwhile.
	leastRowBytes = 288
	// goMapBytes is about what a row that the receiver is ahead in takes.
	goMapBytes = 64
	// mostForRedo is about ten seconds of the fastest stream that a relay imports.
	mostForRedo = 1 << 30
)

// Limit returns the bytes that may be spent.
func (m *Memory) Limit() int64 {
	if available := m.available.Load(); available > 0 {
		return min(available, m.configured())
	}
	return m.configured()
}

// SetSpare says how much more memory the process can take. Losing bases slows a recovery, but being killed for memory loses them all.
func (m *Memory) SetSpare(bytes int64) {
	m.available.Store(max(m.Used()+bytes, leastForPartition*max(1, m.partitions.Load())))
	m.forRedo.Store(min((m.lentToRedo.Load()+bytes)/2, mostForRedo))
}

// lendToRedo counts more bytes, or fewer, that wait for the disk. It reports false if they have grown
// beyond half of the spare memory. So a disk may stall for seconds, but one that hangs costs the log and not the node.
func (m *Memory) lendToRedo(more int64) bool {
	return m.lentToRedo.Add(more) <= m.forRedo.Load() || more < 0
}

func (m *Memory) configured() int64 {
	if m.Fixed > 0 {
		return m.Fixed
	}
	if m.Fixed == Proportional {
		return max(leastForPartition*m.partitions.Load(), m.forRows())
	}
	return max(leastDefault, m.forRows())
}

// forRows is the default limit of a node that has many rows.
func (m *Memory) forRows() int64 { return m.rows.Load() / 3 * 4 }

// Used returns the bytes now spent.
func (m *Memory) Used() int64 { return m.used.Load() }

// account is one partition's part of a Memory. It implements backlog.Account.
type account struct {
	memory *Memory
	used   int64
	// rows is the size of the partition's rows at the last Settle, as if none were under leastRowBytes.
	rows int64
}

func (a *account) Limit() int64      { return a.memory.Limit() }
func (a *account) Used() int64       { return a.memory.Used() }
func (a *account) Partitions() int64 { return max(1, a.memory.partitions.Load()) }

func (a *account) Charge(bytes int64) {
	a.used += bytes
	a.memory.used.Add(bytes)
}

func (a *account) free() int64 { return a.Limit() - a.Used() }

// hasRoom reports whether so many bytes are no more than the partition's part of what is free.
func (a *account) hasRoom(bytes int64) bool { return bytes*a.Partitions() <= a.free() }

func (a *account) set(used, rows int64) {
	a.Charge(used - a.used)
	a.memory.rows.Add(rows - a.rows)
	a.rows = rows
}

// Settle gives back the room that has fallen out of use. Call it now and then. If room
// is short, the bases of rows that have been pending since before overdue give way first.
func (p *Partition) Settle(overdue row.Version) {
	others, bases := p.backlogs.Trim()
	if others > 0 {
		others += p.planner.MeterBytes() // which serves only to order the backlogs
	}
	others += p.log.bytes() + p.log.recodedBytes + p.log.PastBytes() + p.shared.Shrink() + p.borrowed
	for _, f := range p.feeds {
		others += f.order.queue.Trim() + int64(len(f.ahead))*goMapBytes
		f.chargedEntries = f.entries()
		f.backlog.Connected = f.sender != nil
	}
	rows, _, bytes := p.Rows.Size()
	p.account.set(others+bases, max(bytes, int64(rows)*leastRowBytes))
	p.backlogs.Settle(overdue, others)
	for _, f := range p.feeds {
		if f.sender == nil && p.backlogs.IsCrowded() {
			f.walks.beginEvicting(overdue)
		}
	}
	left := p.step
	p.backlogs.Step(&left)
}

// Borrow charges for so many bytes that are held outside the partition, in place of those that it was last given.
// It reports false if that is more than before, and the node is then over its limit.
func (p *Partition) Borrow(bytes int64) (fits bool) {
	more := bytes - p.borrowed
	p.account.Charge(more)
	p.borrowed = bytes
	return more <= 0 || p.account.free() >= 0
}

// BaseBytes returns the size of the bases that are in use.
func (p *Partition) BaseBytes() int64 { return p.backlogs.BaseBytes() }
