package main

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A violation is a kind of thing that fails a run.
type violation string

const (
	wrongInLookup violation = "wrong row in a lookup"
	wrongAtEnd    violation = "wrong row at the end"
	wrongMended   violation = "wrong row in an audit"
	unchecked     violation = "could not be checked"
	fellBehind    violation = "fell behind without a fault"
	refused       violation = "unready without a fault"
	notCaughtUp   violation = "did not catch up"
	died          violation = "ended by itself"
	tooSlow       violation = "rate not reached"
	noFault       violation = "the fault did not take effect"
)

// result collects a run's figures and violations. It is safe for concurrent use.
type result struct {
	checked atomic.Int64

	mu      sync.Mutex
	closed  bool
	figures map[string]float64
	// lookups has the time that each took, and totalLag is the sum of their lags.
	lookups  []time.Duration
	totalLag time.Duration
	// violations has the first account of each kind, for each subject.
	violations map[violation]map[string]string
}

func newResult() *result {
	return &result{figures: map[string]float64{"worst_lag_s": 0}, violations: map[violation]map[string]string{}}
}

func (r *result) set(figure string, value float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.figures[figure] = value
}

// noteLookup counts a lookup on a node that has no fault, which took some time and showed the node to be so far behind.
func (r *result) noteLookup(took, lag time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.closed {
		r.lookups, r.totalLag = append(r.lookups, took), r.totalLag+lag
		r.figures["worst_lag_s"] = max(r.figures["worst_lag_s"], lag.Seconds())
	}
}

func (r *result) violate(kind violation, subject, format string, arguments ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closed || r.violations[kind][subject] != "" {
		return
	}
	if r.violations[kind] == nil {
		r.violations[kind] = map[string]string{}
	}
	r.violations[kind][subject] = fmt.Sprintf(format, arguments...)
}

// close adds the totals. Nothing changes the result afterwards.
func (r *result) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closed = true
	r.figures["rows_checked"], r.figures["violations"] = float64(r.checked.Load()), 0
	for _, subjects := range r.violations {
		r.figures["violations"] += float64(len(subjects))
	}
	if count := len(r.lookups); count > 0 {
		slices.Sort(r.lookups)
		r.figures["lookup_p99_ms"] = 1000 * r.lookups[count*99/100].Seconds()
		r.figures["mean_lag_ms"] = 1000 * r.totalLag.Seconds() / float64(count)
	}
	for name, value := range r.figures {
		r.figures[name] = math.Round(1000*value) / 1000
	}
}

// failure has a line for each kind of violation, or is nil.
func (r *result) failure() (err error) {
	for _, kind := range slices.Sorted(maps.Keys(r.violations)) {
		subjects := slices.Sorted(maps.Keys(r.violations[kind]))
		line := fmt.Sprintf("%s: %s: %s", kind, subjects[0], r.violations[kind][subjects[0]])
		if len(subjects) > 1 {
			line += fmt.Sprintf(" (and %d more)", len(subjects)-1)
		}
		err = errors.Join(err, errors.New(line))
	}
	return err
}

func (r *result) String() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(r.figures)) {
		fmt.Fprintf(&text, "%-22s %.10g\n", name, r.figures[name])
	}
	return text.String()
}
