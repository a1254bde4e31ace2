package priority

import (
	"cmp"
	"slices"
	"time"
)

// TopKSchedule says how often the TopK policy selects rows, and how many.
type TopKSchedule struct {
	Every time.Duration
	// Share is the part of all rows that a round selects, at most.
	Share float64
}

// DefaultSchedule returns the schedule that was found to suit TopK best: see journal/a-fair-top-k.md.
// QuickUpdate's own are 5% of the rows every 10 minutes (NSDI 2024).
func DefaultSchedule(target time.Duration) TopKSchedule {
	return TopKSchedule{Every: target / 40, Share: 0.01}
}

// snapshotTargets is how many targets pass between the selections of every row: QuickUpdate's 6 hours.
const snapshotTargets = 36

// The keys of a topK's calendars.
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
	planner *Planner
	// lists has the rows that are held, and those that are selected.
	lists                       [2]calendar
	rows                        byTicket[ranked]
	count                       int
	started                     bool
	nextSelection, nextSnapshot time.Duration
}

// ranked is a waiting row. bytes is never zero.
type ranked struct {
	moved        float32
	table, bytes uint32
	list         int32
}

func newTopK(planner *Planner) *topK {
	q := &topK{planner: planner}
	q.lists = [2]calendar{newCalendar(q, 1), newCalendar(q, 1)}
	return q
}

func (q *topK) key(ticket Ticket) (list int64, present bool) {
	row := q.rows.Get(uint32(ticket))
	return int64(row.list), row.bytes != 0
}

func (q *topK) Put(_ time.Duration, ticket Ticket, item Item) {
	row := q.rows.Get(uint32(ticket))
	wasWaiting := row.bytes != 0
	row.table, row.bytes = item.Table, uint32(max(1, item.Bytes))
	switch {
	case item.Importance > 0:
		row.moved += item.Importance
	case item.HasBase:
		row.moved = item.Distance
	default:
		row.moved += item.Distance
	}
	*q.rows.At(uint32(ticket)) = row
	if wasWaiting {
		return
	}
	q.rows.add(ticket)
	q.count++
	if item.New {
		q.file(ticket, selected)
	} else {
		q.file(ticket, held)
	}
}

func (q *topK) file(ticket Ticket, list int32) {
	row := q.rows.Get(uint32(ticket))
	row.list = list
	*q.rows.At(uint32(ticket)) = row
	q.lists[list].add(ticket, int64(list), q.count)
}

func (q *topK) Remove(ticket Ticket) {
	if _, present := q.key(ticket); present {
		q.rows.remove(ticket)
		q.count--
	}
}

func (q *topK) Trim() (bytes int64) {
	return q.rows.trim() + q.lists[held].trim() + q.lists[selected].trim()
}

// Damaged is never true, since this policy holds rows back for any time.
func (q *topK) Damaged() bool { return false }

func (q *topK) Prefetch(tickets []Ticket) { q.rows.prefetch(tickets) }

func (q *topK) PrefetchRows(uint32, []uint32) {}

func (q *topK) Pop(now time.Duration, _ float64) (Choice, bool) {
	if !q.started {
		q.started = true
		q.nextSelection = now + q.planner.schedule.Every
		q.nextSnapshot = now + snapshotTargets*q.planner.target
	}
	if now >= q.nextSelection {
		q.nextSelection = max(q.nextSelection+q.planner.schedule.Every, now)
		q.selectRows(now)
	}
	ticket, found := q.lists[selected].first()
	if !found {
		return Choice{}, false
	}
	row := q.rows.Get(uint32(ticket))
	q.lists[selected].dropFirst()
	q.Remove(ticket)
	return Choice{Ticket: ticket, Table: row.table, Bytes: row.bytes}, true
}

func (q *topK) selectRows(now time.Duration) {
	var backlog []Ticket
	seen := map[Ticket]bool{} // a row that was removed and put again has two entries
	for ticket, found := q.lists[held].first(); found; ticket, found = q.lists[held].first() {
		q.lists[held].dropFirst()
		if !seen[ticket] {
			seen[ticket] = true
			backlog = append(backlog, ticket)
		}
	}
	top := q.planner.schedule.Share * float64(q.planner.rows())
	if now >= q.nextSnapshot {
		q.nextSnapshot = now + snapshotTargets*q.planner.target
		top = float64(len(backlog))
	} else {
		slices.SortFunc(backlog, func(a, b Ticket) int {
			return cmp.Compare(q.rows.Get(uint32(b)).moved, q.rows.Get(uint32(a)).moved)
		})
	}
	for rank, ticket := range backlog {
		if float64(rank) < top {
			q.file(ticket, selected)
		} else {
			q.file(ticket, held)
		}
	}
}

func (q *topK) Read(time.Duration, Ref, Ticket, float32) {}
