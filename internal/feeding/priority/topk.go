package priority

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/storage/paged"
)

// QuickUpdate's defaults (NSDI 2024): 5% of the rows every 10 minutes, and all of them every 6 hours.
const (
	topShare         = 0.05
	roundsInSnapshot = 36
)

// The lists of a topK.
const (
	held = iota
	released
)

// topK is the TopK policy. Once a target it releases the rows that moved most.
// It sorts the backlog to find them, as the system that it stands for does.
//
// Two things favour it: its snapshots leave out unchanged rows, and rows that
// the receiver has never had, such as a first load, go at once.
type topK struct {
	planner   *Planner
	lists     lists
	moved     paged.Array[float32]
	rounds    int
	nextRound time.Duration
	started   bool
}

func newTopK(planner *Planner) *topK { return &topK{planner: planner, lists: newLists(2)} }

func (q *topK) Put(_ time.Duration, ticket Ticket, item Item) {
	moved := q.moved.At(uint32(ticket))
	if !q.lists.holds(ticket) {
		*moved = 0
		if item.New {
			q.lists.push(released, ticket)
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
		q.started, q.nextRound = true, now+q.planner.target
	}
	if now >= q.nextRound {
		q.nextRound = max(q.nextRound+q.planner.target, now)
		q.release()
	}
	ticket, found := q.lists.first(released)
	return ticket, found && q.lists.remove(ticket)
}

func (q *topK) release() {
	if q.rounds++; q.rounds%roundsInSnapshot == 0 {
		q.lists.splice(held, released)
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
	top := topShare * float64(q.planner.rows())
	for rank, ticket := range backlog {
		if float64(rank) < top {
			q.lists.push(released, ticket)
		} else {
			q.lists.push(held, ticket)
		}
	}
}

func (q *topK) Read(time.Duration, Ref, Ticket, float32) {}
