package priority

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/storage/paged"
)

// Rounds says how often the TopK policy selects rows, and how many.
type Rounds struct {
	Every time.Duration
	// Share is the part of all rows that a round selects, at most.
	Share float64
}

// DefaultRounds returns the rounds that were found to suit TopK best: see journal/a-fair-top-k.md.
// QuickUpdate's own are 5% of the rows every 10 minutes (NSDI 2024).
func DefaultRounds(target time.Duration) Rounds {
	return Rounds{Every: target / 40, Share: 0.01}
}

// snapshotTargets is how many targets pass between the rounds that select every row: QuickUpdate's 6 hours.
const snapshotTargets = 36

// The lists of a topK.
const (
	held = iota
	selected
)

// topK is the TopK policy. In each round it selects the rows that moved most.
// It sorts the backlog to find them, as the system that it stands for does.
//
// Two things favour it: its snapshots leave out unchanged rows, and rows that
// the receiver has never had, such as a first load, go at once.
type topK struct {
	planner                 *Planner
	lists                   lists
	moved                   paged.Array[float32]
	started                 bool
	nextRound, nextSnapshot time.Duration
}

func newTopK(planner *Planner) *topK { return &topK{planner: planner, lists: newLists(2)} }

func (q *topK) Put(_ time.Duration, ticket Ticket, item Item) {
	moved := q.moved.At(uint32(ticket))
	if !q.lists.holds(ticket) {
		*moved = 0
		if item.New {
			q.lists.push(selected, ticket)
		} else {
			q.lists.push(held, ticket)
		}
	}
	switch {
	case item.Importance > 0:
		*moved += item.Importance
	case item.HasBase:
		*moved = item.Distance
	default:
		*moved += item.Distance
	}
}

func (q *topK) Remove(ticket Ticket) { q.lists.remove(ticket) }

func (q *topK) Trim(end Ticket) {
	q.lists.trim(end)
	q.moved.Trim(uint32(end))
}

func (q *topK) Prefetch(Ticket) {}
func (q *topK) PrefetchRow(Ref) {}

func (q *topK) Pop(now time.Duration, _ float64) (Ticket, bool) {
	if !q.started {
		q.started = true
		q.nextRound = now + q.planner.rounds.Every
		q.nextSnapshot = now + snapshotTargets*q.planner.target
	}
	if now >= q.nextRound {
		q.nextRound = max(q.nextRound+q.planner.rounds.Every, now)
		q.selectRows(now)
	}
	ticket, found := q.lists.first(selected)
	return ticket, found && q.lists.remove(ticket)
}

func (q *topK) selectRows(now time.Duration) {
	if now >= q.nextSnapshot {
		q.nextSnapshot = now + snapshotTargets*q.planner.target
		q.lists.splice(held, selected)
		return
	}
	var backlog []Ticket
	for ticket, found := q.lists.first(held); found; ticket, found = q.lists.first(held) {
		q.lists.remove(ticket)
		backlog = append(backlog, ticket)
	}
	slices.SortFunc(backlog, func(a, b Ticket) int {
		return cmp.Compare(*q.moved.At(uint32(b)), *q.moved.At(uint32(a)))
	})
	top := q.planner.rounds.Share * float64(q.planner.rows())
	for rank, ticket := range backlog {
		if float64(rank) < top {
			q.lists.push(selected, ticket)
		} else {
			q.lists.push(held, ticket)
		}
	}
}

func (q *topK) Read(time.Duration, Ref, Ticket, float32) {}
