package priority

import (
	"slices"
	"testing"
	"time"
)

func TestRestoredRowsGoAheadOfAllButDeadlines(t *testing.T) {
	planner := NewPlanner(target, bound)
	queue, now := planner.NewQueue(Priority), time.Hour
	for slot, item := range []Item{
		{Born: now - time.Minute, Importance: 900},
		{Born: now, Importance: Undoing},
		{Born: now - target},
		{Born: now, Importance: Undoing},
	} {
		item.Ref, item.Bytes = Ref{Slot: uint32(slot)}, 100
		planner.Written(now, item.Ref)
		queue.Put(now, Ticket(slot), item)
	}
	queue.Read(now, Ref{Slot: 0}, 0, 1000)
	queue.Put(now, 3, Item{Ref: Ref{Slot: 3}, Born: now, Bytes: 100, Importance: 1}) // the trainer has gone on
	if order := drain(queue, now); !slices.Equal(order, []Ticket{2, 1, 3, 0}) {
		t.Errorf("the order is %v, want the overdue row, the restored ones, and then the hot one", order)
	}
}

func TestRestoredRowsGoAheadOfRowsThatAreDueEarly(t *testing.T) {
	planner := NewPlanner(target, bound)
	queue, now := planner.NewQueue(Priority), time.Hour
	queue.Put(now, 0, Item{Ref: Ref{Slot: 0}, Born: now - target/2, Bytes: 1 << 20})
	queue.Put(now, 1, Item{Ref: Ref{Slot: 1}, Born: now, Bytes: 100, Importance: Undoing})
	const narrowLink = 100 // on which the older row needs every byte from now on
	if first, _ := queue.Pop(now, narrowLink); first.Ticket != 1 {
		t.Error("a row that had half of its time left went first")
	}
}
