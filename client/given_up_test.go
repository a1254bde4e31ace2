package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// python/tests/client/test_reader_scenarios.py has the same test.
func TestAReaderWhoseCallersGiveUpBeforeTheHedgeLeavesAStalledHost(t *testing.T) {
	ways := map[string]func() (context.Context, context.CancelFunc){
		"timeout": func() (context.Context, context.CancelFunc) {
			return context.WithTimeout(context.Background(), 4*time.Millisecond)
		},
		"cancel": func() (context.Context, context.CancelFunc) {
			ctx, cancel := context.WithCancel(context.Background())
			time.AfterFunc(8*time.Millisecond, cancel)
			return ctx, cancel
		},
	}
	for name, limited := range ways {
		for _, pause := range []time.Duration{10 * time.Millisecond, 2 * avoidFor} {
			t.Run(name+" every "+pause.String(), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					reader, _ := readerOf(t, DefaultHedge, scenarioHost{Fault: "stalled"}, scenarioHost{})
					failed := 0
					for range 25 {
						ctx, cancel := limited()
						if _, err := reader.Lookup(ctx, "items", []uint64{1}); err != nil {
							failed++
						}
						cancel()
						time.Sleep(pause)
					}
					if failed > 1 {
						t.Errorf("%d of 25 lookups failed beside a healthy copy", failed)
					}
				})
			})
		}
	}
}

func TestACancelCountsAgainstAHostOnlyAfterTheUsualTimeAndUntilItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, _ := readerOf(t, time.Hour, scenarioHost{Fault: "far"})
		reader.hedgeDelay.usual.Store(int64(farAway / 2))
		host := reader.routes.Load().holders[0][0]
		for _, step := range []struct {
			cancelAfter time.Duration
			counts      bool
		}{{farAway / 4, false}, {3 * farAway / 4, true}, {2 * farAway, false}} {
			ctx, cancel := context.WithCancel(t.Context())
			time.AfterFunc(step.cancelAfter, cancel)
			_, _ = reader.Lookup(ctx, "items", []uint64{1})
			if isAvoided, onTrial := host.avoidUntil.Load() != nil, host.givenUp.Load() != nil; isAvoided != step.counts || onTrial != step.counts {
				t.Errorf("after a cancel at %v, avoided is %t and on trial is %t", step.cancelAfter, isAvoided, onTrial)
			}
		}
	})
}

func TestALookupOfManyCallsMovesToAnotherCopyWithoutOverloadingIt(t *testing.T) {
	for _, fault := range []string{"dead", "stalled"} {
		t.Run(fault, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				spare := scenarioHost{Fault: "far", Doubted: true, room: new(atomic.Int64)}
				spare.room.Store(callsInFlight)
				reader, _ := readerOf(t, DefaultHedge, scenarioHost{Fault: fault}, spare)
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				if _, err := reader.Lookup(ctx, "items", make([]uint64, 4*rowsInStep)); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestALargeLookupThatIsDiscardedStopsAtOnce(t *testing.T) {
	const count = 4 * rowsInStep
	reader, calls := readerOf(t, DefaultHedge, scenarioHost{})
	ctx, cancel := context.WithCancel(t.Context())
	into := usedBuffers(count)
	into.Discard = new(atomic.Bool)
	into.Discard.Store(true)
	cancel()
	queries := []Query{{"items", make([]uint64, count)}}
	if err := reader.LookupInto(ctx, queries, into); !errors.Is(err, context.Canceled) || into.Versions[count-1] == 0 {
		t.Errorf("got %v, and the last version is %d", err, into.Versions[count-1])
	}
	_, all, _ := reader.prepare(queries)
	if all.findPartitions(ctx, make([]partition.ID, rowsInStep), 4) || calls.Load() > 0 {
		t.Errorf("it went through all its rows, or made %d calls", calls.Load())
	}

	into.Discard = nil
	if err := reader.LookupInto(ctx, queries, into); !errors.Is(err, context.Canceled) || slices.Contains(into.Found, true) || slices.Contains(into.Answered, true) {
		t.Errorf("one that is only cancelled gave %v, or left a row marked", err)
	}
}
