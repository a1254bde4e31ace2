package scenario

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

func timeline(t *testing.T, name string, change func(*Setting)) []Fault {
	t.Helper()
	s, err := Load(name)
	if err != nil {
		t.Fatal(err)
	}
	change(&s.Setting)
	faults, err := s.Timeline()
	if err != nil {
		t.Fatalf("%s: %v", name, err)
	}
	return faults
}

func TestShippedScenariosAreSound(t *testing.T) {
	for _, name := range Names() {
		timeline(t, name, func(*Setting) {})
		timeline(t, name, func(s *Setting) { s.Topology = Mesh })
	}
}

func TestBudgetIsLarkfeeds(t *testing.T) {
	if got := (Setting{Size: 3e12, Speed: 1, BudgetScale: 1}).Budget(); got != 10e9 {
		t.Errorf("3 TB has a budget of %g bit/s, want 10 Gbit/s", got)
	}
}

func TestChaosRepeatsDrawsEveryKindAndSparesOriginDisks(t *testing.T) {
	for seed := range uint64(50) {
		seeded := func(s *Setting) { s.Seed = seed }
		faults := timeline(t, "chaos", seeded)
		if !reflect.DeepEqual(faults, timeline(t, "chaos", seeded)) {
			t.Fatalf("seed %d drew two timelines", seed)
		}
		for _, kind := range slices.Concat(nodeKinds, linkKinds) {
			if !slices.ContainsFunc(faults, func(f Fault) bool { return f.Do == kind }) {
				t.Errorf("seed %d drew no %s", seed, kind)
			}
		}
		var rested time.Duration
		for _, fault := range faults {
			if fault.Do.Destroys() && strings.HasPrefix(fault.Nodes[0], "origin") {
				if fault.At.Length < rested {
					t.Errorf("seed %d: %s comes too soon after another lost disk", seed, fault)
				}
				rested = fault.At.Length + fault.For.Length + diskRest
			}
		}
	}
}

func TestScenariosThatWouldTestNothingAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		"faults: [{at: 1m, do: kill, nodes: mars-*}]":                    "matches none",
		"faults: [{at: 1m, do: cut, links: europe>asia}]":                "matches none",
		"faults: [{at: 1m, do: cut, nodes: origin-1, for: 1m}]":          "name links",
		"faults: [{do: kill, nodes: leader, topologies: [ring]}]":        "is unknown",
		"faults: [{at: 31m, do: kill, nodes: origin-1}]":                 "measure for longer",
		"faults: [{at: 1m, do: pause, nodes: origin-1}]":                 "how long",
		"faults: [{at: 1m, do: explode, nodes: origin-1}]":               "use one of",
		"faults: [{at: 1m, do: loss, links: '*', for: 1s real}]":         "chance",
		"expect: [{figure: late_share}]":                                 "cannot fail",
		"expect: [{figure: late_share, at_most: 0, precisions: [fine]}]": "is unknown",
		"precision: -1": "not a precision",
		"expcet: []":    "not found",
	} {
		path := filepath.Join(t.TempDir(), "bad.yaml")
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
		s, err := Load(path)
		if err == nil {
			_, err = s.Timeline()
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
}

func TestUnmeasuredFigureMeetsNoExpectation(t *testing.T) {
	limit := 5.0
	expectation := Expectation{Figure: "ready_after_s", AtMost: &limit}
	if expectation.Met(nil) || expectation.Met(map[string]float64{"ready_after_s": 6}) || !expectation.Met(map[string]float64{"ready_after_s": 5}) {
		t.Error("want only a figure of 5 or less to meet it")
	}
}
