package priority

import (
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

const (
	target = 10 * time.Minute
	bound  = 15 * time.Minute
)

func drain(queue Queue, now time.Duration) (order []Ticket) {
	for {
		choice, found := queue.Pop(now, 1e6)
		ticket := choice.Ticket
		if !found {
			return order
		}
		order = append(order, ticket)
	}
}

func TestPolicyNamesRoundTrip(t *testing.T) {
	for _, policy := range []Policy{Priority, OldestFirst, TopK} {
		if got, err := ParsePolicy(policy.String()); got != policy || err != nil {
			t.Errorf("%v came back as %v, %v", policy, got, err)
		}
	}
	if _, err := ParsePolicy("newest"); err == nil {
		t.Error("an unknown policy was accepted")
	}
}

// Whatever a feed does, a queue returns each waiting ticket once, and no other.
func TestNoTicketIsLostOrInvented(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		planner := NewPlanner(target, rapid.SampledFrom([]time.Duration{0, bound}).Draw(t, "bound"))
		queue := planner.NewQueue(rapid.SampledFrom([]Policy{Priority, OldestFirst}).Draw(t, "policy"))
		now, waiting := time.Duration(0), map[Ticket]bool{}
		tickets := rapid.Map(rapid.Uint32Range(0, 30), func(n uint32) Ticket { return Ticket(n) })
		amounts := rapid.SampledFrom([]float32{0, 1e-30, 1e-3, 1, 1e30, float32(math.Inf(1)), float32(math.NaN())})
		spans := rapid.SampledFrom([]time.Duration{0, 0, time.Second, time.Minute, target, bound, 1000 * time.Hour})
		refOf := func(ticket Ticket) Ref { return Ref{Table: uint32(ticket % 2), Slot: uint32(ticket / 2)} }
		t.Repeat(map[string]func(*rapid.T){
			"wait": func(t *rapid.T) { now += spans.Draw(t, "span") },
			"put": func(t *rapid.T) {
				ticket := tickets.Draw(t, "ticket")
				item := Item{
					Ref: refOf(ticket), Born: now - spans.Draw(t, "age"), Bytes: rapid.IntRange(0, 1<<26).Draw(t, "bytes"),
					Distance: amounts.Draw(t, "distance"), Importance: amounts.Draw(t, "importance"),
					HasBase: rapid.Bool().Draw(t, "base"), New: rapid.Bool().Draw(t, "new"),
				}
				if rapid.IntRange(0, 9).Draw(t, "unknown") == 9 {
					item.Born = math.MinInt64
				}
				planner.Written(now, item.Ref)
				queue.Put(now, ticket, item)
				waiting[ticket] = true
			},
			"read": func(t *rapid.T) {
				ticket := tickets.Draw(t, "row")
				ref := refOf(ticket)
				if !waiting[ticket] {
					ticket = NoTicket
				}
				queue.Read(now, ref, ticket, amounts.Draw(t, "count"))
			},
			"trim": func(t *rapid.T) {
				queue.Trim()
				if queue.Damaged() {
					t.Fatal("the queue takes itself for damaged")
				}
			},
			"weigh": func(t *rapid.T) { planner.SetWeight(0, float64(amounts.Draw(t, "weight"))) },
			"remove": func(t *rapid.T) {
				ticket := tickets.Draw(t, "ticket")
				queue.Remove(ticket)
				delete(waiting, ticket)
			},
			"pop": func(t *rapid.T) {
				choice, found := queue.Pop(now, rapid.SampledFrom([]float64{0, 1, 1e6, math.Inf(1)}).Draw(t, "rate"))
				ticket := choice.Ticket
				if found != (len(waiting) > 0) || found && !waiting[ticket] {
					t.Fatalf("popped %d, %v from %v", ticket, found, waiting)
				}
				if found {
					delete(waiting, ticket)
				}
			},
		})
		if left := drain(queue, now); len(left) != len(waiting) {
			t.Fatalf("drained %v from %v", left, waiting)
		}
	})
}

func TestOldestFirstGoesByBirth(t *testing.T) {
	queue, now := NewPlanner(target, bound).NewQueue(OldestFirst), time.Hour
	for ticket, born := range []time.Duration{now, now - time.Minute, now, math.MinInt64, now} {
		queue.Put(now, Ticket(ticket), Item{Born: born})
	}
	queue.Put(now, 0, Item{Born: now})          // another write keeps the row's place
	queue.Put(now, 4, Item{Born: now - target}) // an earlier birth moves it up
	if got, want := drain(queue, now), []Ticket{3, 4, 1, 0, 2}; !slices.Equal(got, want) {
		t.Errorf("order %v, want %v", got, want)
	}
}

func TestTopKSendsTheFarthestMovedAndStarvesTheRest(t *testing.T) {
	planner := NewPlanner(target, 0)
	planner.SetSchedule(TopKSchedule{Every: target, Share: 0.05})
	queue := planner.NewQueue(TopK)
	for slot := range uint32(40) {
		planner.Written(0, Ref{Slot: slot})
		queue.Put(0, Ticket(slot), Item{Ref: Ref{Slot: slot}, Distance: float32(slot), HasBase: true})
	}
	if early := drain(queue, 0); len(early) > 0 {
		t.Fatalf("sent %v before the first round", early)
	}
	for round := 1; round < snapshotTargets; round++ {
		now := time.Duration(round) * target
		if got, want := drain(queue, now), []Ticket{39, 38}; !slices.Equal(got, want) {
			t.Fatalf("round %d sent %v, want %v", round, got, want)
		}
		queue.Put(now, 38, Item{Distance: 100, HasBase: true})
		queue.Put(now, 39, Item{Distance: 200, HasBase: true})
	}
	if got := drain(queue, snapshotTargets*target); len(got) != 40 {
		t.Errorf("the snapshot sent %d rows of 40", len(got))
	}
}
