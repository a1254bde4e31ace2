package slice

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/larkfeed/freshet/lab/tally"
)

// Merge is the command that turns the results of a run's slices into its numbers.
type Merge struct {
	Files      []string      `arg:"" help:"The results of all the slices."`
	From       time.Duration `default:"30m" help:"Where the measured interval starts, in model time."`
	To         time.Duration `help:"Where it ends (default: with the run)."`
	FaultEnded time.Duration `help:"When a fault ended, to report ready_after_s."`
	Series     time.Duration `placeholder:"STEP" help:"Also give the numbers over time, in steps this long."`
}

// summary has the lab's usual fields, but for those that come from the kernel's
// counters, which slices do not see.
type summary struct {
	tally.Numbers
	ReadyAfter      *float64                    `json:"ready_after_s"`
	RowsChecked     int64                       `json:"rows_checked"`
	RowsPublished   int64                       `json:"rows_published"`
	Violations      int64                       `json:"violations"`
	FirstViolations []tally.Violation           `json:"first_violations"`
	Notes           []string                    `json:"notes"`
	Setting         json.RawMessage             `json:"setting"`
	Readiness       map[string]*tally.Readiness `json:"readiness"`
	Series          []tally.Point               `json:"series,omitempty"`
}

// Run prints the numbers as JSON, and fails on any violation.
func (m *Merge) Run() error {
	outcomes, err := readOutcomes(m.Files)
	if err != nil {
		return err
	}
	result := tally.NewResult()
	for _, o := range outcomes {
		result.Merge(o.Result)
	}
	s := summary{
		Numbers:     result.Numbers(m.From, cmp.Or(m.To, tally.Forever)),
		RowsChecked: result.RowsChecked, RowsPublished: result.RowsPublished,
		Violations: result.ViolationCount(), FirstViolations: result.Violations,
		Notes:   []string{"The budget was not checked: slices do not read the links' counters."},
		Setting: outcomes[0].Setting, Readiness: result.Readiness,
	}
	if s.RowsLookedUp == 0 {
		return fmt.Errorf("no row was looked up in the interval from %v: lower --from", m.From)
	}
	if after, ready := result.ReadyAfter(m.FaultEnded); ready && m.FaultEnded > 0 {
		s.ReadyAfter = new(after.Seconds())
	}
	if m.Series > 0 {
		s.Series = result.Series(m.Series)
	}
	return cmp.Or(json.NewEncoder(os.Stdout).Encode(s), failure(result))
}

// readOutcomes insists on every slice of one run, so that a bad one cannot be left out.
func readOutcomes(files []string) ([]outcome, error) {
	outcomes := make([]outcome, len(files))
	for i, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		o := &outcomes[i]
		if err := json.Unmarshal(text, o); err != nil || o.Result == nil {
			return nil, fmt.Errorf("%s is not a result: give the files that drive --out wrote", file)
		}
		if o.Count != len(files) {
			return nil, fmt.Errorf("%s is one of %d slices, but %d files are given: give them all", file, o.Count, len(files))
		}
		if !bytes.Equal(o.Setting, outcomes[0].Setting) || o.Start.Sub(outcomes[0].Start).Abs() > time.Second {
			return nil, fmt.Errorf("%s and %s are of different runs: give all slices the same setting and start", files[0], file)
		}
		if slices.ContainsFunc(outcomes[:i], func(other outcome) bool { return other.Index == o.Index }) {
			return nil, fmt.Errorf("%s repeats slice %d: give each slice once", file, o.Index)
		}
	}
	return outcomes, nil
}
