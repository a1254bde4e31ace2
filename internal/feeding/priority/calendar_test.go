package priority

import (
	"cmp"
	"math/rand/v2"
	"slices"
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

// keys is the owner of a calendar in which each ticket is filed once.
type keys []int64

func (k *keys) key(ticket Ticket) (int64, bool) { return (*k)[ticket], true }
func (k *keys) Prefetch([]Ticket)               {}

func TestACalendarKeepsItsOrderHoweverAddsAndTakesAlternate(t *testing.T) {
	random, owner := rand.New(rand.NewPCG(1, 2)), new(keys)
	c := newCalendar(owner, 64)
	var waiting []Ticket
	for range 2000 {
		for range random.IntN(1 << random.IntN(8)) {
			ticket := Ticket(len(*owner))
			*owner, waiting = append(*owner, random.Int64N(64)), append(waiting, ticket)
			c.add(ticket, (*owner)[ticket], len(waiting))
		}
		slices.SortStableFunc(waiting, func(a, b Ticket) int { return cmp.Compare((*owner)[a], (*owner)[b]) })
		for range min(random.IntN(1<<random.IntN(8)), len(waiting)) {
			if ticket, _ := c.first(); ticket != waiting[0] {
				t.Fatalf("row %d with key %d came before row %d with key %d", ticket, (*owner)[ticket], waiting[0], (*owner)[waiting[0]])
			}
			c.dropFirst()
			waiting = waiting[1:]
		}
		c.trim()
	}
}

func TestACalendarThatNeverEmptiesGivesBackTheMemoryOfABurst(t *testing.T) {
	const burst, steady = 100_000, 100
	owner := make(keys, 2*burst)
	c := newCalendar(&owner, 1)
	for ticket := range Ticket(2 * burst) {
		c.add(ticket, 0, burst)
		for ticket >= burst && c.entries > steady {
			c.dropFirst()
		}
	}
	if c.trim(); c.trim() > 16<<10 {
		t.Errorf("%d rows take %d bytes", steady, c.trim())
	}
}
