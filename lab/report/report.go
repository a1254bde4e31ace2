// Package report presents a run of the lab: as a table, as JSON, and as a page of charts.
package report

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"text/tabwriter"
	"time"

	"github.com/larkfeed/freshet/lab/scenario"
)

// Report is the outcome of a run. Its times are model time.
type Report struct {
	Scenario string           `json:"scenario"`
	About    string           `json:"-"`
	Setting  scenario.Setting `json:"setting"`
	// Notes say what was not checked, and what else a reader must know to trust the figures.
	Notes []string `json:"notes"`
	// Figures holds what was measured, by its name in JSON. What was not is absent.
	Figures      Figures            `json:"-"`
	Regions      map[string]Figures `json:"regions"`
	Minutes      []Minute           `json:"minutes"`
	Faults       []Fault            `json:"faults"`
	Expectations []Result           `json:"expectations"`
	Targets      []Result           `json:"targets"`
	// Violations describes the first breaches. The figure of that name counts all.
	Violations       []Violation      `json:"first_violations"`
	ViolationsByKind map[string]int64 `json:"violations_by_kind"`
	// VoidReasons is empty unless the run lacked cores. It then cannot pass, but its violations and missed expectations stand.
	VoidReasons []string `json:"void_reasons,omitempty"`
	Charts      []Chart  `json:"-"`
	// LastLine names the figures that the table's last line repeats.
	LastLine []string `json:"-"`
}

// Violation is one breach of a promise. lab/README.md lists the kinds.
type Violation struct {
	Kind string  `json:"kind"`
	At   float64 `json:"at_s"`
	Text string  `json:"text"`
}

func (v Violation) String() string { return fmt.Sprintf("%s at %s: %s", v.Kind, Clock(v.At), v.Text) }

// Figures maps names to measurements.
type Figures map[string]float64

// headline lists the figures that every report has, if only as null.
var headline = []string{
	"mean_staleness_s", "p99_staleness_s", "worst_staleness_s", "late_share",
	"total_error", "weighted_error", "rounding_error", "served_error",
	"budget_peak", "wire_bytes", "wire_bytes_per_row", "link_use",
	"ready_after_s", "origin_cpu_us_per_row", "host_memory_ratio", "rows_checked", "violations",
}

// Fault is a fault as it happened.
type Fault struct {
	What  string  `json:"what"`
	Began float64 `json:"began_s"`
	Ended float64 `json:"ended_s"`
}

// Result is an expectation or a target, judged.
type Result struct {
	Figure string `json:"figure"`
	Limits string `json:"limits"`
	Met    bool   `json:"met"`
}

// Judge returns the results of those expectations that apply to the run.
func (r *Report) Judge(expectations []scenario.Expectation) []Result {
	var results []Result
	for _, e := range expectations {
		if e.Applies(r.Setting) {
			results = append(results, Result{Figure: e.Figure, Limits: e.Limits(), Met: e.Met(r.Figures)})
		}
	}
	return results
}

// Void reports whether the run lacked cores.
func (r *Report) Void() bool { return len(r.VoidReasons) > 0 }

// Passed reports whether the run counts, and every promise was kept and every expectation met.
func (r *Report) Passed() bool { return !r.failed() && !r.Void() }

// failed reports whether a promise was broken or an expectation missed. Lack of cores excuses neither.
func (r *Report) failed() bool {
	missed := slices.ContainsFunc(r.Expectations, func(v Result) bool { return !v.Met })
	return r.Figures["violations"] != 0 || missed
}

// WriteJSON writes one object, with the figures at its top level.
func (r *Report) WriteJSON(w io.Writer) error {
	rest, err := json.Marshal(r)
	if err != nil {
		return err
	}
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(rest, &fields); err != nil {
		return err
	}
	fields["passed"] = json.RawMessage(strconv.FormatBool(r.Passed()))
	fields["void"] = json.RawMessage(strconv.FormatBool(r.Void()))
	for _, name := range r.FigureNames() {
		fields[name] = json.RawMessage("null")
		if value, measured := r.Figures[name]; measured {
			fields[name] = strconv.AppendFloat(nil, value, 'f', -1, 64)
		}
	}
	return json.NewEncoder(w).Encode(fields)
}

// FigureNames lists the headline figures, and then the others.
func (r *Report) FigureNames() []string {
	others := slices.DeleteFunc(slices.Sorted(maps.Keys(r.Figures)), func(name string) bool { return slices.Contains(headline, name) })
	return slices.Concat(headline, others)
}

// Show returns a figure as people read it.
func (f Figures) Show(name string) string {
	value, measured := f[name]
	switch {
	case !measured:
		return "not measured"
	case value == math.Trunc(value) || math.Abs(value) >= 1000:
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	return strconv.FormatFloat(value, 'g', 4, 64)
}

// Summary returns the setting in a line.
func (r *Report) Summary() string {
	s := r.Setting
	system := "Redis replication"
	if s.System == scenario.Freshet {
		system = fmt.Sprintf("Freshet (%s, %s, precision %s)", s.Policy, s.Coding, s.Precision)
	}
	if s.System == scenario.Freshet && s.DedicatedRelays {
		system += " with dedicated relays"
	}
	model := s.Workload
	if s.Format != "" {
		model += " served as " + s.Format
	}
	return fmt.Sprintf("%s; %s of %s at speed %g, seed %d; %s links of %.3g Mbit/s (budget scale %g), %v round trip, %g%% loss",
		system, s.Size, model, s.Speed, s.Seed, s.Topology, s.Budget()/1e6, s.BudgetScale, s.RoundTrip, 100*s.Loss)
}

// Outcome returns the result in a few words.
func (r *Report) Outcome() string {
	if r.failed() {
		return "FAILED"
	}
	if r.Void() {
		return "void"
	}
	return "passed"
}

// Clock writes seconds of model time as minutes and seconds.
func Clock(seconds float64) string {
	return time.Duration(seconds * float64(time.Second)).Round(time.Second).String()
}

// WriteTable writes the report for a terminal.
func (r *Report) WriteTable(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', 0)
	fmt.Fprintf(table, "\n%s: %s\n\n", r.Scenario, r.Summary())
	r.writeMinutes(table)
	for _, name := range r.FigureNames() {
		fmt.Fprintf(table, "  %s\t%s\t%s\n", name, r.Figures.Show(name), r.Remark(name))
	}
	fmt.Fprintln(table)
	for _, note := range r.Notes {
		fmt.Fprintf(table, "note: %s\n", note)
	}
	for _, violation := range r.Violations {
		fmt.Fprintf(table, "violation: %s\n", violation)
	}
	for _, result := range r.Expectations {
		if !result.Met {
			fmt.Fprintf(table, "expected %s to be %s, but it was %s\n", result.Figure, result.Limits, r.Figures.Show(result.Figure))
		}
	}
	for _, reason := range r.VoidReasons {
		fmt.Fprintf(table, "void: %s\n", reason)
	}
	fmt.Fprintln(table, r.lastLine())
	return table.Flush()
}

// lastLine returns a line like "cost passed rows_per_second=154000 publish_p99_ms=41.5".
func (r *Report) lastLine() string {
	line := r.Scenario + " " + r.Outcome()
	for _, name := range r.LastLine {
		if _, measured := r.Figures[name]; measured {
			line += " " + name + "=" + r.Figures.Show(name)
		}
	}
	return line
}

// Remark says what was asked of a figure, and how that went.
func (r *Report) Remark(figure string) string {
	var remark string
	add := func(results []Result, kind, miss string) {
		for _, result := range results {
			if result.Figure == figure {
				outcome := miss
				if result.Met {
					outcome = "met"
				}
				remark += fmt.Sprintf("%s %s: %s. ", kind, result.Limits, outcome)
			}
		}
	}
	add(r.Expectations, "Expected", "FAILED")
	add(r.Targets, "Target", "missed")
	return remark
}
