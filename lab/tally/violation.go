package tally

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// Promise names what a violation breaks.
type Promise string

// Freshet's promises, and one that the lab makes itself.
const (
	// Published: every answer is a state that the row had at the version given.
	Published Promise = "published"
	// Forward: on a host, a row's version never goes backward.
	Forward Promise = "forward"
	// Durable: nothing acknowledged is lost.
	Durable Promise = "durable"
	// Fresh: no answer is older than the bound.
	Fresh Promise = "fresh"
	// Budget: no 10 s window is over a link's budget.
	Budget Promise = "budget"
	// Converge: once writes stop, every host comes to hold the last values.
	Converge Promise = "converge"
	// Precision: a published value is as near to the trainer's as its table's precision demands.
	Precision Promise = "precision"
	// Unchanged: in a table that is not exact, a write of a row's present value keeps the row's version.
	Unchanged Promise = "unchanged"
	// Traffic: the run had enough traffic to mean something.
	Traffic Promise = "traffic"
)

// Violation is one breach of a promise.
type Violation struct {
	Promise Promise       `json:"promise"`
	At      time.Duration `json:"at_ns"`
	Text    string        `json:"text"`
}

func (v Violation) String() string {
	return fmt.Sprintf("%s at %v: %s", v.Promise, v.At.Round(time.Second), v.Text)
}

// keptViolations is how many violations of each promise are kept in words.
const keptViolations = 20

// Violate notes a breach of a promise.
func (r *Result) Violate(promise Promise, at time.Duration, text string) {
	r.Breaches[promise]++
	if r.Breaches[promise] <= keptViolations {
		r.Violations = append(r.Violations, Violation{Promise: promise, At: at, Text: text})
	}
}

// ViolationCount returns the number of breaches of all promises.
func (r *Result) ViolationCount() (count int64) {
	for _, breaches := range r.Breaches {
		count += breaches
	}
	return count
}

// MostLag is by how much real time the lab may fall behind its own schedule.
const MostLag = 2 * time.Second

// CheckSchedule returns an error if the lab fell behind, and so did not play the traffic that it was to.
func (r *Result) CheckSchedule() error {
	if max(r.TrainerLag, r.ReaderLag) > MostLag {
		return fmt.Errorf("the trainer fell %v behind and the readers %v: lower the speed or the size, or use more slices", r.TrainerLag, r.ReaderLag)
	}
	return nil
}

// What a run needs in order to count. The shares leave room for a region that
// rightly refuses through a long cut.
const (
	leastPublished     = 0.5
	leastServed        = 0.5
	leastServedRegion  = 0.1
	leastRowsPerRegion = 1000
)

// CheckTraffic fails a run in which no promise was put to the test: silence and
// refusal break none of the others.
func (r *Result) CheckTraffic(end time.Duration) {
	fail := func(format string, args ...any) { r.Violate(Traffic, end, fmt.Sprintf(format, args...)) }
	if r.RowsPublished == 0 || float64(r.RowsPublished) < leastPublished*float64(r.RowsHandedOver) {
		fail("only %d of the %d rows handed over were acknowledged", r.RowsPublished, r.RowsHandedOver)
	}
	numbers := r.Numbers(0, Forever)
	if served := numbers.RowsLookedUp - numbers.RowsFailed; served == 0 || float64(served) < leastServed*float64(numbers.RowsLookedUp) {
		fail("only %d of the %d rows looked up were served", served, numbers.RowsLookedUp)
	}
	for _, name := range slices.Sorted(maps.Keys(numbers.Regions)) {
		region := numbers.Regions[name]
		if served := region.RowsLookedUp - region.RowsFailed; served < leastRowsPerRegion || float64(served) < leastServedRegion*float64(region.RowsLookedUp) {
			fail("region %s served only %d of %d rows", name, served, region.RowsLookedUp)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.Readiness)) {
		if r.Readiness[name].Answered == 0 {
			fail("host %s answered no probe", name)
		}
	}
}
