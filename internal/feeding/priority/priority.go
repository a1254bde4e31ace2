// Package priority chooses which changed row a feed sends next.
//
// It decides order and nothing else. A bad choice costs freshness, and in the
// end readiness, but never a right answer: no promise depends on this package.
//
// The default policy gives each waiting row an index: what sending it is worth,
// for each byte (index.go). The rates in it are counted for each row (meter.go)
// and sharpened by watching similar rows (forecast.go). A row's turn comes when
// its index reaches a price, which is steered to fill the link (price.go). So a
// turn is known when the row is written, and plain queues replace sorting (calendar.go).
// Old rows override that order when they must (deadlines.go), or earlier where that
// is cheap (margin.go). A receiver that is past the bound gets an order of its own (recovery.go).
//
// Ages are measured in "targets": multiples of the staleness target. Rates are events in one target.
//
// Except under TopK, calls take constant time on average, whatever the backlog. A row costs 4 bytes,
// 4 more in each queue that hears of reads, and about 45 while it waits in one.
//
// It has no clock and no randomness, and is not safe for concurrent use. The
// caller holds one lock over a Planner and all of its queues.
package priority

import (
	"fmt"
	"time"

	"github.com/larkfeed/freshet/internal/storage/store"
)

// Policy is a way of ordering a feed's backlog.
type Policy uint8

const (
	// Priority meets deadlines first, and spends what they leave on the rows that matter most.
	Priority Policy = iota
	// OldestFirst sends rows in the order in which the receiver began to lack them.
	// On the reference workload its worst row was 157 s stale, against Priority's 585 s. It is not the default because its mean was 49 s
	// against 24 s, and its error twice as large (docs/results.md). Choose it for comparisons, or if only the worst row matters. See
	// journal/priority-index.md.
	OldestFirst
	// TopK is QuickUpdate's policy, kept for comparison. It holds no staleness bound.
	// It gains nothing that was measured: at its best settings, with raw rows, its mean staleness was 334 s, and oldest-first's 342 s.
	// So it is not the default. Choose it only to repeat that comparison. See journal/a-fair-top-k.md.
	TopK
)

var policyNames = [...]string{Priority: "priority", OldestFirst: "oldest-first", TopK: "top-k"}

// ParsePolicy is the inverse of String.
func ParsePolicy(name string) (Policy, error) {
	for policy, known := range policyNames {
		if known == name {
			return Policy(policy), nil
		}
	}
	return 0, fmt.Errorf("unknown policy %q: use priority, oldest-first or top-k", name)
}

func (p Policy) String() string {
	if int(p) >= len(policyNames) {
		return fmt.Sprintf("policy(%d)", uint8(p))
	}
	return policyNames[p]
}

// Ref names a row within a partition. Both numbers are small and dense.
type Ref struct {
	Table uint32
	Slot  uint32
}

// Place returns the number of the row's slab among those of all tables, and the row's number in it. Both are dense from zero.
func (r Ref) Place() (slab int, number uint32) {
	slab, number = store.Slot(r.Slot).Place()
	return int(r.Table)*store.Slabs + slab, number
}

// RefAt is the inverse of [Ref.Place].
func RefAt(slab int, number uint32) Ref {
	return Ref{Table: uint32(slab / store.Slabs), Slot: uint32(store.SlotAt(slab%store.Slabs, number))}
}

// SlabsOf returns a table's part of a list by [Ref.Place].
func SlabsOf[T any](list []T, table uint32) []T {
	first := int(table) * store.Slabs
	return list[min(first, len(list)):min(first+store.Slabs, len(list))]
}

// Ticket names a waiting row within one queue. The feed chooses tickets, keeps
// them small and dense, and may reuse one once it is popped or removed.
type Ticket uint32

// NoTicket stands for a row that is not waiting.
const NoTicket = ^Ticket(0)

// Choice is a row to send, with the table and the bytes that it was last put with.
type Choice struct {
	Ticket       Ticket
	Table, Bytes uint32
}

// Item describes a change that a receiver lacks.
type Item struct {
	Ref
	// Born is when the receiver began to lack the row. It is usually now,
	// but may be far in the past, or hugely negative if it is not known.
	Born time.Duration
	// Bytes is about what sending the row would cost.
	Bytes int
	// Distance is the squared distance from the receiver's value if HasBase.
	// If not, it is that of the last write alone, or zero if unknown.
	Distance float32
	HasBase  bool
	// New says that the receiver has no such row.
	New bool
	// Importance is the trainer's own measure of the last write, or zero.
	Importance float32
	// Skipped is how many writes this one stands for beside itself; see Sampling.
	Skipped uint8
}

// Queue orders the rows that one receiver lacks of one partition.
type Queue interface {
	// Put adds a row, or updates one that is waiting. Born may move earlier, never later.
	Put(now time.Duration, ticket Ticket, item Item)
	// Remove forgets a row. It does nothing if the ticket is not waiting.
	Remove(ticket Ticket)
	// Pop removes and returns the row to send next. bytesPerSecond is this
	// queue's share of the link, or +Inf. Only TopK holds rows back.
	Pop(now time.Duration, bytesPerSecond float64) (Choice, bool)
	// Read reports the receiver's sampled lookups of a row since its last report.
	// The ticket is the row's if it is waiting, and otherwise NoTicket.
	Read(now time.Duration, ref Ref, ticket Ticket, count float32)
	// Prefetch prepares for any use of some tickets, and PrefetchRows for a Read or for the Put of rows that are not waiting.
	Prefetch(tickets []Ticket)
	PrefetchRows(table uint32, slots []uint32)
	// Trim frees the memory that has fallen out of use, and returns what waiting rows still take. Call it now and then.
	Trim() (bytes int64)
	// Damaged reports whether a flipped bit has made the queue lose a row. It must then be replaced.
	Damaged() bool
}

// Pacer is a [Queue] that leaves rows until their deadlines.
type Pacer interface {
	// Hurry treats the rows born until now as having missed their deadlines.
	Hurry(now time.Duration)
	// Demand returns what the waiting rows need in order to meet their deadlines.
	Demand(now time.Duration) Demand
}
