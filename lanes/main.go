// Command lanes runs Freshet's tests. Run it with `make test`, which first installs what they need.
//
// Many tests run clusters in real time, and fail if they are starved of CPU. So the tests are sorted into lanes,
// and each lane has cores of its own. Within a lane, each top-level Go test or Python file is a job with a process
// of its own. The longest jobs start first, and only as many run at once as timings.txt says that the cores can carry.
//
// docs/testing.md is the manual, and journal/ci-lanes.md has the measurements.
package main

import (
	_ "embed"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/alecthomas/kong"
)

var (
	//go:embed timings.txt
	recordedTimings string
	//go:embed skips.txt
	allowedSkips string
)

type options struct {
	Suites []string       `arg:"" help:"The suites to run."`
	Lane   string         `help:"Run only what those suites have in this lane."`
	Run    *regexp.Regexp `default:"." help:"Run only the jobs that match. A job is named as in 'e2e e2e.TestX' or 'python python/tests/client/test_x.py'."`
	Load   float64        `default:"1" help:"Scales how much runs at once in each lane. Lower it on a slow or busy machine."`
	// Strict keeps a missing tool or a crowded machine from silently weakening the tests. It is off by default because
	// tests that need root or Linux skip themselves elsewhere. CI turns it on. See journal/ci-lanes.md.
	Strict bool   `help:"Fail a skipped test, unless lanes/skips.txt lists it."`
	Out    string `default:"out/tests" type:"path" help:"The folder for logs, results and new timings."`
}

func main() {
	var o options
	parsed := kong.Parse(&o, kong.Name("lanes"), kong.Description("Run Freshet's tests, from the root of the repository."))
	succeeded, err := o.run()
	parsed.FatalIfErrorf(err)
	if !succeeded {
		os.Exit(1)
	}
}

// run builds and runs the chosen tests. It returns an error only if they could not be run.
func (o options) run() (succeeded bool, err error) {
	began := time.Now()
	programs, err := os.MkdirTemp("", "freshet-tests-")
	if err != nil {
		return false, err
	}
	defer os.RemoveAll(programs)

	timings, err := parseTimings(recordedTimings)
	if err != nil {
		return false, err
	}
	chosen, err := chooseSuites(o.Suites, o.Lane)
	if err != nil {
		return false, err
	}
	jobs, err := prepare(chosen, programs)
	if err != nil {
		return false, err
	}
	if o.Lane == "" {
		timings.forgetRemoved(jobs)
	}
	jobs = slices.DeleteFunc(jobs, func(j *job) bool { return !o.Run.MatchString(j.id()) })
	if len(jobs) == 0 {
		return false, fmt.Errorf("no test of those suites matches %q", o.Run)
	}
	logs := filepath.Join(o.Out, "logs")
	if err := errors.Join(os.RemoveAll(logs), os.MkdirAll(logs, 0o755)); err != nil {
		return false, err
	}
	fmt.Printf("Built %d jobs in %.0f s. Their logs go to %s\n", len(jobs), time.Since(began).Seconds(), logs)

	report := &report{out: os.Stdout, strict: o.Strict, allowedSkips: entries(allowedSkips)}
	queues := planQueues(jobs, timings)
	sideBySide := assignCores(queues, usableCores(), pinnableCores())
	var running sync.WaitGroup
	for _, q := range queues {
		running.Go(func() {
			q.run(o.Load, func(j *job) {
				j.run(q.launcher, logs)
				report.add(j)
			})
		})
		if !sideBySide {
			running.Wait()
		}
	}
	running.Wait()

	timings.update(jobs)
	err = errors.Join(
		os.WriteFile(filepath.Join(o.Out, "timings.txt"), timings.format(), 0o644),
		report.writeJSON(filepath.Join(o.Out, "results.json")))
	return report.summarize(queues), err
}
