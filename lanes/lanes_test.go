package main

import (
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func outcomes(results []result) map[string]outcome {
	byTest := map[string]outcome{}
	for _, r := range results {
		byTest[r.Test] = r.Outcome
	}
	return byTest
}

func TestEveryWayThatAGoTestEndsIsReported(t *testing.T) {
	t.Chdir("..")
	jobs, err := prepare([]suite{{"sample", units, goTests{packages: []string{"./lanes/testdata/sample"}}}}, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	const prefix = "lanes/testdata/sample."
	r := &report{out: &out, strict: true, allowedSkips: []string{prefix + "TestListedSkip"}}
	for _, j := range jobs {
		j.run(nil, t.TempDir())
		r.add(j)
	}
	want := map[string]outcome{
		prefix + "TestPasses":         passed,
		prefix + "Example":            passed,
		prefix + "TestFails":          failed,
		prefix + "TestCrashes":        failed,
		prefix + "TestExitsQuietly":   failed,
		prefix + "TestListedSkip":     skipped,
		prefix + "TestNewSkip":        passed,
		prefix + "TestNewSkip/inside": failed,
	}
	if got := outcomes(r.results()); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if r.summarize(nil) {
		t.Error("the run counts as passed")
	}
	for _, text := range []string{"the wrong answer", "panic: in the background", "\n3 passed, 4 failed, 1 skipped\n"} {
		if !strings.Contains(out.String(), text) {
			t.Errorf("the report lacks %q:\n%s", text, &out)
		}
	}
}

func TestEveryWayThatAPythonTestEndsIsReported(t *testing.T) {
	junit, err := os.ReadFile("testdata/junit.xml")
	if err != nil {
		t.Fatal(err)
	}
	results, err := parseJUnit("", junit)
	want := map[string]outcome{
		"test_passes":              passed,
		"test_fails":               failed,
		"test_broken_fixture":      failed,
		"test_skips":               skipped,
		"test_fails_as_expected":   passed,
		"test_passes_unexpectedly": failed,
	}
	if got := outcomes(results); err != nil || !maps.Equal(got, want) {
		t.Errorf("got %v, %v, want %v", got, err, want)
	}
}

func TestTheLongestJobsStartFirstAndOnlyAsManyAsFit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorded := timings{
			"unit longest": {seconds: 30, cores: 2},
			"unit long":    {seconds: 20, cores: 2},
			"unit short":   {seconds: 15, cores: 1},
			"unit huge":    {seconds: 5, cores: 9},
		}
		var jobs []*job
		for _, name := range []string{"unknown", "huge", "short", "long", "longest"} {
			jobs = append(jobs, &job{suite: "unit", name: name, lane: units})
		}
		q := planQueues(jobs, recorded)[0]
		q.cores = 4

		var mu sync.Mutex
		started := map[string]float64{}
		began := time.Now()
		q.run(1/units.load, func(j *job) {
			mu.Lock()
			started[j.name] = time.Since(began).Seconds()
			mu.Unlock()
			time.Sleep(time.Duration(j.expected.seconds) * time.Second)
		})
		want := map[string]float64{"longest": 0, "long": 0, "short": 20, "huge": 35, "unknown": 40}
		if !maps.Equal(started, want) {
			t.Errorf("they started at %v, want %v", started, want)
		}
	})
}

func TestLanesThatRunSideBySideShareNoCore(t *testing.T) {
	var machine []string
	for size := 1; size <= 64; size++ {
		machine = append(machine, strconv.Itoa(2*size))
		var queues []*queue
		for _, l := range lanes {
			queues = append(queues, &queue{lane: l})
		}
		sideBySide := assignCores(queues, size, machine)
		if sideBySide != (size >= coresForLanes) {
			t.Errorf("on %d cores, side by side is %t", size, sideBySide)
		}
		var given []string
		for _, q := range queues {
			if slices.Contains(q.launcher, "taskset") {
				given = append(given, strings.Split(q.launcher[2], ",")...)
			}
			if q.cores < min(size, 2) {
				t.Errorf("of %d cores, %s has %d", size, q.lane.name, q.cores)
			}
		}
		if sideBySide && !slices.Equal(given, machine) {
			t.Errorf("the lanes have %v of %v", given, machine)
		}
	}
}

func TestARunUpdatesOnlyTheTimingsThatItMeasured(t *testing.T) {
	recorded, err := parseTimings("# a comment\ne2e passes 1 1\ne2e fails 50 1\ne2e removed 1 1\npython other 7 0.5\n")
	if err != nil {
		t.Fatal(err)
	}
	jobs := []*job{
		{suite: "e2e", name: "passes", lane: clusters, took: timing{seconds: 20, cores: 0.8}},
		{suite: "e2e", name: "fails", lane: clusters, took: timing{seconds: 240, cores: 3}, results: []result{{Outcome: failed}}},
	}
	recorded.forgetRemoved(jobs)
	recorded.update(jobs)
	const want = timingsHeader + "e2e fails 50 1.00\ne2e passes 20 0.80\npython other 7 0.50\n"
	if got := string(recorded.format()); got != want {
		t.Errorf("got:\n%swant:\n%s", got, want)
	}
}
