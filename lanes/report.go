package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
)

// slowestShown is how many of the slowest jobs the summary lists.
const slowestShown = 15

// A report gathers the jobs as they end.
type report struct {
	out io.Writer
	// If strict is set, a skipped test fails unless it is one of allowedSkips.
	strict       bool
	allowedSkips []string

	mu   sync.Mutex
	jobs []*job
}

// add takes a job that has ended, and prints a line for it unless it passed in a moment.
func (r *report) add(j *job) {
	for i := range j.results {
		test := &j.results[i]
		if r.strict && test.Outcome == skipped && !slices.Contains(r.allowedSkips, test.Test) {
			test.Outcome = failed
			test.Output += "\nIt was skipped. Give it what it needs, or list it in lanes/skips.txt with the reason."
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.jobs = append(r.jobs, j)
	switch {
	case j.has(failed):
		fmt.Fprintln(r.out, "FAIL", describe(j))
	case j.took.seconds >= briefSeconds:
		fmt.Fprintln(r.out, "ok  ", describe(j))
	}
}

func describe(j *job) string {
	return fmt.Sprintf("%4.0f s %4.1f cores  %s", j.took.seconds, j.took.cores, j.id())
}

func (r *report) results() []result {
	var all []result
	for _, j := range r.jobs {
		all = append(all, j.results...)
	}
	return all
}

func (r *report) writeJSON(path string) error {
	text, err := json.MarshalIndent(r.results(), "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

// summarize prints what matters most last, and reports whether no test failed.
func (r *report) summarize(queues []*queue) bool {
	by := map[outcome][]result{}
	for _, test := range r.results() {
		by[test.Outcome] = append(by[test.Outcome], test)
	}
	for _, test := range by[failed] {
		fmt.Fprintf(r.out, "\n===== %s %s failed:\n%s\n", test.Suite, test.Test, strings.TrimSpace(test.Output))
	}
	r.printSlowest()
	r.printLanes(queues)
	for _, test := range by[skipped] {
		fmt.Fprintln(r.out, "SKIP", test.Suite, test.Test)
	}
	for _, test := range by[failed] {
		fmt.Fprintln(r.out, "FAIL", test.Suite, test.Test)
	}
	fmt.Fprintf(r.out, "%d passed, %d failed, %d skipped\n", len(by[passed]), len(by[failed]), len(by[skipped]))
	return len(by[failed]) == 0
}

func (r *report) printSlowest() {
	slowest := slices.SortedFunc(slices.Values(r.jobs), func(a, b *job) int { return cmp.Compare(b.took.seconds, a.took.seconds) })
	fmt.Fprintln(r.out, "\nThe slowest:")
	for _, j := range slowest[:min(slowestShown, len(slowest))] {
		fmt.Fprintln(r.out, describe(j))
	}
}

func (r *report) printLanes(queues []*queue) {
	fmt.Fprintln(r.out, "\nlane      cores   jobs  seconds  core-seconds  busy")
	for _, q := range queues {
		coreSeconds := 0.0
		for _, j := range q.jobs {
			coreSeconds += j.took.seconds * j.took.cores
		}
		busy := coreSeconds / q.took.Seconds() / float64(q.cores)
		fmt.Fprintf(r.out, "%-9s %5d %6d %8.0f %13.0f %4.0f%%\n", q.lane.name, q.cores, len(q.jobs), q.took.Seconds(), coreSeconds, 100*busy)
	}
	fmt.Fprintln(r.out)
}
