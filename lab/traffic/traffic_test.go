package traffic

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkfeed/freshet/lab/tally"
	"github.com/larkfeed/freshet/lab/workload"
)

// small is a workload of 1,000 rows of 32 bytes, written 0.0513 times a second.
const small = `
tables: [{name: items, format: fp32, dimension: 8}]
populations:
  - {name: items, table: items, share: 1, writes: {changed: 0.05, within: 1s}, steps: {size: 0.01}, reads: {share: 1}}
`

// deleting adds rows that come and go, and rows that are never read.
const deleting = `
tables: [{name: items, format: fp32, dimension: 8}]
populations:
  - {name: items, table: items, share: 0.5, absent: 0.2, writes: {changed: 0.05, within: 1s, deletes: 0.2}, steps: {size: 0.01}, reads: {share: 1}}
  - {name: unread, table: items, share: 0.5, writes: {changed: 0.01, within: 1s}, steps: {size: 0.01}}
`

// rig is a run against a toy, on a fake clock, with a host in each of two regions.
type rig struct {
	toy                *toy
	east, west, origin *toyHost
	client             Client
	// readers returns those of a region, given its host.
	readers func(*toyHost) []Reader
	options Options
	// late is how much real time has passed since the start when Run is called.
	length, late time.Duration
	start        atomic.Pointer[time.Time]
	traffic      *Traffic
}

// during reports whether the model time is in the given seconds.
func (r *rig) during(from, to float64) bool {
	start := r.start.Load()
	if start == nil {
		return false
	}
	now := time.Since(*start).Seconds() * r.options.Speed
	return from <= now && now < to
}

// lag returns a host's honest answer of so many model seconds ago.
func (r *rig) lag(table string, a Answer, seconds float64) Answer {
	return r.toy.read(table, a.ID, time.Now().Add(-time.Duration(seconds/r.options.Speed*float64(time.Second))))
}

func (r *rig) isUnread(table string, a Answer) bool {
	row, _ := r.traffic.model.Find(table, a.ID)
	return r.traffic.model.Population(row) == "unread"
}

func play(t *testing.T, text string, arrange func(*rig)) (result *tally.Result) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		must := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		w, err := workload.Parse([]byte(text))
		must(err)
		s := &toy{tables: map[string]map[uint64][]commit{}}
		r := &rig{
			toy: s, origin: &toyHost{toy: s}, length: 2 * time.Minute,
			east: &toyHost{toy: s, name: "east-1", delay: time.Second},
			west: &toyHost{toy: s, name: "west-1", delay: time.Second},
			options: Options{
				Workload: w, Size: 32_000, Seed: 1, Speed: 10, Bound: 30 * time.Second, ReadRate: 100,
			},
			client:  ExactClient{Publisher: s, Tables: w.Tables},
			readers: func(host *toyHost) []Reader { return []Reader{host} },
		}
		r.options.Connect = func(context.Context, string) (Client, error) { return r.client, nil }
		arrange(r)
		r.traffic, err = New(r.options)
		must(err)
		must(r.traffic.Load(t.Context()))
		for region, host := range map[string]*toyHost{"east": r.east, "west": r.west} {
			r.traffic.AddRegion(region, r.readers(host)...)
			r.traffic.AddHost(region, host.name, host)
		}
		must(r.traffic.AwaitHosts(t.Context()))
		r.start.Store(new(time.Now().Add(-r.late)))
		must(r.traffic.Run(t.Context(), *r.start.Load(), r.length))
		must(r.traffic.Finish(t.Context(), r.origin, time.Minute))
		result = r.traffic.Result()
	})
	return result
}

func wantBroken(t *testing.T, result *tally.Result, want ...tally.Promise) {
	t.Helper()
	slices.Sort(want)
	if got := slices.Sorted(maps.Keys(result.Breaches)); !slices.Equal(got, want) {
		t.Errorf("broken promises are %v, want %v: %v", got, want, result.Violations)
	}
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if !(math.Abs(got-want) <= tolerance*want) {
		t.Errorf("%s is %.5g, want %.5g", what, got, want)
	}
}

// A host that is d seconds behind misses the hand-overs of ages d-0.5, d-1.5 and
// so on, on average. A row is as stale as the first of them that it was in.
func expectedStaleness(d int) (mean float64) {
	for k := range d {
		mean += 0.05 * math.Pow(0.95, float64(k)) * (float64(d-k) - 0.5)
	}
	return mean
}

func TestNumbersOfAFixedDelay(t *testing.T) {
	for name, unversioned := range map[string]bool{"with versions": false, "without": true} {
		t.Run(name, func(t *testing.T) {
			result := play(t, small, func(r *rig) {
				r.west.delay, r.length, r.options.Unversioned = 2*time.Second, 8*time.Minute, unversioned
			})
			wantBroken(t, result)
			n := result.Numbers(30*time.Second, tally.Forever)
			near(t, "mean staleness", n.MeanStaleness, expectedStaleness(20), 0.03)
			near(t, "east's mean staleness", n.Regions["east"].MeanStaleness, expectedStaleness(10), 0.03)
			near(t, "p99", n.P99Staleness, 19.8, 0.015)
			near(t, "worst", n.WorstStaleness, 20, 0.005)
			// Each missed write adds the square of its relative size: 15 s of them on average.
			near(t, "served error", n.ServedError, 15*-math.Log(0.95)*0.01*0.01, 0.06)
			near(t, "rows looked up", float64(n.RowsLookedUp), 2*450*100, 0.15)
			near(t, "rows published", float64(result.RowsPublished), 480*50, 0.03)
		})
	}
}

func TestRefusalsCountAgainstTheNumbers(t *testing.T) {
	result := play(t, small, func(r *rig) {
		r.west.answer = func(_ string, a Answer) Answer { a.Failed = r.during(40, 70); return a }
	})
	wantBroken(t, result)
	n := result.Numbers(40*time.Second, 70*time.Second)
	near(t, "mean staleness", n.MeanStaleness, 900, 0)
	near(t, "late share", n.LateShare, float64(n.Regions["west"].RowsLookedUp)/float64(n.RowsLookedUp), 0)
	if after, ok := result.ReadyAfter(50 * time.Second); !ok || after != 20*time.Second {
		t.Errorf("ready after %v, %v; want 20s", after, ok)
	}
}

// While the origin takes nothing, hosts are up to date with it, and yet stale.
func TestStalenessRunsFromTheHandOver(t *testing.T) {
	result := play(t, small, func(r *rig) {
		r.toy.publish = func(table string, writes []Write) ([]uint64, error) {
			if r.during(20, 70) {
				return nil, errDown
			}
			return r.toy.commit(table, writes), nil
		}
	})
	wantBroken(t, result)
	near(t, "worst staleness", result.Numbers(0, tally.Forever).WorstStaleness, 60, 0.04)
}

func TestDoubtfulPublishesAreNotViolations(t *testing.T) {
	wantBroken(t, play(t, deleting, func(r *rig) {
		r.east.delay = 0
		r.toy.publish = r.toy.publishUnreliably()
	}))
}

// publishUnreliably fails one publish in five before it is committed, and one after.
func (s *toy) publishUnreliably() func(string, []Write) ([]uint64, error) {
	var calls atomic.Int64
	return func(table string, writes []Write) ([]uint64, error) {
		call := calls.Add(1)
		if call%5 == 0 {
			return nil, errDown
		}
		versions := s.commit(table, writes)
		time.Sleep(150 * time.Millisecond) // Answers overtake the acknowledgement.
		if call%5 == 1 {
			return nil, errDown
		}
		return versions, nil
	}
}

// When all calls are taken, each one that ends must be replaced by a full batch.
func TestASlowOriginGetsFullBatchesOfEveryTable(t *testing.T) {
	const twoTables = `
tables: [{name: a, format: fp32, dimension: 8}, {name: b, format: fp32, dimension: 8}]
populations:
  - {name: a, table: a, share: 0.5, writes: {changed: 0.002, within: 1s}, steps: {size: 0.01}, reads: {share: 0.5}}
  - {name: b, table: b, share: 0.5, writes: {changed: 0.002, within: 1s}, steps: {size: 0.01}, reads: {share: 0.5}}
`
	var calls atomic.Int64
	result := play(t, twoTables, func(r *rig) {
		r.options.Size = 320_000
		r.toy.publish = func(table string, writes []Write) ([]uint64, error) {
			time.Sleep(2*time.Second + time.Duration(calls.Add(1)%97)*time.Millisecond)
			return r.toy.commit(table, writes), nil
		}
	})
	wantBroken(t, result)
	if worst := result.Numbers(0, tally.Forever).WorstStaleness; worst > 60 {
		t.Errorf("a row was %.0f s stale, though a publish takes 20 s and hosts 10 s", worst)
	}
}

func TestTheHorizonWaitsForTheOldestQuestion(t *testing.T) {
	play(t, small, func(r *rig) {
		r.west.answer = func(_ string, a Answer) Answer {
			if asked := r.traffic.now(); r.during(50, 51) {
				time.Sleep(10 * time.Millisecond)
				if horizon := r.traffic.horizon(); horizon > asked {
					t.Errorf("the horizon is at %v, but a lookup of %v is still open", horizon, asked)
				}
			} else if r.during(100, 101) && r.traffic.horizon() < 99*time.Second {
				t.Errorf("the horizon stayed at %v", r.traffic.horizon())
			}
			return a
		}
	})
}
