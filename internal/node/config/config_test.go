package config

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// example returns the documented example, with each old text replaced by the new one after it.
func example(t testing.TB, edits ...string) []byte {
	t.Helper()
	text, err := os.ReadFile("../../../examples/freshet.yaml")
	if err != nil {
		t.Fatal(err)
	}
	edited := strings.NewReplacer(edits...).Replace(string(text))
	if len(edits) > 0 && edited == string(text) {
		t.Fatalf("the example has no %q", edits[0])
	}
	return []byte(edited)
}

func mustParse(t *testing.T, text []byte) *Config {
	t.Helper()
	config, err := Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	return config
}

func TestDefaultsAndReverseLinks(t *testing.T) {
	c := mustParse(t, example(t, "links:", "links:\n  - {from: asia, to: training, budget: 66.7Mbps}", "bound: 15m", "bound: off"))
	if c.Partitions != 24 || c.Groups != 6 || !c.Feeds.Delta || c.Staleness != (Staleness{Target: 10 * time.Minute}) {
		t.Errorf("defaults: %+v", c)
	}
	if got := c.Budgets("asia"); len(got) != 2 || got["training"] != 66.7e6 || got["europe"] != 10e9 {
		t.Errorf("budgets from asia = %v", got)
	}
	if got := c.Budgets("training")["asia"]; got != 10e9 {
		t.Errorf("budget to asia = %v", got)
	}
}

func TestTheCutToSurviveFollowsTheBound(t *testing.T) {
	for _, test := range []struct {
		bound, feeds string
		want         time.Duration
	}{
		{"15m", "{}", 8 * time.Minute}, {"30m", "{}", 16 * time.Minute},
		{"15m", "{survive_cut: 10m}", 10 * time.Minute}, {"15m", "{survive_cut: off}", 0},
	} {
		c := mustParse(t, example(t, "bound: 15m", "bound: "+test.bound, "links:", "feeds: "+test.feeds+"\nlinks:"))
		if c.Feeds.SurviveCut != test.want {
			t.Errorf("%+v: got %v", test, c.Feeds.SurviveCut)
		}
	}
}

func TestAStepIsTakenDownToAPowerOfTwo(t *testing.T) {
	for text, want := range map[string]string{"0.001": "2^-10", "2^-10": "2^-10", "0.25": "2^-2", "3": "2^1", "auto": "auto", "exact": "exact"} {
		c := mustParse(t, example(t, "format: fp16", "format: fp16, precision: "+text))
		if got := c.Tables[0].Precision.String(); got != want {
			t.Errorf("precision: %s is %s, want %s", text, got, want)
		}
	}
}

func TestMistakesNameTheFieldAndTheFix(t *testing.T) {
	for _, test := range []struct{ old, new, want string }{
		{"links:", "feeds: {survive_cut: 20m}\nlinks:", "feeds.survive_cut: 20m0s is not below the bound of 15m0s"},
		{"cluster: ranking", "", "cluster: missing: set it"},
		{"cluster: ranking", "cluster: a\ncluster: b", "line 4: cluster: already set on line 3"},
		{"cluster: ranking", "cluster: a\npartitions: 4\ngroups: 5", "groups: \"5\" is out of range: use a whole number from 1 to 4"},
		{"target:", "traget:", "line 6: staleness.traget: unknown field: use target or bound"},
		{"target: 10m", "target: 15m", "staleness.target: 15m0s is not below the bound"},
		{"target: 10m", "target: 600", "staleness.target: \"600\" is not a duration"},
		{"target: 10m", "target: [1]", "staleness.target: expected a single value"},
		{"tables:", "feeds: {coding: zip}\ntables:", "feeds.coding: \"zip\" is not a choice: use delta or raw"},
		{"format: fp16", "format: fp8", "tables[0].format: unknown format \"fp8\": use fp32"},
		{", dimension: 128", "", "tables[0].dimension: missing"},
		{"dense: true", "dense: true, dimension: 3", "tables[2].dimension: dense layers vary in length"},
		{"weight: 2", "weight: NaN", "tables[1].weight: \"NaN\" is out of range"},
		{"dimension: 128", "dimension: 128, precision: -0.001", "tables[0].precision: \"-0.001\" is not a step: use a finite number above zero"},
		{"dimension: 128", "dimension: 128, precision: 0", "for no rounding, use precision: exact"},
		{"dimension: 128", "dimension: 128, precision: NaN", "\"NaN\" is not a step"},
		{"dimension: 128", "dimension: 128, precision: inf", "\"inf\" is not a step"},
		{"dimension: 128", "dimension: 128, precision: .inf", "\".inf\" is not a precision: use exact, auto, or a step"},
		{"dimension: 128", "dimension: 128, max_step: auto", "tables[0].max_step: \"auto\" is not a step"},
		{"format: fp16", "format: fp16, precision: 1e-9", "is beyond what fp16 can hold: use a step from 2^-24 to 2^15"},
		{"format: fp16", "format: fp16, max_step: 2^16", "is beyond what fp16 can hold"},
		{"format: fp16", "format: int8, precision: auto", "tables[0].precision: \"auto\" cannot apply to an int8 table"},
		{"format: fp16", "format: int8, precision: 0.001", "cannot apply to an int8 table"},
		{"format: fp16", "format: int8, max_step: 0.001", "tables[0].max_step: an int8 table is never rounded"},
		{"tables:", "feeds: {waiting_weight: 0}\ntables:", "feeds.waiting_weight: \"0\" is out of range"},
		{"name: items", "name: users", "tables[1].name: \"users\" is already used by tables[0].name on line 10"},
		{"    - {name: origin-3", "#", "origin.nodes: 2 listed: list at least 3"},
		{"      - {name: asia-2", "#", "regions[1].relays: 1 listed: list at least 2"},
		{`10.2.0.2:7400", shard: 0/1`, `10.2.0.2:7400", shard: 0/2`, "regions[1].relays: only asia-1 holds partition 12: add another relay with `shard: 0/1`"},
		{"shard: 0/1", "shard: 0/2", "regions[0].relays: no relay holds partition 12: list two relays for every shard"},
		{"shard: 0/1", "shard: 2/2", "regions[0].relays[0].shard: shard \"2/2\" is not INDEX/COUNT"},
		{"shard: 0/1", "shard: 0/25", "24 partitions cannot make 25 shards"},
		{"shard: 0/1", "serve: true", "regions[0].relays[0].serve: only a relay with a shard can serve"},
		{"10.2.0.2:7400", "10.0.0.1:7400", "already used by origin.nodes[0].address"},
		{"10.2.0.2:7400", "10.2.0.2", "regions[1].relays[1].address: \"10.2.0.2\" is not an address"},
		{"10.2.0.2:7400", "0.0.0.0:7400", "pass this one to --listen"},
		{"name: asia\n", "name: training\n", "regions[1].name: \"training\" is already used by origin.site"},
		{"to: europe", "to: eu", "links[0].to: unknown site \"eu\": use training, europe or asia"},
		{"from: europe", "from: asia", "links[2].to: traffic inside a site has no budget"},
		{"from: europe", "from: training", "links[2]: \"training to asia\" is already used"},
		{"  - {from: training, to: asia", "#", "add {from: training, to: asia, budget: 10Gbps}"},
		{"10Gbps", "10GBps", "links[0].budget: \"10GBps\" is not a rate"},
		{"10Gbps", "10kbps", "allow at least 100kbps"},
	} {
		if _, err := Parse(example(t, test.old, test.new)); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("with %q: got %v, want %q", test.new, err, test.want)
		}
	}
}

func TestWhatARunningNodeCanChange(t *testing.T) {
	running := mustParse(t, example(t))
	for _, test := range []struct{ old, new, refusal string }{
		{"10Gbps", "1Gbps", ""},
		{"site: training", "site: training\n  egress: 5Gbps", ""},
		{"weight: 2", "weight: 3", ""},
		{"dimension: 128", "dimension: 128, precision: auto, max_step: 0.01", ""},
		{"dense: true", "dense: true, precision: auto", ""},
		{"tables:", "feeds: {waiting_weight: 3}\ntables:", ""},
		{"tables:", "feeds: {waiting_weight: 3, coding: raw}\ntables:", "feeds: "},
		{"tables:", "tables:\n  - {name: ads, format: bf16, dimension: 8}", ""},
		{"cluster: ranking", "cluster: ranking\npartitions: 12", "fixed for life"},
		{"dimension: 64", "dimension: 32", `"items" was removed or reshaped`},
		{"bound: 15m", "bound: 20m", "staleness: "},
		{"10.1.0.2", "10.1.0.3", ""},
		{"asia", "india", ""},
		{"  - {from: europe", "#", ""},
	} {
		err := running.CanBecome(mustParse(t, example(t, test.old, test.new)))
		if (err == nil) != (test.refusal == "") || err != nil && !strings.Contains(err.Error(), test.refusal) {
			t.Errorf("with %q: got %v, want %q", test.new, err, test.refusal)
		}
	}
}

func TestWatcherKeepsTheOldConfigurationOnError(t *testing.T) {
	path := filepath.Join(t.TempDir(), "freshet.yaml")
	write := func(edits ...string) {
		if err := os.WriteFile(path, example(t, edits...), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	write()
	watcher, err := Watch(path, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		applied := make(chan *Config, 10)
		go watcher.follow(ctx, nil, func(c *Config) { applied <- c })
		for _, step := range []struct {
			budget  string
			want    float64
			applies int
			refused bool
		}{{"1Gbps", 1e9, 1, false}, {"fast", 1e9, 1, true}, {"1000Mbps", 1e9, 1, false}, {"2Gbps", 2e9, 2, false}} {
			write("10Gbps", step.budget)
			time.Sleep(time.Second)
			synctest.Wait()
			got := watcher.Current().Budgets("training")["asia"]
			if got != step.want || len(applied) != step.applies || (watcher.Refusal() != nil) != step.refused {
				t.Errorf("after %q: budget %v, applied %d times, refusal %v", step.budget, got, len(applied), watcher.Refusal())
			}
		}
	})
}

func FuzzParse(f *testing.F) {
	f.Add(example(f))
	f.Add([]byte("a: &a [*a]\ntables: *a"))
	f.Fuzz(func(t *testing.T, text []byte) {
		if config, err := Parse(text); err == nil && config.CanBecome(config) != nil {
			t.Errorf("a configuration cannot become itself: %v", config.CanBecome(config))
		}
	})
}

func TestTheDefaultBoundIsFifteenMinutes(t *testing.T) {
	c := mustParse(t, example(t, "bound: 15m", ""))
	if c.Staleness.Bound != 15*time.Minute {
		t.Errorf("the bound is %v", c.Staleness.Bound)
	}
}

func TestAMeshIsAdvisedToHavePartitionsThatDivideEvenly(t *testing.T) {
	if advice := mustParse(t, example(t)).Advice(); advice != nil {
		t.Errorf("the example gets the advice %q", advice)
	}
	advice := mustParse(t, example(t, "cluster: ranking", "cluster: ranking\npartitions: 3\ngroups: 3")).Advice()
	if len(advice) != 2 || !strings.Contains(advice[0], "a multiple of 2") {
		t.Errorf("with 3 partitions, the advice is %q", advice)
	}
}
