package traffic

import (
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larkfeed/freshet/lab/tally"
	"github.com/larkfeed/freshet/lab/workload"
)

// sampled judges one row in eight, and so about 125 of a rig's rows.
func (r *rig) sampled() { r.options.JudgeOneIn = 8 }

func TestPlantedBugsAreCaughtInASample(t *testing.T) {
	for name, bug := range plantedBugs {
		if strings.Contains(name, "without versions") {
			continue // such a system cannot be sampled
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			wantBroken(t, play(t, deleting, func(r *rig) { r.sampled(); bug.plant(r) }), bug.broken...)
		})
	}
	for _, name := range []string{"none, though publishes fail", "weights are rounded down", "an unchanged row gets a new version"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bug := roundingBugs[name]
			wantBroken(t, play(t, uneven, func(r *rig) { r.sampled(); bug.plant(r) }), bug.broken...)
		})
	}
}

// Each fault strikes one row that is not judged, from the middle of the run on.
func TestOneBadRowOutsideTheSampleIsFoundAtTheEnd(t *testing.T) {
	faults := map[string]func(r *rig, table string, a Answer) Answer{
		"wrong": func(_ *rig, _ string, a Answer) Answer {
			a.Value = slices.Clone(a.Value)
			a.Value[0] ^= 1
			return a
		},
		"missing": func(_ *rig, _ string, a Answer) Answer { return Answer{ID: a.ID, Version: a.Version} },
		"older version": func(_ *rig, _ string, a Answer) Answer {
			return Answer{ID: a.ID, Version: a.Version - 1, Value: a.Value}
		},
		"stale": func(r *rig, table string, a Answer) Answer { return r.toy.read(table, a.ID, *r.start.Load()) },
	}
	for name, fault := range faults {
		for _, promise := range []tally.Promise{tally.Converge, tally.Durable} {
			t.Run(name+"/"+string(promise), func(t *testing.T) {
				t.Parallel()
				wantBroken(t, play(t, small, func(r *rig) {
					r.sampled()
					victim := map[tally.Promise]*toyHost{tally.Converge: r.west, tally.Durable: r.origin}[promise]
					victim.answer = func(table string, a Answer) Answer {
						if a.ID == r.firstUnjudged() && r.during(60, math.Inf(1)) {
							return fault(r, table, a)
						}
						return a
					}
				}), promise)
			})
		}
	}
}

func (r *rig) firstUnjudged() (id uint64) {
	row := 0
	for r.traffic.record.Judges(row) {
		row++
	}
	_, id = r.traffic.model.Name(row)
	return id
}

func TestASampleGivesTheNumbersOfAllRows(t *testing.T) {
	run := func(oneIn int) *tally.Result {
		return play(t, small, func(r *rig) {
			r.options.JudgeOneIn, r.options.Size, r.options.ReadRate = oneIn, 320_000, 1000
			r.west.answer = func(_ string, a Answer) Answer { a.Failed = r.during(40, 70); return a }
		})
	}
	all, sample := run(1), run(4)
	wantBroken(t, sample)
	want, got := all.Numbers(30*time.Second, tally.Forever), sample.Numbers(30*time.Second, tally.Forever)
	near(t, "rows failed", float64(got.RowsFailed), float64(want.RowsFailed), 0)
	near(t, "rows published", float64(sample.RowsPublished), float64(sample.RowsHandedOver), 0)
	near(t, "late share", got.LateShare, want.LateShare, 0.05)
	near(t, "mean staleness", got.MeanStaleness, want.MeanStaleness, 0.05)
	near(t, "east's mean staleness", got.Regions["east"].MeanStaleness, want.Regions["east"].MeanStaleness, 0.05)
	near(t, "total error", got.TotalError, want.TotalError, 0.05)
}

// Publishes take from one to four model seconds, so a row's overlap and overtake each other. Some fail.
func TestRowsOutsideTheSampleMayBePublishedOutOfOrder(t *testing.T) {
	var calls atomic.Int64
	wantBroken(t, play(t, deleting, func(r *rig) {
		r.sampled()
		publish := r.toy.publishUnreliably()
		r.toy.publish = func(table string, writes []Write) ([]uint64, error) {
			time.Sleep(time.Duration(calls.Add(1)%3) * 120 * time.Millisecond)
			return publish(table, writes)
		}
	}))
}

func TestEachSliceJudgesAPartOfItsOwnRows(t *testing.T) {
	for index := range 3 {
		traffic := newReference(t, Options{Size: 8e6, Seed: 5, JudgeOneIn: 4, Slice: workload.Slice{Index: index, Count: 3}})
		var judged float64
		for row := range traffic.model.Rows() {
			if traffic.record.Judges(row) {
				judged++
			}
		}
		near(t, "the share of rows judged", judged/float64(traffic.model.Rows()), 0.25, 0.06)
	}
}
