package stage

import (
	"bytes"
	"encoding/json"
	"regexp"
	"testing"
	"time"

	"github.com/larkfeed/freshet/lab/report"
	"github.com/larkfeed/freshet/lab/scenario"
	"github.com/larkfeed/freshet/lab/tally"
)

func TestASmallCostRunReportsItsFiguresAndItsSample(t *testing.T) {
	cost, err := scenario.Load("cost")
	if err != nil {
		t.Fatal(err)
	}
	outcome, _ := perform(t, func(s *scenario.Scenario) {
		*s = *cost
		s.Size, s.Regions, s.RealReadRate = 8e6, 1, 10_000
		s.WarmUp.Length, s.Measure.Length = time.Second, 5*time.Second
		if !hasNamespaces() {
			s.Folders = scenario.Disk
		}
	})
	var text bytes.Buffer
	if err := outcome.WriteTable(&text); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{`a fixed sample of 1 row in 64`, `\ncost \w+ rows_per_second=[1-9].* publish_p99_ms=.*\n$`} {
		if !regexp.MustCompile(want).Match(text.Bytes()) {
			t.Errorf("the report does not match %q", want)
		}
	}
	for _, name := range cost.LastLine {
		if outcome.Figures[name] <= 0 && hasNamespaces() {
			t.Errorf("%s is %s", name, outcome.Figures.Show(name))
		}
	}
}

func TestCostKeepsItsRealBoundAndReadsAtAnySpeed(t *testing.T) {
	cost, err := scenario.Load("cost")
	if err != nil {
		t.Fatal(err)
	}
	for _, cost.Speed = range []float64{5, 80} {
		options := TrafficOptions(cost.Setting, nil)
		if cost.Real(options.Bound) != time.Minute || options.ReadRate*cost.Speed != 100_000 {
			t.Errorf("at speed %g the bound is %v of model time, and the read rate %g", cost.Speed, options.Bound, options.ReadRate)
		}
	}
}

func TestARunThatLackedCoresIsVoidAndKeepsItsViolations(t *testing.T) {
	for name, test := range map[string]struct {
		result     tally.Result
		busy       float64
		violations float64
		missed     bool
		void       bool
		outcome    string
	}{
		"calm":                {busy: 0.5, outcome: "passed"},
		"crowded, and sound":  {busy: 0.9, outcome: "passed"},
		"calm, and broken":    {busy: 0.5, violations: 1, outcome: "FAILED"},
		"crowded and broken":  {busy: 0.9, violations: 1, void: true, outcome: "FAILED"},
		"crowded, and a miss": {busy: 0.9, missed: true, void: true, outcome: "FAILED"},
		"late, and a miss":    {result: tally.Result{TrainerLag: 3 * time.Second}, missed: true, void: true, outcome: "FAILED"},
		"slow readers":        {result: tally.Result{ReaderLag: 3 * time.Second}, void: true, outcome: "void"},
		"a slow trainer":      {result: tally.Result{TrainerLag: 3 * time.Second}, void: true, outcome: "void"},
	} {
		r := &report.Report{Figures: report.Figures{"violations": test.violations}, Expectations: []report.Result{{Met: !test.missed}}}
		r.VoidReasons = voidReasons(&test.result, test.busy, r.Passed())
		var text bytes.Buffer
		var got struct {
			Void, Passed bool
			Violations   float64
		}
		if err := r.WriteJSON(&text); err != nil {
			t.Fatal(err)
		}
		if err := json.Unmarshal(text.Bytes(), &got); err != nil {
			t.Fatal(err)
		}
		if r.Outcome() != test.outcome || got.Passed != (test.outcome == "passed") {
			t.Errorf("%s: the outcome is %s, want %s: %s", name, r.Outcome(), test.outcome, &text)
		}
		if got.Void != test.void || got.Violations != test.violations {
			t.Errorf("%s: want void %v and %g violations: %s", name, test.void, test.violations, &text)
		}
	}
}

func TestPublishLatencyCountsRowsAndTheirWait(t *testing.T) {
	calls := []Call{
		{Began: second(0), Ended: second(1), Rows: 980, Acknowledged: 980},
		{Began: second(1), Ended: second(2), Rows: 15, Acknowledged: 15, Waited: 2 * time.Second},
		{Began: second(1), Ended: second(9), Rows: 5, Acknowledged: 5},
		{Began: second(1), Ended: second(11), Rows: 500},
	}
	if p99, _ := p99Latency(calls); p99 != 3*time.Second {
		t.Errorf("got %v, want 3s", p99)
	}
	if _, known := p99Latency(calls[3:]); known {
		t.Error("nothing was acknowledged, yet there is a latency")
	}
}
