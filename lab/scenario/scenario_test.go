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
		timeline(t, name, func(s *Setting) { s.DedicatedRelays = name != "change-relays" })
	}
}

func TestTheCrowdCanHaveAThousandTrainers(t *testing.T) {
	timeline(t, "crowd", func(s *Setting) { s.Trainers, s.Speed = 1024, 170 })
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
		for _, kind := range slices.Concat(nodeKinds, linkKinds, []Kind{AddOrigins, Drain}) {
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
		"faults: [{at: 1m, do: kill, nodes: mars-*}]":                                          "matches none",
		"faults: [{at: 1m, do: drain, nodes: origin-1}]":                                       "at least three",
		"faults: [{at: 1m, do: add-origins}]":                                                  "count",
		"faults: [{at: 1m, do: cut, links: europe>asia}]":                                      "matches none",
		"faults: [{at: 1m, do: cut, nodes: origin-1, for: 1m}]":                                "name links",
		"faults: [{do: kill, nodes: leader, topologies: [ring]}]":                              "is unknown",
		"faults: [{at: 31m, do: kill, nodes: origin-1}]":                                       "measure for longer",
		"faults: [{at: 1m, do: pause, nodes: origin-1}]":                                       "how long",
		"faults: [{at: 1m, do: explode, nodes: origin-1}]":                                     "use one of",
		"faults: [{at: 1m, do: loss, links: '*', for: 1s real}]":                               "chance",
		"expect: [{figure: late_share}]":                                                       "cannot fail",
		"expect: [{figure: late_share, at_most: 0, precisions: [fine]}]":                       "is unknown",
		"{copies: {asia: 2}, faults: [{do: kill, nodes: leader}]}":                             "needs a plain host",
		"{copies: {asia: 2}, chaos: 1s real}":                                                  "needs a plain host",
		"copies: {asia: 1}":                                                                    "relays too",
		"faults: [{do: stutter, nodes: leader, for: 1m, scale: 1}]":                            "part of each second",
		"faults: [{do: drop-large, nodes: leader, for: 1m}]":                                   "from, to or both",
		"faults: [{do: pause, nodes: leader, for: 1m, sick: true}]":                            "a name",
		"faults: [{do: burst, scale: 3, for: 1m}]":                                             "give the scenario a search",
		"faults: [{do: slow-cpu, nodes: origin-*, scale: 0.4, for: 1m}]":                       "name one node",
		"{warm_up: 1s, faults: [{do: slow-cpu, nodes: leader, scale: 0.4, for: 1m}]}":          "begin later",
		"search: {load: writes, for: 10m, trial: 1m, usual_share: 0.5}":                        "publish_every",
		"search: {load: lookups, for: 10m, trial: 1m, usual_share: 0.5}":                       "lookup_deadline",
		"{lookup_deadline: 1s, search: {load: lookups, for: 1h, trial: 1m}}":                   "make that longer",
		"{lookup_deadline: 1s, search: {load: lookups, for: 10m, trial: 1m, usual_busy: 0.5}}": "confine some",
		"confine: {nodes: mars-*, cores: 1}":                                                   "name some",
		"trainers: 4":                                                                          "need publish_every",
		"precision: -1":                                                                        "not a precision",
		"expcet: []":                                                                           "not found",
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

func TestOneNameTakesOneRelayOfEveryPartitionInEitherLayout(t *testing.T) {
	for dedicated, want := range map[bool][]string{false: {"europe-relay-0-1", "europe-relay-1-1"}, true: {"europe-relay-1"}} {
		var got []string
		for _, node := range (Setting{Regions: 2, Shards: 2, Relays: 2, DedicatedRelays: dedicated}).Nodes() {
			if (Patterns{"europe-relay-1"}).MatchNode(node) {
				got = append(got, node.Name)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

func TestOnlyOneShardIsWide(t *testing.T) {
	var got []string
	for _, node := range (Setting{Regions: 2, Shards: 2, WideShard: 3}).Nodes() {
		if node.Role == Host {
			got = append(got, node.Name)
		}
	}
	want := []string{"europe-host-0-1", "europe-host-0-2", "europe-host-0-3", "europe-host-1-1", "asia-host-0-1", "asia-host-1-1"}
	if !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestFleetsCountRelaysAmongTheirHosts(t *testing.T) {
	for name, want := range map[string]int{"direct": 6, "fleet-few": 8, "fleet": 504, "fleet-restart": 504} {
		s, err := Load(name)
		if err != nil {
			t.Fatal(err)
		}
		serving := slices.DeleteFunc(s.Nodes(), func(node Node) bool { return node.Site != "europe" || !node.Serves() })
		if len(serving) != want {
			t.Errorf("%s has %d hosts in Europe, want %d", name, len(serving), want)
		}
	}
}

func TestEachSicknessOutlastsTheBoundAndRunsAlone(t *testing.T) {
	for _, name := range []string{"sick-origin", "sick-relay"} {
		for _, fault := range timeline(t, name, func(*Setting) {}) {
			s, err := Load(name)
			if err != nil {
				t.Fatal(err)
			}
			if err := s.KeepOnly(fault.Name); err != nil {
				t.Fatal(err)
			}
			alone, err := s.Timeline()
			if err != nil || len(alone) != 1 || alone[0].Do != fault.Do || alone[0].For.Length <= Bound {
				t.Errorf("%s --only %s has the faults %v: %v", name, fault.Name, alone, err)
			}
		}
	}
}

func TestChangesSayWhoJoinsAndWhoLeaves(t *testing.T) {
	s, err := Load("direct")
	if err != nil {
		t.Fatal(err)
	}
	s.Shards = 1
	s.Faults = []Fault{
		{Do: AddRelay, Nodes: Patterns{"europe-relay-1"}},
		{Do: RemoveRelay, Nodes: Patterns{"europe-relay-1"}},
		{Do: ReplaceRelay, Nodes: Patterns{"europe-relay-0-3"}},
		{Do: Reshard, Nodes: Patterns{"europe-*"}, Shards: 2},
	}
	want := []string{
		"+relay-0-3",
		"-relay-0-1",
		"+relay-0-4 -relay-0-3",
		"+relay-0of2-1 +relay-0of2-2 +host-0of2-1 +relay-1of2-1 +relay-1of2-2 +host-1of2-1 -relay-0-2 -host-0-1 -relay-0-4",
	}
	faults, err := s.Timeline()
	if err != nil {
		t.Fatal(err)
	}
	for i, fault := range faults {
		var words []string
		for _, node := range fault.Joining {
			words = append(words, "+"+node.Name)
		}
		for _, node := range fault.Leaving {
			words = append(words, "-"+node.Name)
		}
		if got := strings.ReplaceAll(strings.Join(words, " "), "europe-", ""); got != want[i] {
			t.Errorf("%s: got %s, want %s", fault, got, want[i])
		}
	}
	s.Faults = append(s.Faults, Fault{Do: Kill, Nodes: Patterns{"europe-host-0-1"}})
	if _, err := s.Timeline(); err == nil {
		t.Error("a fault on a node that has left was accepted")
	}
}
