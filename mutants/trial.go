package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
)

// A workspace is a copy of the repository, which holds one bug at a time.
// Go's -overlay would spare the copy, but a test that builds with an overlay of its own would lose the bug.
type workspace struct {
	ctx  context.Context
	root string
}

// notSources are the large things that a working tree gathers.
var notSources = []string{".git", ".venv", "bin", "out"}

// newWorkspace copies the repository at root to a new folder under scratch.
func newWorkspace(ctx context.Context, root, scratch string) (workspace, error) {
	folder, err := os.MkdirTemp(scratch, "")
	if err != nil {
		return workspace{}, err
	}
	entries, err := os.ReadDir(root)
	for _, entry := range entries {
		from, to := filepath.Join(root, entry.Name()), filepath.Join(folder, entry.Name())
		switch {
		case slices.Contains(notSources, entry.Name()):
		case entry.IsDir():
			err = errors.Join(err, os.CopyFS(to, os.DirFS(from)))
		case entry.Type().IsRegular():
			err = errors.Join(err, copyFile(to, from))
		}
	}
	return workspace{ctx: ctx, root: folder}, err
}

func copyFile(to, from string) error {
	text, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return os.WriteFile(to, text, 0o600)
}

// plant puts a mutant in the workspace, and returns the function that takes it out.
func (w workspace) plant(m mutant) (remove func() error, err error) {
	sound, mutated, err := m.apply(w.root)
	if err != nil {
		return nil, err
	}
	write := func(source string) error { return os.WriteFile(filepath.Join(w.root, m.file), []byte(source), 0o600) }
	return func() error { return write(sound) }, write(mutated)
}

// buildFlags go in the environment, so that they also reach the tests that build the command.
// -trimpath lets the workspaces share one build cache, and -w spares the linker the debugger's tables.
// Compilers run under nice, since a cluster that they starved would fail for the wrong reason.
const buildFlags = "-trimpath -ldflags=-w -toolexec=nice"

func (w workspace) command(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(w.ctx, "go", arguments...)
	command.Dir = w.root
	command.Env = append(command.Environ(), "GOFLAGS="+buildFlags+" "+os.Getenv("GOFLAGS"))
	// go test leaves its tests running if it alone is ended.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGTERM) }
	return command
}

// outcome is how a test ended, in the words of `go test -json`.
type outcome string

const (
	passed  outcome = "pass"
	failed  outcome = "fail"
	skipped outcome = "skip"
)

// run runs one test. It has no outcome if it does not exist, does not compile or never ends.
func (w workspace) run(t test) (result outcome, output string) {
	// The exit code says less than the events do.
	events, _ := w.command("test", "-json", "-count=1", "-vet=off", "-run", "^"+t.name+"$", t.pkg).CombinedOutput()
	var printed strings.Builder
	for line := range bytes.Lines(events) {
		var event struct {
			Action       outcome
			Test, Output string
		}
		if json.Unmarshal(line, &event) != nil {
			event.Output = string(line)
		}
		printed.WriteString(event.Output)
		if event.Test == t.name && (event.Action == passed || event.Action == failed || event.Action == skipped) {
			result = event.Action
		}
	}
	return result, printed.String()
}

// checkPasses returns an error unless a test passes. One that fails anyway can catch nothing.
func (w workspace) checkPasses(t test) error {
	switch result, output := w.run(t); result {
	case passed:
		return nil
	case failed:
		return fmt.Errorf("%s fails without the bug:\n%s", t, output)
	case skipped:
		return fmt.Errorf("%s is skipped on this machine:\n%s", t, output)
	default:
		return fmt.Errorf("%s did not run to its end without the bug:\n%s", t, output)
	}
}

var errSurvived = errors.New("it SURVIVED")

// panicked matches any line of a panic's trace, since a test prints only the end of a node's log.
var panicked = regexp.MustCompile(`\.go:\d+ \+0x`)

// checkCatches returns an error unless a mutant's test fails once it is planted. It also returns what the test printed.
func (w workspace) checkCatches(m mutant) (output string, err error) {
	remove, err := w.plant(m)
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, remove()) }()
	// A test that builds the command would fail if that did not compile, which is no catch.
	if output, err := w.command("build", "-o", os.DevNull, "./"+filepath.Dir(m.file)).CombinedOutput(); err != nil {
		return "", fmt.Errorf("it does not compile: %w\n%s", err, output)
	}
	switch result, output := w.run(m.test); result {
	case failed:
		if panicked.MatchString(output) {
			return output, fmt.Errorf("it only causes a panic, which any test would catch: plant it so that the code runs on:\n%s", output)
		}
		return output, nil
	case passed:
		return output, fmt.Errorf("%w: %s passes", errSurvived, m.test)
	default:
		return output, fmt.Errorf("%s neither passed nor failed with the bug:\n%s", m.test, output)
	}
}
