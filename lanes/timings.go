package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A timing is how long a job runs, and how many cores it keeps busy on average.
type timing struct{ seconds, cores float64 }

// timings are by job id. They decide only when a job starts, never whether it runs or passes.
type timings map[string]timing

const timingsHeader = "# Suite, job, seconds, cores. To bring this up to date, run .ci/run and copy out/tests/timings.txt here.\n"

// briefSeconds keeps the file short: where jobs are usually briefer than this, only the longer ones are recorded.
const briefSeconds = 2

func parseTimings(text string) (timings, error) {
	parsed := timings{}
	for _, line := range entries(text) {
		var suite, name string
		var t timing
		if _, err := fmt.Sscan(line, &suite, &name, &t.seconds, &t.cores); err != nil {
			return nil, fmt.Errorf("lanes/timings.txt: %q is not a suite, a job, seconds and cores: %w", line, err)
		}
		parsed[suite+" "+name] = t
	}
	return parsed, nil
}

// entries returns the lines of a file that are neither blank nor comments.
func entries(text string) []string {
	var lines []string
	for line := range strings.Lines(text) {
		line = strings.TrimSpace(line)
		if line != "" && !strings.HasPrefix(line, "#") {
			lines = append(lines, line)
		}
	}
	return lines
}

// forgetRemoved is given every job of some suites, and drops the timings of jobs that those suites no longer have.
func (t timings) forgetRemoved(jobs []*job) {
	suites := map[string]bool{}
	exists := map[string]bool{}
	for _, j := range jobs {
		suites[j.suite] = true
		exists[j.id()] = true
	}
	maps.DeleteFunc(t, func(id string, _ timing) bool {
		suite, _, _ := strings.Cut(id, " ")
		return suites[suite] && !exists[id]
	})
}

// update records what the jobs took. A failure says nothing of how long a job usually takes.
func (t timings) update(jobs []*job) {
	for _, j := range jobs {
		if j.has(failed) {
			continue
		}
		if max(j.took.seconds, j.lane.usual.seconds) < briefSeconds {
			delete(t, j.id())
		} else {
			t[j.id()] = j.took
		}
	}
}

func (t timings) format() []byte {
	text := []byte(timingsHeader)
	for _, id := range slices.Sorted(maps.Keys(t)) {
		text = fmt.Appendf(text, "%s %.0f %.2f\n", id, t[id].seconds, t[id].cores)
	}
	return text
}
