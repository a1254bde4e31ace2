package traffic

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/lab/tally"
)

// wrong plants a change to west's answers during a stretch of the run.
func wrong(from, to float64, change func(r *rig, table string, a Answer) Answer) func(*rig) {
	return func(r *rig) {
		r.west.answer = func(table string, a Answer) Answer {
			if r.during(from, to) {
				return change(r, table, a)
			}
			return a
		}
	}
}

func broken(promises ...tally.Promise) []tally.Promise { return promises }

var plantedBugs = map[string]struct {
	plant  func(*rig)
	broken []tally.Promise
}{
	"none": {func(*rig) {}, nil},
	"a flipped bit": {wrong(50, 55, func(_ *rig, _ string, a Answer) Answer {
		if a.Value = slices.Clone(a.Value); a.Value != nil {
			a.Value[0] ^= 1
		}
		return a
	}), broken(tally.Published)},
	"an old value under a new version": {wrong(50, 55, func(r *rig, table string, a Answer) Answer {
		a.Value = r.lag(table, a, 20).Value
		return a
	}), broken(tally.Published)},
	"a row is not found though it exists": {wrong(50, 55, func(_ *rig, _ string, a Answer) Answer {
		a.Value = nil
		return a
	}), broken(tally.Published)},
	"a restart from an old disk": {wrong(50, 55, func(r *rig, table string, a Answer) Answer {
		return r.lag(table, a, 25)
	}), broken(tally.Forward)},
	"a deleted row comes back": {wrong(50, 70, func(r *rig, table string, a Answer) Answer {
		if old := r.lag(table, a, 25); a.Value == nil && old.Value != nil {
			return old
		}
		return a
	}), broken(tally.Forward)},
	"a host serves past the bound":    {func(r *rig) { r.west.delay = 3100 * time.Millisecond }, broken(tally.Fresh)},
	"a host is just inside the bound": {func(r *rig) { r.west.delay = 2990 * time.Millisecond }, nil},
	"the bound is off":                {func(r *rig) { r.west.delay, r.options.Bound = 5*time.Second, 0 }, nil},
	"rows that nobody reads starve": {wrong(0, 125, func(r *rig, table string, a Answer) Answer {
		if r.isUnread(table, a) {
			return r.toy.read(table, a.ID, *r.start.Load())
		}
		return a
	}), broken(tally.Fresh)},
	"a host misses the last writes": {func(r *rig) {
		r.options.Bound = 0
		wrong(125, math.Inf(1), func(r *rig, table string, a Answer) Answer {
			return r.toy.read(table, a.ID, r.start.Load().Add(11500*time.Millisecond))
		})(r)
	}, broken(tally.Converge)},
	"a host holds a row that was never published": {func(r *rig) {
		r.west.extra = []Answer{{ID: 1, Version: 10, Value: make([]byte, 32)}}
	}, broken(tally.Published)},
	"no host claims half of the rows": {func(r *rig) {
		r.west.holds = func(id uint64) bool { return id%2 == 0 || !r.during(0, math.Inf(1)) }
	}, broken(tally.Converge)},
	"the origin loses an acknowledged write": {func(r *rig) { r.origin.delay = 50 * time.Millisecond }, broken(tally.Durable)},
	"the origin uses a version twice": {func(r *rig) {
		r.toy.publish = func(table string, writes []Write) ([]uint64, error) {
			if r.during(50, 55) {
				r.toy.mu.Lock()
				r.toy.version -= 10
				r.toy.mu.Unlock()
			}
			return r.toy.commit(table, writes), nil
		}
	}, broken(tally.Forward, tally.Published)},
	"a region merely refuses": {wrong(0, 120, func(*rig, string, Answer) Answer {
		return Answer{Failed: true}
	}), broken(tally.Traffic)},
	"the origin takes almost nothing": {func(r *rig) {
		r.toy.publish = func(table string, writes []Write) ([]uint64, error) {
			if r.during(5, 120) {
				return nil, errDown
			}
			return r.toy.commit(table, writes), nil
		}
	}, broken(tally.Traffic)},
	"a flipped bit in a system without versions": {func(r *rig) {
		r.options.Unversioned = true
		wrong(50, 55, func(_ *rig, _ string, a Answer) Answer {
			return Answer{ID: a.ID, Value: make([]byte, 32)}
		})(r)
	}, broken(tally.Published)},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	for name, bug := range plantedBugs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			wantBroken(t, play(t, deleting, bug.plant), bug.broken...)
		})
	}
}

// The row is never read, and goes missing too briefly for a probe to meet it.
func TestScansFindOneLostRow(t *testing.T) {
	result := play(t, deleting, func(r *rig) {
		r.length, r.options.ReadRate, r.options.Size = 16*time.Minute, 10, 6400
		wrong(899.5, 900.5, func(r *rig, table string, a Answer) Answer {
			if _, lost := r.traffic.model.Name(199); a.ID == lost {
				a.Value = nil
			}
			return a
		})(r)
	})
	wantBroken(t, result, tally.Published)
}

func TestALabThatFallsBehindSaysSoAndBlamesNoServer(t *testing.T) {
	result := play(t, small, func(r *rig) { r.late = 3 * time.Second })
	wantBroken(t, result)
	if result.CheckSchedule() == nil {
		t.Error("the lab began 3 s late, and did not notice")
	}
}
