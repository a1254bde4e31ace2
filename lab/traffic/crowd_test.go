package traffic

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/lab/tally"
)

// inCrowd has five trainers each publish every two model seconds, which are 200 real ms.
func (r *rig) inCrowd() { r.options.Trainers, r.options.PublishEvery = 5, 2*time.Second }

// realLength is that of a rig's run.
const realLength = 12 * time.Second

func TestPlantedBugsAreCaughtInACrowd(t *testing.T) {
	for name, bug := range plantedBugs {
		for _, oneIn := range []int{1, 8} {
			if oneIn > 1 && strings.Contains(name, "without versions") {
				continue // such a system cannot be sampled
			}
			t.Run(fmt.Sprint(name, "/1 in ", oneIn), func(t *testing.T) {
				t.Parallel()
				result, want := play(t, deleting, func(r *rig) {
					r.inCrowd()
					r.options.JudgeOneIn = oneIn
					bug.plant(r)
				}), bug.broken
				if name == "the origin uses a version twice" && result.Breaches[tally.Published] == 0 {
					// The acknowledgements always show it. An answer does only if it meets one of the few rows that were written twice meanwhile.
					want = broken(tally.Forward)
				}
				wantBroken(t, result, slices.Clone(want)...)
			})
		}
	}
}

// A part of a table is a range of keys, so the client can confirm the lab's arithmetic.
func TestKeysAreThoseOfTheClient(t *testing.T) {
	const parts = 1 << 30
	for id := range uint64(100) {
		part := client.Part{Index: uint32(keyOf(seedOf(items), id) / (math.MaxUint64 / parts)), Count: parts}
		if !part.Holds(items, id) {
			t.Errorf("row %d is not in part %d", id, part.Index)
		}
	}
}

type publisherFunc func(table string, writes []Write) ([]uint64, error)

func (f publisherFunc) Publish(_ context.Context, table string, writes []Write) ([]uint64, error) {
	return f(table, writes)
}

func TestEachTrainerPublishesItsOwnRowsOnceInAPeriod(t *testing.T) {
	var mu sync.Mutex
	owners, turns := map[uint64]string{}, map[string][]time.Duration{}
	wantBroken(t, play(t, small, func(r *rig) {
		r.inCrowd()
		r.options.Connect = func(_ context.Context, writer string) (Client, error) {
			return ExactClient{Tables: r.options.Workload.Tables, Publisher: publisherFunc(func(table string, writes []Write) ([]uint64, error) {
				if r.during(10, 110) {
					mu.Lock()
					defer mu.Unlock()
					turns[writer] = append(turns[writer], time.Since(*r.start.Load()))
					for _, write := range writes {
						if owner, known := owners[write.ID]; known && owner != writer {
							t.Errorf("%s and %s both wrote row %d", owner, writer, write.ID)
						}
						owners[write.ID] = writer
					}
				}
				return r.toy.commit(table, writes), nil
			})}, nil
		}
	}))
	phases := map[time.Duration]bool{}
	for writer, times := range turns {
		if len(times) != 50 {
			t.Errorf("%s published %d times in 50 periods", writer, len(times))
		}
		for _, at := range times {
			phases[at.Round(time.Millisecond)%(200*time.Millisecond)] = true
		}
	}
	if len(turns) != 5 || len(phases) != 5 {
		t.Errorf("%d trainers published at the phases %v, want 5 with one each", len(turns), phases)
	}
}

// From 4 to 7 real seconds the origin is out. Meanwhile many writes are replaced by newer ones, and those of judged rows wait in the outbox.
func TestAWritesLatencyRunsFromWhenItWasDueUntilItOrItsSuccessorIsAcknowledged(t *testing.T) {
	for name, outage := range map[string]func(r *rig) error{
		"it fails": func(*rig) error { return errDown },
		"it stalls": func(r *rig) error {
			time.Sleep(time.Until(r.start.Load().Add(7 * time.Second)))
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			var committed atomic.Int64
			result := play(t, small, func(r *rig) {
				r.inCrowd()
				r.options.Bound, r.options.CountByGroup = 0, Shape{Groups: 3, Partitions: 6}
				r.toy.publish = func(table string, writes []Write) ([]uint64, error) {
					if r.during(40, 70) {
						if err := outage(r); err != nil {
							return nil, err
						}
					}
					if r.start.Load() != nil {
						committed.Add(int64(len(writes)))
					}
					return r.toy.commit(table, writes), nil
				}
			})
			wantBroken(t, result)
			for due := 4 * time.Second; due < 7*time.Second; due += tally.Tick {
				// The rows leave at their trainer's next step, and so up to 200 ms after the outage.
				span, wait := result.Writes.Between(due, due+tally.Tick), 7*time.Second-due
				if span.Offered == 0 || span.Late(wait-tally.Tick) != span.Offered || span.Late(wait+250*time.Millisecond) != 0 {
					t.Errorf("the %d writes that were due at %v took %v", span.Offered, due, span.Latencies)
				}
			}
			all := result.Writes.Between(0, 2*realLength)
			if all.Offered != result.RowsHandedOver || all.Late(tally.Forever) != 0 {
				t.Errorf("of %d writes, %d were offered and %d of those never done", result.RowsHandedOver, all.Offered, all.Late(tally.Forever))
			}
			if all.Served != committed.Load() || all.Served >= all.Offered {
				t.Errorf("%d of %d writes count as served, want only the %d that the origin committed", all.Served, all.Offered, committed.Load())
			}
			if groups := all.ServedByGroup; slices.Min(groups) < all.Served/4 || groups[0]+groups[1]+groups[2] != all.Served {
				t.Errorf("the groups served %v of %d", groups, all.Served)
			}
		})
	}
}

// slowReader takes some time for each lookup, and ignores the deadline.
type slowReader struct {
	Reader
	delay time.Duration
}

func (r slowReader) Lookup(ctx context.Context, table string, ids []uint64) ([]Answer, error) {
	time.Sleep(r.delay)
	return r.Reader.Lookup(ctx, table, ids)
}

func TestALookupIsServedOnlyIfAllOfItComesInTime(t *testing.T) {
	result := play(t, small, func(r *rig) {
		r.options.LookupDeadline, r.options.ReadRate = 100*time.Millisecond, 1000
		r.readers = func(host *toyHost) []Reader {
			return []Reader{host, slowReader{host, 90 * time.Millisecond}, host, slowReader{host, 110 * time.Millisecond}}
		}
		var asked atomic.Int64
		r.east.answer = func(_ string, a Answer) Answer {
			a.Failed = r.during(60, 120) && asked.Add(1)%50 == 0 // two rows of each lookup
			return a
		}
	})
	wantBroken(t, result)
	share := func(from, to time.Duration) float64 {
		span := result.Lookups.Between(from, to)
		return span.ServedRate() / span.OfferedRate()
	}
	near(t, "the share served while one reader in four is too slow", share(0, 6*time.Second), 0.75, 0.03)
	near(t, "the share served while one of two regions also fails a few rows", share(7*time.Second, realLength), 0.375, 0.1)
}

func TestDeliveryCountsFromTheAcknowledgement(t *testing.T) {
	result := play(t, small, func(r *rig) {
		r.west.delay = 2 * time.Second
		r.toy.publish = func(table string, writes []Write) ([]uint64, error) {
			time.Sleep(500 * time.Millisecond) // which is staleness, but no delay in delivery
			return r.toy.commit(table, writes), nil
		}
	})
	numbers := result.Numbers(0, tally.Forever)
	near(t, "the worst delivery", numbers.WorstDelivery, 20, 0.02)
	if numbers.WorstStaleness < 24 {
		t.Errorf("the worst staleness is %g, want the wait for the origin in it too", numbers.WorstStaleness)
	}
}

func TestACrowdOffersTheRateThatItIsGiven(t *testing.T) {
	const rate = 2000 // four times the workload's own
	result := play(t, small, func(r *rig) {
		r.inCrowd()
		r.options.WriteRate = rate
	})
	if offered := result.Writes.Between(time.Second, realLength).OfferedRate(); math.Abs(offered/rate-1) > 0.03 {
		t.Errorf("%.0f rows were offered in a second; want %d", offered, rate)
	}
}

func TestTheOriginIsAuditedWholeWhateverItsPartitions(t *testing.T) {
	checked := func(partitions int) int64 {
		return play(t, small, func(r *rig) { r.options.Partitions = partitions }).RowsChecked
	}
	if one, many := checked(0), checked(7); one != many {
		t.Errorf("%d rows were checked with seven partitions, and %d with one", many, one)
	}
}
