package tally

import (
	"encoding/json"
	"errors"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"
)

func observe(r *Result, rows int, o Observation) {
	o.Population = "items"
	for range rows {
		r.Observe(o)
	}
}

func example() *Result {
	r := NewResult()
	observe(r, 980, Observation{Region: "east"})
	observe(r, 15, Observation{Region: "east", Staleness: 100 * time.Second, Errors: Errors{Served: 0.25, Total: 0.5, Rounding: 0.25}})
	observe(r, 3, Observation{Region: "east", Staleness: 700 * time.Second, Errors: Errors{Served: 1, Total: 1}})
	observe(r, 2, Observation{Region: "east", Failed: true})
	observe(r, 3000, Observation{Region: "west", Staleness: time.Second})
	observe(r, 1, Observation{Source: Sample, Region: "west", Staleness: 800 * time.Second, Errors: Errors{Served: 2}})
	observe(r, 9, Observation{Source: Sample, Region: "west", Failed: true})
	observe(r, 9, Observation{Source: Audit, Region: "west", Staleness: time.Hour})
	observe(r, 100, Observation{Region: "west", At: time.Minute, Failed: true})
	return r
}

func TestNumbersByHand(t *testing.T) {
	n := example().Numbers(0, time.Minute)
	if n.P99Staleness < 100 || n.P99Staleness > 101 {
		t.Errorf("p99 is %g, want 100, rounded up", n.P99Staleness)
	}
	n.P99Staleness = 100
	total, rounding := (15*0.5+3)/3998.0, 15*0.25/3998.0
	want := Figures{
		MeanStaleness: (15*100 + 3*700 + 2*900) / 1000.0, P99Staleness: 100, WorstStaleness: 800,
		LateShare: 5 / 4000.0, ServedError: (15*0.25 + 3) / 3998, RowsLookedUp: 4000, RowsFailed: 2,
		TotalError: total, RoundingError: rounding, WeightedError: rounding + 10*(total-rounding),
	}
	if n.Figures != want {
		t.Errorf("got  %+v\nwant %+v", n.Figures, want)
	}
	if items := n.Populations["items"]; items.RowsLookedUp != 1 || items.ServedError != 2 {
		t.Errorf("the population counts more than its samples: %+v", items)
	}
}

func TestP99RanksFailedRowsAt900(t *testing.T) {
	for _, c := range []struct{ at50, failed, at2000, want int }{
		{10, 0, 0, 0}, {11, 0, 0, 50}, {1, 5, 5, 50}, {9, 6, 5, 900}, {9, 11, 0, 900}, {9, 20, 11, 2000},
	} {
		r := NewResult()
		observe(r, c.at50, Observation{Staleness: 50 * time.Second})
		observe(r, c.failed, Observation{Failed: true})
		observe(r, c.at2000, Observation{Staleness: 2000 * time.Second})
		observe(r, 1000-c.at50-c.failed-c.at2000, Observation{})
		if got := r.Numbers(0, Forever).P99Staleness; got < float64(c.want) || got > 1.01*float64(c.want) {
			t.Errorf("%+v: p99 is %g", c, got)
		}
	}
}

func TestSeriesCutsTheRun(t *testing.T) {
	points := example().Series(28 * time.Second)
	if len(points) != 3 || points[1].RowsLookedUp != 0 || points[2].At != time.Minute || points[2].P99Staleness != 900 {
		t.Errorf("%+v", points)
	}
}

func TestSlicesMergeThroughJSON(t *testing.T) {
	part := example()
	part.Violate(Fresh, time.Second, "too old")
	text, err := json.Marshal(part)
	merged, read := NewResult(), NewResult()
	if err != nil || json.Unmarshal(text, read) != nil || !reflect.DeepEqual(part, read) {
		t.Fatalf("the result did not survive JSON: %v", err)
	}
	merged.Merge(read)
	merged.Merge(read)
	one, both := part.Numbers(0, Forever), merged.Numbers(0, Forever)
	if math.Abs(both.MeanStaleness-one.MeanStaleness) > 1e-9 || both.P99Staleness != one.P99Staleness ||
		both.RowsLookedUp != 2*one.RowsLookedUp || merged.ViolationCount() != 2 {
		t.Errorf("one slice: %+v\nboth: %+v", one.Figures, both.Figures)
	}
}

// probe plays one probe a second: '+' is answered, and '-' is not.
func probe(r *Result, host, outcomes string) *Result {
	for i, outcome := range outcomes {
		at := time.Duration(i) * time.Second
		r.Probed("east", host, at, at, map[rune]error{'-': errors.New("down")}[outcome])
	}
	return r
}

func TestReadyMeansReadyForGood(t *testing.T) {
	r := probe(probe(NewResult(), "flapping", "+--++-+++"), "down", "++-------")
	if after, ok := r.ReadyAfter(2*time.Second, "flapping"); !ok || after != 4*time.Second {
		t.Errorf("the flapping host was ready after %v, %v", after, ok)
	}
	for _, hosts := range [][]string{nil, {"down"}, {"unheard of"}} {
		if _, ok := r.ReadyAfter(0, hosts...); ok {
			t.Errorf("hosts %q count as ready", hosts)
		}
	}
	delete(r.Readiness, "down")
	r.Merge(probe(NewResult(), "flapping", "++--+++-+"))
	want := []Outage{{1e9, 4e9, "down"}, {5e9, 6e9, "down"}, {7e9, 8e9, "down"}}
	if after, ok := r.ReadyAfter(0); !ok || after != 8*time.Second || !slices.Equal(r.Readiness["flapping"].Outages, want) {
		t.Errorf("ready after %v, %v, with outages %v", after, ok, r.Readiness["flapping"].Outages)
	}
}

func TestARunWithoutTrafficFails(t *testing.T) {
	for name, spoil := range map[string]func(*Result){
		"":                 func(*Result) {},
		"no publishes":     func(r *Result) { r.RowsPublished, r.RowsHandedOver = 0, 0 },
		"a silent region":  func(r *Result) { r.Regions["north"] = new(Track) },
		"a silent host":    func(r *Result) { probe(r, "idle", "---") },
		"mostly refusing":  func(r *Result) { observe(r, 5000, Observation{Region: "west", Failed: true}) },
		"no region at all": func(r *Result) { clear(r.Regions) },
	} {
		r := example()
		observe(r, 100, Observation{Region: "east"})
		r.RowsPublished, r.RowsHandedOver = 900, 1000
		spoil(r)
		if r.CheckTraffic(time.Minute); (r.ViolationCount() == 0) != (name == "") {
			t.Errorf("%q: %v", name, r.Violations)
		}
	}
}
