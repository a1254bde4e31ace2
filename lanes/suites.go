package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A lane is a set of cores, for tests that bear each other's company.
type lane struct {
	name string
	// share is its part of the machine. The shares add up to 32, so on 32 cores each is a core.
	// A lane with no share runs on any core, but only while nothing else wants that core.
	share int
	// load is how busy it keeps its cores. At 0.8, jobs that use 8 cores in all run at once on 10. At 0, one job runs at a time.
	load float64
	// leastCores is what a job counts for at least, since one that mostly waits still works in bursts.
	leastCores float64
	// usual is the guess for a job that timings.txt lacks.
	usual timing
}

var (
	// clusters is for real processes in real time, whose leases lapse if the cores are full.
	clusters = &lane{name: "clusters", share: 20, load: 0.8, leastCores: 0.8, usual: timing{seconds: 60, cores: 1.25}}
	// quiet is for tests that count what happens in real time, or that fill several cores themselves.
	quiet = &lane{name: "quiet", share: 4, load: 0, leastCores: 1, usual: timing{seconds: 1, cores: 1}}
	// python starts clusters too, without the race detector.
	python = &lane{name: "python", share: 6, load: 0.9, leastCores: 0.5, usual: timing{seconds: 90, cores: 1}}
	// units mostly computes, but some of its tests wait for real sockets and timers.
	units = &lane{name: "units", share: 2, load: 1, leastCores: 0.25, usual: timing{seconds: 1, cores: 1}}
	// spare is for tests in simulated time, which cannot tell that they were kept waiting.
	spare = &lane{name: "spare", share: 0, load: 1, leastCores: 1, usual: timing{seconds: 1, cores: 1}}

	lanes = []*lane{units, spare, clusters, quiet, python}
)

// A suite is a named set of tests. One that needs two lanes or two sources has two entries.
type suite struct {
	name   string
	lane   *lane
	source source
}

// A source finds tests, and builds what they need into a folder of its own.
type source interface {
	jobs(folder string) ([]*job, error)
}

var (
	e2e = []string{"./e2e"}
	// labClusters are the packages of the lab and the benchmarks that run whole clusters.
	labClusters = []string{"./bench/shard", "./lab/serving", "./lab/slice", "./lab/stage"}
	// Each simulation is one goroutine, so the race detector would only slow it.
	simulations = []string{"./internal/simulation", "./internal/simulation/order", "./internal/publishing/precision"}
	// clockless are the costly packages whose tests read no clock. One that does must not be in the spare lane.
	clockless = []string{"./internal/feeding/...", "./internal/publishing/group", "./internal/publishing/ledger"}
	// withAssembly are the packages that have a portable twin for their assembly.
	withAssembly = []string{"./internal/feeding/coding/...", "./internal/model/grid", "./internal/model/weight", "./internal/storage/store"}

	// isolated matches the end-to-end tests that need their cores to themselves. Each says why.
	isolated = regexp.MustCompile(`^Test(KeyUpdatesFromAStolenHostFolder|DamagedDisksAreRefilled|AFullLinkFavours|ASiblingFillsALink|TwoRelaysStillFillTheLink)`)
)

// coresForRacingClusters is the least on which whole clusters run under the race detector.
// It makes their work five times dearer, and on fewer cores their leases lapse. See journal/tests-on-two-cores.md.
const coresForRacingClusters = 4

// sharingCores is for a hundred nodes on one lane. Each would otherwise collect its small heap twice a second,
// and wake a thread on every core to do so. See journal/ci-lanes.md.
const sharingCores = "GOMAXPROCS=4 GOGC=400"

// plainClusterCost is the part of its recorded CPU that a cluster uses without the race detector.
const plainClusterCost = 0.6

func racingClusters() bool { return usableCores() >= coresForRacingClusters }

func allSuites() []suite {
	race := racingClusters()
	return []suite{
		{"unit", units, goTests{packages: []string{"./..."}, except: slices.Concat(e2e, labClusters, simulations, clockless), race: true}},
		{"unit", spare, goTests{packages: clockless, race: true}},
		{"simulation", spare, goTests{packages: simulations}},
		{"purego", spare, goTests{packages: withAssembly, tag: "purego"}},
		{"e2e", clusters, goTests{packages: e2e, race: race, skip: isolated, racingEnv: sharingCores}},
		{"e2e", quiet, goTests{packages: e2e, race: race, run: isolated}},
		{"lab", quiet, goTests{packages: labClusters, race: race}},
		{"alerts", units, commands{
			"prometheus.yaml":  "bin/promtool check config --syntax-only deploy/prometheus/prometheus.yaml",
			"alerts.yaml":      "bin/promtool check rules deploy/prometheus/alerts.yaml",
			"alerts_test.yaml": "bin/promtool test rules deploy/prometheus/alerts_test.yaml",
		}},
		{"alerts", clusters, goTests{packages: e2e, tag: "alerts", run: regexp.MustCompile(`^TestAlerts`)}},
		{"safetensors", clusters, goTests{packages: e2e, tag: "safetensors", run: regexp.MustCompile(`^TestTheRealSafetensors`)}},
		{"deploy", clusters, goTests{packages: e2e, tag: "s3", run: regexp.MustCompile(`^TestS3`)}},
		{"deploy", clusters, commands{"chart": "go -C tools test -count=1 ./chart"}},
		{"browser", python, goTests{packages: e2e, tag: "browser", run: regexp.MustCompile(`^TestBrowser`)}},
		{"python", python, pytests("python/tests/client")},
		{"python", python, commands{"oldest dependencies": ".venv/oldest/bin/pytest python/tests/client/test_client.py " +
			"python/tests/client/test_direct.py python/tests/client/test_refusals.py python/tests/client/test_tls.py"}},
		{"torch", python, pytests("python/tests/torch")},
		{"torch", python, goTests{packages: e2e, tag: "torch", run: regexp.MustCompile(`^TestTheReadmesPython`)}},
	}
}

// chooseSuites returns the suites that have these names. If a lane is named, it returns only those of that lane.
func chooseSuites(names []string, laneName string) ([]suite, error) {
	var known []string
	var chosen []suite
	for _, s := range allSuites() {
		known = append(known, s.name)
		inLane := laneName == "" || s.lane.name == laneName
		if inLane && slices.Contains(names, s.name) {
			chosen = append(chosen, s)
		}
	}
	for _, name := range names {
		if !slices.Contains(known, name) {
			return nil, fmt.Errorf("there is no suite %q: choose from %s", name, strings.Join(slices.Compact(known), ", "))
		}
	}
	if len(chosen) == 0 {
		return nil, fmt.Errorf("those suites have nothing in a lane %q: docs/testing.md lists the lanes", laneName)
	}
	return chosen, nil
}
