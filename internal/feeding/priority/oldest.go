package priority

import (
	"time"
)

// oldestFirst is the OldestFirst policy. Rows that are put as they are born
// leave in exactly that order, and others to within a tick.
type oldestFirst struct {
	tick    time.Duration
	now     int64
	births  calendar
	rows    byTicket[dated]
	count   int
	damaged bool
}

// dated is a waiting row. bytes is never zero.
type dated struct {
	born         uint32 // the low bits of a tick
	table, bytes uint32
}

func newOldestFirst(target time.Duration) *oldestFirst {
	const ticksInTarget, targetsInCalendar = 64, 4
	q := &oldestFirst{tick: max(1, target/ticksInTarget)}
	q.births = newCalendar(q, ticksInTarget*targetsInCalendar)
	return q
}

func (q *oldestFirst) key(ticket Ticket) (born int64, present bool) {
	row := q.rows.Get(uint32(ticket))
	return q.now - int64(uint32(q.now)-row.born), row.bytes != 0
}

func (q *oldestFirst) Put(now time.Duration, ticket Ticket, item Item) {
	q.now = max(q.now, int64(now/q.tick))
	born := min(q.now, max(int64(item.Born/q.tick), q.now-oldestBirth))
	was, present := q.key(ticket)
	if present {
		born = min(born, was)
	} else {
		q.rows.add(ticket)
		q.count++
	}
	*q.rows.At(uint32(ticket)) = dated{born: uint32(born), table: item.Table, bytes: uint32(max(1, item.Bytes))}
	if !present || born < was {
		q.births.add(ticket, born, q.count)
	}
}

func (q *oldestFirst) Remove(ticket Ticket) {
	if _, present := q.key(ticket); present {
		q.rows.remove(ticket)
		q.count--
	}
}

func (q *oldestFirst) Pop(time.Duration, float64) (Choice, bool) {
	if q.count == 0 {
		return Choice{}, false
	}
	ticket, found := q.births.first()
	if !found {
		q.damaged = true
		return Choice{}, false
	}
	row := q.rows.Get(uint32(ticket))
	q.births.dropFirst()
	q.Remove(ticket)
	return Choice{Ticket: ticket, Table: row.table, Bytes: row.bytes}, true
}

func (q *oldestFirst) Trim() (bytes int64) {
	if q.count == 0 {
		q.births.clear()
	}
	return q.rows.trim() + q.births.trim()
}

func (q *oldestFirst) Damaged() bool { return q.damaged }

func (q *oldestFirst) Prefetch(tickets []Ticket) { q.rows.prefetch(tickets) }

func (q *oldestFirst) PrefetchRows(uint32, []uint32) {}

func (q *oldestFirst) Read(time.Duration, Ref, Ticket, float32) {}
