package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

type outcome string

const (
	passed  outcome = "pass"
	failed  outcome = "fail"
	skipped outcome = "skip"
)

// A result is how one test or subtest ended.
type result struct {
	Suite   string  `json:"suite"`
	Test    string  `json:"test"`
	Outcome outcome `json:"outcome"`
	Seconds float64 `json:"seconds"`
	// Output is kept only if the test did not pass. The job's log has the rest.
	Output string `json:"output,omitempty"`
}

// A job is one process, which runs one or more tests.
type job struct {
	suite, name string
	lane        *lane

	command []string
	folder  string
	env     []string
	// parse returns the results once the process has ended, given all that it printed.
	parse func(log []byte) ([]result, error)

	expected, took timing
	results        []result
}

func (j *job) id() string { return j.suite + " " + j.name }

func (j *job) has(wanted outcome) bool {
	return slices.ContainsFunc(j.results, func(r result) bool { return r.Outcome == wanted })
}

// prepare builds the suites into a folder, and returns their jobs.
func prepare(suites []suite, folder string) ([]*job, error) {
	jobs := make([][]*job, len(suites))
	var builds errgroup.Group
	for i, s := range suites {
		builds.Go(func() error {
			own, err := os.MkdirTemp(folder, s.name)
			if err != nil {
				return err
			}
			jobs[i], err = s.source.jobs(own)
			if err != nil {
				return fmt.Errorf("prepare the suite %s: %w", s.name, err)
			}
			for _, j := range jobs[i] {
				j.suite = s.name
				j.lane = s.lane
			}
			return nil
		})
	}
	err := builds.Wait()
	return slices.Concat(jobs...), err
}

// run runs the job under its queue's launcher, and fills in its results.
// A process that crashes, or that reports no test, gets a failed result even if no test of its own failed.
func (j *job) run(launcher []string, logs string) {
	logPath := filepath.Join(logs, strings.NewReplacer("/", "-", " ", "-").Replace(j.id())+".log")
	runErr := j.execute(launcher, logPath)
	log, readErr := os.ReadFile(logPath)
	results, parseErr := j.parse(log)
	j.results = results

	err := cmp.Or(runErr, readErr, parseErr)
	if err == nil && len(results) == 0 {
		err = errors.New("it ran no test")
	}
	if err != nil && !j.has(failed) {
		j.results = slices.DeleteFunc(j.results, func(r result) bool { return r.Test == j.name })
		j.results = append(j.results, result{Test: j.name, Outcome: failed, Seconds: j.took.seconds, Output: fmt.Sprintf("%s\n%v", log, err)})
	}
	for i := range j.results {
		j.results[i].Suite = j.suite
	}
}

// execute sends the output straight to a file. A pipe would keep us waiting for any process that a crashed test left behind.
func (j *job) execute(launcher []string, logPath string) error {
	log, err := os.Create(logPath)
	if err != nil {
		return err
	}
	defer log.Close()

	words := slices.Concat(launcher, j.command)
	process := exec.Command(words[0], words[1:]...)
	process.Dir = j.folder
	process.Env = append(process.Environ(), j.env...)
	process.Stdout = log
	process.Stderr = log

	began := time.Now()
	if err := process.Start(); err != nil {
		return err
	}
	err = process.Wait()
	seconds := time.Since(began).Seconds()
	cpu := process.ProcessState.UserTime() + process.ProcessState.SystemTime() // with that of the children that it waited for
	j.took = timing{seconds: seconds, cores: cpu.Seconds() / seconds}
	return err
}

// commands is a source of tests that are one command each, by name. Such a test passes if its command succeeds.
type commands map[string]string

func (c commands) jobs(string) ([]*job, error) {
	var jobs []*job
	for name, line := range c {
		parse := func([]byte) ([]result, error) { return []result{{Test: name, Outcome: passed}}, nil }
		jobs = append(jobs, &job{name: name, command: strings.Fields(line), parse: parse})
	}
	return jobs, nil
}
