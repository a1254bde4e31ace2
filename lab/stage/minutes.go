package stage

import (
	"math"
	"time"

	"github.com/larkfeed/freshet/lab/precision"
	"github.com/larkfeed/freshet/lab/report"
)

// minutes describes each whole minute of the run, its warm-up included.
func (r *review) minutes() (minutes []report.Minute) {
	for at := time.Duration(0); at+time.Minute <= r.to; at += time.Minute {
		end := at + time.Minute
		numbers := r.result.Numbers(at, end)
		minute := report.Minute{
			At: at.Seconds(), MeanStaleness: numbers.MeanStaleness, WorstStaleness: numbers.WorstStaleness,
			TotalError: numbers.TotalError, WeightedError: numbers.WeightedError, Steps: r.steps(at, end),
		}
		if r.shaped {
			minute.LinkUse = new(r.linkUse(at, end))
		}
		minutes = append(minutes, minute)
	}
	return minutes
}

// steps returns the mean step of each table that is not exact and was written in an interval.
func (r *review) steps(from, to time.Duration) map[string]float64 {
	steps := map[string]float64{}
	for table, track := range r.result.Steps {
		if step := track.Mean(from, to); !math.IsNaN(step) {
			steps[table] = step
		}
	}
	return steps
}

// reviewSteps reports each table's step, and how far it moved.
func (r *review) reviewSteps() {
	if r.Precision.Kind() == precision.Exact {
		return
	}
	r.set("unchanged_share", float64(r.result.RowsUnchanged)/float64(r.result.RowsPublished))
	swing := 1.0
	for table, step := range r.steps(r.from, r.to) {
		r.set(table+"_step", step)
		if finest, coarsest := r.stepRange(table, r.from, r.to); coarsest > 0 {
			swing = max(swing, coarsest/finest)
		}
	}
	r.set("step_swing", swing)
	if len(r.events) == 0 {
		return
	}
	began, rise := r.events[0].began, 0.0
	for table := range r.result.Steps {
		_, usual := r.stepRange(table, max(began-calmBefore, 0), began)
		if _, coarsest := r.stepRange(table, began, r.to); coarsest > 0 {
			rise = max(rise, coarsest/usual-1)
		}
	}
	r.set("step_rise", rise)
}

// stepRange returns the least and the greatest of a table's mean steps, minute by minute.
func (r *review) stepRange(table string, from, to time.Duration) (finest, coarsest float64) {
	finest = math.Inf(1)
	for at := from; at+time.Minute <= to; at += time.Minute {
		if step := r.result.Steps[table].Mean(at, at+time.Minute); !math.IsNaN(step) {
			finest, coarsest = min(finest, step), max(coarsest, step)
		}
	}
	return finest, coarsest
}

// reviewSettling describes the first fault from the time by which the system should have adapted to it, until its end.
func (r *review) reviewSettling() {
	fault := r.events[0]
	from := fault.began + r.Settle.Model(r.Setting)
	if r.Settle.Length != 0 {
		r.reviewStretch("settled_", from, fault.ended)
	}
}

// reviewRecovered describes the run from the time by which the system should have recovered from all its faults, until its end.
func (r *review) reviewRecovered() {
	var ended time.Duration
	for _, fault := range r.events {
		ended = max(ended, fault.ended)
	}
	if r.Recover.Length != 0 {
		r.reviewStretch("recovered_", ended+r.Recover.Model(r.Setting), r.to)
	}
}

// reviewStretch reports the usual figures for part of a run, and its worst minute, under names that have a prefix.
func (r *review) reviewStretch(prefix string, from, to time.Duration) {
	if from+time.Minute > to {
		return
	}
	var worst float64
	for at := from; at+time.Minute <= to; at += time.Minute {
		worst = max(worst, r.result.Numbers(at, at+time.Minute).MeanStaleness)
	}
	r.set(prefix+"worst_minute_s", worst)
	for name, value := range stalenessFigures(r.result.Numbers(from, to).Figures) {
		r.set(prefix+name, value)
	}
}
