package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// goTests is a source with a job for each top-level test, example and fuzz target of some Go packages.
type goTests struct {
	packages, except []string
	race             bool
	tag              string
	// run and skip choose tests by name, if they are set.
	run, skip *regexp.Regexp
	// racingEnv has variables for the freshet command that e2e runs under the race detector.
	racingEnv string
}

func (g goTests) jobs(folder string) ([]*job, error) {
	packages, err := g.chosenPackages()
	if err != nil {
		return nil, err
	}

	// This compiles everything once. Without it, the builds below would each compile what they have in common.
	if _, err := g.build("list", append([]string{"-export", "-test", "-deps"}, packages...)...); err != nil {
		return nil, err
	}
	// The race detector would otherwise sleep for a second at the end of every job.
	env := []string{"GORACE=atexit_sleep_ms=0"}
	if slices.Equal(packages, e2e) {
		if err := g.buildFreshet(folder); err != nil {
			return nil, err
		}
		env = append(env, "FRESHET_E2E_BINARIES="+folder)
	}

	jobs := make([][]*job, len(packages))
	var builds errgroup.Group
	builds.SetLimit(usableCores())
	for i, pkg := range packages {
		builds.Go(func() (err error) {
			program := filepath.Join(folder, pkg, filepath.Base(pkg)+".test")
			jobs[i], err = g.packageJobs(pkg, program, env)
			return err
		})
	}
	err = builds.Wait()
	return slices.Concat(jobs...), err
}

func (g goTests) chosenPackages() ([]string, error) {
	packages, err := g.list(g.packages)
	if err != nil {
		return nil, err
	}
	excepted, err := g.list(g.except)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(packages, func(pkg string) bool { return slices.Contains(excepted, pkg) }), nil
}

// list returns the packages that match some patterns and have tests, each as in "./lab/stage".
func (g goTests) list(patterns []string) ([]string, error) {
	if len(patterns) == 0 {
		return nil, nil
	}
	const format = "{{if or .TestGoFiles .XTestGoFiles}}.{{slice .ImportPath (len .Module.Path)}}{{end}}"
	output, err := g.build("list", append([]string{"-f", format}, patterns...)...)
	return strings.Fields(string(output)), err
}

// buildFreshet builds the two programs that e2e's TestMain would otherwise build for every job.
func (g goTests) buildFreshet(folder string) error {
	program := filepath.Join(folder, "freshet")
	_, err := g.build("build", "-o", program, "./cmd/freshet")
	_, plainErr := goTests{}.build("build", "-o", filepath.Join(folder, "freshet-plain"), "./cmd/freshet")
	if err := cmp.Or(err, plainErr); err != nil {
		return err
	}
	if !g.race || g.racingEnv == "" {
		return nil
	}
	// A script sets the variables, so that they reach neither the test nor the plain program, whose memory tests measure.
	script := fmt.Sprintf("#!/bin/sh\nexport %s\nexec '%s-race' \"$@\"\n", g.racingEnv, program)
	return cmp.Or(os.Rename(program, program+"-race"), os.WriteFile(program, []byte(script), 0o755))
}

// packageJobs builds a package's tests into a program, and asks that program which tests it has.
func (g goTests) packageJobs(pkg, program string, env []string) ([]*job, error) {
	if _, err := g.build("test", "-c", "-vet=off", "-o", program, pkg); err != nil {
		return nil, err
	}
	list := exec.Command(program, "-test.list=^(Test|Example|Fuzz)")
	list.Dir = pkg
	list.Env = append(list.Environ(), env...)
	tests, err := outputOf(list)
	if err != nil {
		return nil, err
	}

	// A job runs at most two subtests at once, so that timings.txt holds on any machine. A small one has room for only one.
	parallel := "-test.parallel=2"
	if !racingClusters() {
		parallel = "-test.parallel=1"
	}
	prefix := strings.TrimPrefix(pkg, "./") + "."
	var jobs []*job
	for test := range strings.FieldsSeq(string(tests)) {
		if g.chooses(test) {
			jobs = append(jobs, &job{
				name:    prefix + test,
				command: []string{program, "-test.run=^" + test + "$", "-test.v=test2json", "-test.paniconexit0", "-test.timeout=30m", parallel},
				folder:  pkg,
				env:     env,
				parse:   func(log []byte) ([]result, error) { return parseGoLog(prefix, log) },
			})
		}
	}
	return jobs, nil
}

func (g goTests) chooses(test string) bool {
	if g.skip != nil && g.skip.MatchString(test) {
		return false
	}
	return g.run == nil || g.run.MatchString(test)
}

// build runs a verb of the go command with these tests' build flags.
func (g goTests) build(verb string, arguments ...string) ([]byte, error) {
	flags := []string{verb, fmt.Sprintf("-race=%t", g.race), "-tags=" + g.tag}
	return outputOf(exec.Command("go", append(flags, arguments...)...))
}

// findTest2JSON returns the path of Go's converter of test output, which `go tool` would look for anew in every job.
var findTest2JSON = sync.OnceValues(func() (string, error) {
	path, err := outputOf(exec.Command("go", "tool", "-n", "test2json"))
	return strings.TrimSpace(string(path)), err
})

// parseGoLog returns the results in a test program's output, with a prefix before each name.
func parseGoLog(prefix string, log []byte) ([]result, error) {
	converter, err := findTest2JSON()
	if err != nil {
		return nil, err
	}
	convert := exec.Command(converter, "-t")
	convert.Stdin = bytes.NewReader(log)
	events, err := outputOf(convert)
	if err != nil {
		return nil, err
	}
	var results []result
	printed := map[string][]byte{}
	for line := range bytes.Lines(events) {
		var event struct {
			Action       outcome
			Test, Output string
			Elapsed      float64
		}
		if err := json.Unmarshal(line, &event); err != nil {
			return nil, err
		}
		if event.Test == "" {
			continue
		}
		printed[event.Test] = append(printed[event.Test], event.Output...)
		ended := result{Test: prefix + event.Test, Outcome: event.Action, Seconds: event.Elapsed}
		switch event.Action {
		case passed:
			results = append(results, ended)
		case failed, skipped:
			ended.Output = string(printed[event.Test])
			results = append(results, ended)
		}
	}
	return results, nil
}

// outputOf runs a command, and returns its standard output. An error includes its standard error.
func outputOf(command *exec.Cmd) ([]byte, error) {
	var complaints bytes.Buffer
	command.Stderr = &complaints
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w\n%s", command.Args[0], command.Args[1], err, &complaints)
	}
	return output, nil
}
