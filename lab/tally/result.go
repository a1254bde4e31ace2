// Package tally adds up what the lab saw, and derives the numbers from it.
// All times are model time since the start of the run.
package tally

import (
	"cmp"
	"slices"
	"time"
)

// Source says why a row was asked for, and so which numbers it counts in.
type Source uint8

const (
	// Reader is the workload's own traffic. It counts in every number.
	Reader Source = iota
	// Sample is a uniform probe or a scan. It counts in the worst staleness,
	// and in the figures of its population.
	Sample
	// Audit is a check before or after the run. It counts in no number.
	Audit
)

// Observation is the outcome of asking for one row.
type Observation struct {
	Source             Source
	Region, Population string
	At                 time.Duration
	// Failed is set if the row was refused or not answered in time.
	Failed    bool
	Staleness time.Duration
	// Undelivered is for how long a newer value had been acknowledged when the row was asked for.
	Undelivered time.Duration
	Errors      Errors
	// Unjudged is how many other rows this one stands for, if only a sample is judged.
	Unjudged int64
}

// Errors are squared distances, each over its table's mean squared norm.
type Errors struct {
	// Served is from the served value to the latest value handed over.
	Served float64 `json:"served"`
	// Total is from the served value to the trainer's fp32 weights.
	Total float64 `json:"total"`
	// Rounding is what Total would be if the latest value had been served.
	Rounding float64 `json:"rounding"`
}

func (e *Errors) add(other Errors, times float64) {
	e.Served += times * other.Served
	e.Total += times * other.Total
	e.Rounding += times * other.Rounding
}

// Result is all that is kept of a run, or of one slice of it. It survives JSON,
// and the results of slices merge. It is not safe for concurrent use.
type Result struct {
	// Regions tracks each region's readers.
	Regions map[string]*Track `json:"regions"`
	// Populations tracks uniform samples of each population, over all regions.
	Populations map[string]*Track     `json:"populations"`
	Readiness   map[string]*Readiness `json:"readiness"`
	// Steps tracks the step of each table that is not exact.
	Steps map[string]*Steps `json:"steps"`
	// Writes follows the writes of a crowd of trainers, and Lookups the readers' lookups if those have a deadline.
	Writes  Flow `json:"writes,omitzero"`
	Lookups Flow `json:"lookups,omitzero"`

	RowsChecked    int64 `json:"rows_checked"`
	RowsHandedOver int64 `json:"rows_handed_over"`
	// RowsPublished counts acknowledged rows, without the first load.
	RowsPublished int64 `json:"rows_published"`
	// RowsUnchanged counts those of them that were rounded to what was published already.
	RowsUnchanged int64 `json:"rows_unchanged"`
	// TrainerLag and ReaderLag are the most, in real time, that the lab itself
	// started something late.
	TrainerLag time.Duration `json:"trainer_lag_ns"`
	ReaderLag  time.Duration `json:"reader_lag_ns"`

	// Violations has the first few of each promise, and Breaches counts them all.
	Violations []Violation       `json:"violations"`
	Breaches   map[Promise]int64 `json:"breaches"`
}

// NewResult returns an empty result.
func NewResult() *Result {
	return &Result{
		Regions:     map[string]*Track{},
		Populations: map[string]*Track{},
		Readiness:   map[string]*Readiness{},
		Steps:       map[string]*Steps{},
		Breaches:    map[Promise]int64{},
	}
}

// Observe counts one row.
func (r *Result) Observe(o Observation) {
	if !o.Failed {
		r.RowsChecked++
	}
	if o.Source == Audit {
		return
	}
	region, population := entry(r.Regions, o.Region).at(o.At), entry(r.Populations, o.Population).at(o.At)
	if !o.Failed {
		region.Worst = max(region.Worst, o.Staleness)
		region.Undelivered = max(region.Undelivered, o.Undelivered)
		population.Worst = max(population.Worst, o.Staleness)
	}
	if o.Source == Reader {
		region.add(o)
	} else if !o.Failed {
		population.add(o)
	}
}

// Merge adds another slice's result to r, and keeps no reference to it.
func (r *Result) Merge(other *Result) {
	for name, track := range other.Regions {
		entry(r.Regions, name).merge(track)
	}
	for name, track := range other.Populations {
		entry(r.Populations, name).merge(track)
	}
	for name, readiness := range other.Readiness {
		entry(r.Readiness, name).merge(readiness)
	}
	for table, steps := range other.Steps {
		entry(r.Steps, table).merge(steps)
	}
	r.Writes.merge(&other.Writes)
	r.Lookups.merge(&other.Lookups)
	r.RowsUnchanged += other.RowsUnchanged
	r.RowsChecked += other.RowsChecked
	r.RowsHandedOver += other.RowsHandedOver
	r.RowsPublished += other.RowsPublished
	r.TrainerLag = max(r.TrainerLag, other.TrainerLag)
	r.ReaderLag = max(r.ReaderLag, other.ReaderLag)
	for promise, count := range other.Breaches {
		r.Breaches[promise] += count
	}
	r.Violations = append(r.Violations, other.Violations...)
	slices.SortStableFunc(r.Violations, func(a, b Violation) int { return cmp.Compare(a.At, b.At) })
}

// entry returns the value under a name, which it creates if need be.
func entry[T any](m map[string]*T, name string) *T {
	value := m[name]
	if value == nil {
		value = new(T)
		m[name] = value
	}
	return value
}
