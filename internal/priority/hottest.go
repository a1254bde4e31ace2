package priority

import (
	"math"
	"time"
)

// hottestFirst is the Priority policy. A row that is close to the target goes
// first. Otherwise a row's wait shrinks with the writes that it has missed.
type hottestFirst struct {
	planner *Planner
	byAge   *oldestFirst
	byTurn  wheel
	writes  paged[float32]
}

func newHottestFirst(planner *Planner) *hottestFirst {
	return &hottestFirst{planner: planner, byAge: newOldestFirst(planner.target), byTurn: newWheel(256)}
}

func (q *hottestFirst) deadline() time.Duration { return q.planner.target * 9 / 10 }

func (q *hottestFirst) Put(now time.Duration, ticket Ticket, item Item) {
	writes := q.writes.at(uint32(ticket))
	if !q.byTurn.remove(ticket) {
		*writes = 0
	}
	*writes++
	q.byAge.Put(now, ticket, item)
	worth := float64(*writes) * q.planner.table(item.Table).weight
	wait := time.Duration(float64(q.deadline()) / math.Max(1, worth))
	q.byTurn.add(ticket, int64((item.Born+wait)/q.byAge.tick))
}

func (q *hottestFirst) Remove(ticket Ticket) {
	q.byAge.Remove(ticket)
	q.byTurn.remove(ticket)
}

func (q *hottestFirst) Pop(now time.Duration, _ float64) (Ticket, bool) {
	ticket, _, found := q.byAge.wheel.earliest()
	if !found {
		return 0, false
	}
	if *q.byAge.born.at(uint32(ticket)) > now-q.deadline() {
		ticket, _, _ = q.byTurn.earliest()
	}
	q.Remove(ticket)
	return ticket, true
}

func (q *hottestFirst) Read(time.Duration, Ref, float32) {}
