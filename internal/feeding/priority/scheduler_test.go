package priority

import (
	"slices"
	"testing"
	"time"
)

const smallPartition = 6000

func workloadNamed(name string) workload {
	return workloads[slices.IndexFunc(workloads, func(w workload) bool { return w.name == name })]
}

// The trials are deterministic, so these limits are on order and not on speed.
func TestPriorityBeatsOldestFirstWithinTheTarget(t *testing.T) {
	for name, most := range map[string]struct{ mean, servedError float64 }{
		"reference": {0.55, 0.55}, "unrelated": {0.3, 0.2}, "trends": {0.65, 0.65}, "creeping": {0.7, 0.5},
		"burst": {0.6, 0.65}, "uneven-share": {0.55, 0.55}, "takeover": {0.6, 0.6}, "no-skew": {0.92, 0.7},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			got := newTrial(workloadNamed(name), Priority, smallPartition, 1).steady()
			plain := newTrial(workloadNamed(name), OldestFirst, smallPartition, 1).steady()
			if got.worst > target.Seconds() || got.mean > most.mean*plain.mean || got.servedError > most.servedError*plain.servedError {
				t.Errorf("got %+v, and oldest-first %+v", got, plain)
			}
		})
	}
}

func TestTheBoundIsDefendedWhenTheTargetIsOutOfReach(t *testing.T) {
	got := newTrial(workloadNamed("budget-0.6"), Priority, smallPartition, 1).steady()
	plain := newTrial(workloadNamed("budget-0.6"), OldestFirst, smallPartition, 1).steady()
	if plain.worst < target.Seconds() {
		t.Fatalf("the target was within reach: %+v", plain)
	}
	if got.worst > 0.95*bound.Seconds() || got.mean > 0.75*plain.mean {
		t.Errorf("got %+v, and oldest-first %+v", got, plain)
	}
}

func TestRecoveryIsQuickerThanOldestFirstAndDoesNotFlap(t *testing.T) {
	tight := reference("tight", func(w *workload) { w.raw, w.budget = true, 1.1 })
	for name, fault := range map[string]func(*trial){"cut": (*trial).cutOff, "empty": (*trial).empty} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ours, plain := newTrial(tight, Priority, smallPartition, 1), newTrial(tight, OldestFirst, smallPartition, 1)
			fault(ours)
			fault(plain)
			got, flaps := ours.recover(90)
			if want, _ := plain.recover(90); got > 0.9*want || flaps > 0 {
				t.Errorf("ready after %.1f min and %d flaps; oldest-first takes %.1f min", got, flaps, want)
			}
		})
	}
}

// waitOf runs a busy queue, adds one cold row as changed by a function, and
// returns how many seconds that row waits. during is called in each of them.
func waitOf(change func(*Planner, *Item), during func(t *trial, ref Ref, ticket Ticket)) int {
	t := newTrial(workloadNamed("reference"), Priority, smallPartition, 1)
	for t.second < 900 {
		t.advance(true, false)
	}
	slot := smallPartition - 1
	for t.rows[slot].waiting {
		slot--
	}
	t.write[slot], t.read[slot] = 0, 0
	t.sum()
	item := Item{Ref: Ref{Slot: uint32(slot)}, Born: t.now(), Bytes: 150, Distance: 1e-6, HasBase: true}
	change(t.planner, &item)
	t.rows[slot] = pendingRow{waiting: true, born: t.now(), drift: 1e-6}
	t.queue.Put(t.now(), Ticket(slot), item)
	for t.rows[slot].waiting {
		during(t, item.Ref, Ticket(slot))
		t.advance(true, false)
	}
	return t.second - 900
}

func TestWhatMakesAColdRowGoEarly(t *testing.T) {
	same, quiet := func(*Planner, *Item) {}, func(*trial, Ref, Ticket) {}
	usual := waitOf(same, quiet)
	if usual < 100 || usual > int(target.Seconds()) {
		t.Fatalf("a cold row waited %d s", usual)
	}
	for name, change := range map[string]func(*Planner, *Item){
		"new":         func(_ *Planner, item *Item) { item.New = true },
		"far moved":   func(_ *Planner, item *Item) { item.Distance = 1 },
		"cheap":       func(_ *Planner, item *Item) { item.Bytes = 5 },
		"heavy table": func(p *Planner, item *Item) { item.Table = 1; p.SetWeight(1, 100) },
	} {
		if got := waitOf(change, quiet); got > usual/10 {
			t.Errorf("%s: waited %d s, against the usual %d", name, got, usual)
		}
	}
	trending := func(t *trial, ref Ref, ticket Ticket) {
		if t.second%reportSeconds == reportSeconds-1 {
			t.queue.Read(t.now(), ref, ticket, 10)
		}
	}
	if got := waitOf(same, trending); got > 60 {
		t.Errorf("a row that began to be read waited %d s", got)
	}
}

func TestImportanceOutranksDistance(t *testing.T) {
	planner := NewPlanner(target, bound)
	queue, now := planner.NewQueue(Priority), time.Duration(0)
	var order []Ticket
	for range 5 { // the first rounds show what importance is usual
		for slot, importance := range []float32{1, 1, 900, 1} {
			ref := Ref{Slot: uint32(slot)}
			planner.Written(now, ref)
			queue.Put(now, Ticket(slot), Item{Ref: ref, Born: now, Bytes: 100, Distance: 1 / importance, Importance: importance})
			now += time.Second
		}
		now += 20 * time.Second
		order = drain(queue, now)
	}
	if order[0] != 2 {
		t.Errorf("order %v, want row 2 first", order)
	}
}

// A queue that is told the receiver's known must do about as well as one that has heard every report.
func TestARecalledHistoryIsNearlyAsGoodAsOneHeard(t *testing.T) {
	t.Parallel()
	after := func(takeover, recall bool) float64 {
		trial := newTrial(reference("reference", nil), Priority, 30_000, 1)
		for trial.second < 1800 {
			trial.advance(true, false)
		}
		known := trial.queue.(*scheduler).forecast.ReadRates
		known.planner = trial.planner
		if takeover {
			trial.queue = trial.planner.NewQueue(Priority)
		}
		for slot, row := range trial.rows {
			ticket, ref := NoTicket, Ref{Slot: uint32(slot)}
			if row.waiting {
				ticket = Ticket(slot)
				trial.put(slot)
			}
			if span := known.Span(trial.now()); recall && known.Rate(trial.now(), ref) > 0 {
				trial.queue.(Listener).Recall(trial.now(), ref, ticket, span*known.Rate(trial.now(), ref), span)
			}
		}
		for trial.second < 3000 {
			trial.advance(true, true)
		}
		return trial.stale / trial.reading
	}
	heard, relearnt, recalled := after(false, false), after(true, false), after(true, true)
	if recalled-heard > (relearnt-heard)/2 {
		t.Errorf("mean staleness is %.1f s with no takeover, %.1f after one, and %.1f with a recall", heard, relearnt, recalled)
	}
}

// At a cold start the first price is far too low, so every row is overdue for a while.
func TestAnOverdueRowIsNotSetBackByItsOwnWrites(t *testing.T) {
	const hot, flood = 100, 2000
	for name, isNew := range map[string]bool{"new": true, "held": false} {
		t.Run(name, func(t *testing.T) {
			planner := NewPlanner(target, bound)
			queue, now := planner.NewQueue(Priority), time.Duration(0)
			put := func(slot uint32) {
				queue.Put(now, Ticket(slot), Item{Ref: Ref{Slot: slot}, Born: now, Bytes: 100, New: isNew})
			}
			put(flood)
			queue.Pop(now, 10_000) // sets the price by a row that has not waited
			for slot := range uint32(flood) {
				now += 10 * time.Millisecond
				planner.Created(now, Ref{Slot: slot})
				put(slot)
			}
			for sent := range flood / 2 {
				now += 10 * time.Millisecond
				if choice, _ := queue.Pop(now, 10_000); choice.Ticket == hot {
					return
				} else if sent%10 == 0 {
					planner.Written(now, Ref{Slot: hot})
					put(hot)
				}
			}
			t.Errorf("an often written row that came %dth still waits after %d rows", hot, flood/2)
		})
	}
}
