package priority

import (
	"testing"
	"time"
)

// A feed that has lost its session is never popped, but may still be told that rows have arrived by another way.
func TestRowsThatComeAndGoWithoutAPopLeaveLittleBehind(t *testing.T) {
	for _, policy := range []Policy{Priority, OldestFirst, TopK} {
		const staying = 10
		queue := NewPlanner(target, bound).NewQueue(policy)
		for i := range 300_000 {
			now, ticket := time.Duration(i)*20*time.Millisecond, Ticket(min(i, staying+i%50))
			queue.Put(now, ticket, Item{Ref: Ref{Slot: uint32(ticket)}, Born: now, New: true})
			if ticket >= staying {
				queue.Remove(ticket)
			}
		}
		if bytes := queue.Trim(); bytes > 512<<10 {
			t.Errorf("%v: %d rows take %d bytes", policy, staying, bytes)
		}
		if left := drain(queue, 2*time.Hour); len(left) != staying || queue.Damaged() {
			t.Errorf("%v: %d rows are left, of %d", policy, len(left), staying)
		}
	}
}

func TestABusyQueueNoticesThatItHasLostARow(t *testing.T) {
	q := NewPlanner(target, bound).NewQueue(Priority).(*scheduler)
	q.Put(0, 0, Item{})
	for _, c := range []*calendar{&q.deadlines.calendar, &q.turns} {
		c.settle()
		c.supply.at(c.queue(0).head).tickets[0] ^= 1 << 20
	}
	for ticket := Ticket(1); ticket <= 2; ticket++ {
		q.Put(time.Minute, ticket, Item{Ref: Ref{Slot: uint32(ticket)}, Born: time.Minute})
	}
	q.Pop(time.Minute, 1e6)
	q.Trim()
	if !q.Damaged() {
		t.Error("a row that would never be sent goes unnoticed")
	}
}
