package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// readerOf returns a reader of stand-ins, and the count of their calls.
func readerOf(t *testing.T, hedge time.Duration, hosts ...scenarioHost) (*Reader, *atomic.Int64) {
	reader, calls := &Reader{connections: &connections{}, release: "base"}, new(atomic.Int64)
	reader.routes.Store(scenarioRoutes(t, hosts, calls, false))
	reader.SetHedge(hedge)
	t.Cleanup(func() {
		for _, host := range reader.routes.Load().holders[0] {
			if host.load.inFlight != 0 {
				t.Errorf("%d calls still count as in flight", host.load.inFlight)
			}
		}
	})
	return reader, calls
}

func lookUpWithin(t *testing.T, reader *Reader, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, err := reader.Lookup(ctx, "items", []uint64{1})
	return err
}

func TestRetriesAndHedgesStopWhileEveryHostIsOverloaded(t *testing.T) {
	for _, fault := range []string{"overloaded", "stalled"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			const lookups = 40
			reader, calls := readerOf(t, time.Millisecond, scenarioHost{Fault: fault, Copies: 4})
			for range lookups {
				if lookUpWithin(t, reader, 40*time.Millisecond) == nil {
					t.Fatal("a lookup was answered")
				}
			}
			if calls.Load() > 2*lookups {
				t.Errorf("%d lookups made %d calls", lookups, calls.Load())
			}
		})
	}
}

func TestAHostWhoseCallsTimeOutIsSentFewAtATime(t *testing.T) {
	reader, calls := readerOf(t, DefaultHedge, scenarioHost{Fault: "stalled"})
	_ = lookUpWithin(t, reader, 200*time.Millisecond)
	var lookups sync.WaitGroup
	for range 200 {
		lookups.Go(func() { _ = lookUpWithin(t, reader, 200*time.Millisecond) })
	}
	lookups.Wait()
	if calls.Load() > 40 {
		t.Errorf("it was sent %d calls", calls.Load())
	}
}

func TestLookupsThatAreHeldBackAreAnsweredOnceThereIsRoom(t *testing.T) {
	reader, _ := readerOf(t, DefaultHedge, scenarioHost{})
	load := &reader.routes.Load().holders[0][0].load
	load.begin(time.Now())
	load.noteOverload(time.Now(), time.Now().Add(time.Hour)) // so time does not raise the limit
	if err := lookUpWithin(t, reader, 20*time.Millisecond); err == nil {
		t.Error("a full host was asked")
	}
	var lookups sync.WaitGroup
	for range 50 {
		lookups.Go(func() {
			if err := lookUpWithin(t, reader, time.Minute); err != nil {
				t.Error(err)
			}
		})
	}
	load.end()
	lookups.Wait()
}

// The host is idle, and too far away for one lookup in eleven.
func TestAFewHastyLookupsHoldBackNoOthers(t *testing.T) {
	reader, _ := readerOf(t, time.Hour, scenarioHost{Fault: "far"})
	var lookups sync.WaitGroup
	var failed atomic.Int64
	for i := range 1100 {
		time.Sleep(2 * time.Millisecond)
		lookups.Go(func() {
			if i%11 == 10 {
				_ = lookUpWithin(t, reader, farAway/2)
			} else if lookUpWithin(t, reader, 50*farAway) != nil {
				failed.Add(1)
			}
		})
	}
	lookups.Wait()
	if failed.Load() > 0 {
		t.Errorf("%d of 1000 patient lookups failed", failed.Load())
	}
}

func TestOneStalledHostLeavesTheBudgetForAnyNumberOfHedges(t *testing.T) {
	reader, _ := readerOf(t, time.Millisecond, scenarioHost{Fault: "stalled"}, scenarioHost{Doubted: true})
	var lookups sync.WaitGroup
	for range 500 {
		lookups.Go(func() {
			if err := lookUpWithin(t, reader, time.Minute); err != nil {
				t.Error(err)
			}
		})
	}
	lookups.Wait()
}

func TestALimitHalvesOnceForCallsThatFailTogetherAndThenRecovers(t *testing.T) {
	var load hostLoad
	sent := time.Now()
	failed := sent.Add(time.Second)
	for range 16 {
		load.begin(sent)
	}
	for range 16 {
		load.noteOverload(sent, failed)
		load.end()
	}
	if limit := load.limitAt(failed); limit != 8 || load.spareness(failed) != roomOnly {
		t.Errorf("the limit is %v, and the debt %v", limit, load.debt)
	}
	if later := failed.Add(2 * time.Second); load.limitAt(later) != 32 || load.spareness(later) != roomSpare {
		t.Errorf("after two seconds the limit is %v", load.limitAt(later))
	}
	for range 21 {
		load.noteAnswer(true)
	}
	if limit := load.limitAt(failed); limit < 10 || load.spareness(failed) != roomSpare {
		t.Errorf("after 21 answers the limit is %v, and the debt %v", limit, load.debt)
	}
}

func TestACallIsSlowByItsOwnRowsAndNotByItsLookups(t *testing.T) {
	var hosts []scenarioHost
	for p := range uint32(4) {
		hosts = append(hosts, scenarioHost{Holds: []uint32{p}, Fault: "stalled"})
	}
	reader, _ := readerOf(t, DefaultHedge, hosts...)
	ids := make([]uint64, 26*512)
	for i := range ids {
		ids[i] = uint64(i)
	}
	view, all, _ := reader.prepare([]Query{{"items", ids}})
	l := newLookup(t.Context(), view, &reader.hedgeDelay, all)
	defer l.abandon(t.Context())
	l.ask(t.Context(), all.positions(), &request{})
	if len(l.waiting) != 4 || slices.ContainsFunc(l.waiting, func(r *request) bool { return r.dueAt.Sub(r.sent) != DefaultHedge }) {
		t.Errorf("the first of %d calls is slow after %v", len(l.waiting), l.waiting[0].dueAt.Sub(l.waiting[0].sent))
	}
}

func TestADirectCallThatIsNoLongerWantedIsNotRepeatedByGRPC(t *testing.T) {
	var calls atomic.Int64
	host := scenarioRoutes(t, []scenarioHost{{Fault: "stalled"}}, &calls, true).holders[0][0]
	ctx, cancel := context.WithCancel(t.Context())
	q := results{{Table: scenarioTable("items"), IDs: []uint64{1}}}.question([]int{0})
	call := beginCall(ctx, host.direct, host.connection, "", q)
	for call.sendInline(); calls.Load() == 0; {
		time.Sleep(time.Millisecond)
	}
	cancel()
	if _, err := call.finish(ctx); err == nil || calls.Load() != 1 {
		t.Errorf("%d calls gave %v", calls.Load(), err)
	}
}
