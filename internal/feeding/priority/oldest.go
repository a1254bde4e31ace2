package priority

import (
	"time"

	"github.com/larkfeed/freshet/internal/storage/paged"
)

// oldestFirst is the OldestFirst policy. Rows that are put as they are born
// leave in exactly that order, and others to within a tick.
type oldestFirst struct {
	tick  time.Duration
	wheel wheel
	born  paged.Array[time.Duration]
}

func newOldestFirst(target time.Duration) *oldestFirst {
	const ticksInTarget, targetsInWheel = 64, 4
	return &oldestFirst{tick: max(1, target/ticksInTarget), wheel: newWheel(ticksInTarget*targetsInWheel, 0)}
}

func (q *oldestFirst) Put(_ time.Duration, ticket Ticket, item Item) {
	born := q.born.At(uint32(ticket))
	if q.wheel.holds(ticket) && item.Born >= *born {
		return
	}
	*born = item.Born
	q.wheel.remove(ticket)
	q.wheel.add(ticket, int64(item.Born/q.tick))
}

func (q *oldestFirst) Remove(ticket Ticket) { q.wheel.remove(ticket) }

func (q *oldestFirst) Trim(end Ticket) {
	q.wheel.trim(end)
	q.born.Trim(uint32(end))
}

func (q *oldestFirst) Prefetch(Ticket) {}
func (q *oldestFirst) PrefetchRow(Ref) {}

func (q *oldestFirst) Pop(time.Duration, float64) (Ticket, bool) {
	ticket, _, found := q.wheel.earliest()
	if found {
		q.Remove(ticket)
	}
	return ticket, found
}

func (q *oldestFirst) Read(time.Duration, Ref, Ticket, float32) {}
