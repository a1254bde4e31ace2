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
	"strings"
	"syscall"
)

// A build is the repository's code, with or without a bug. The files on disk are never changed.
type build struct {
	ctx  context.Context
	root string
	// overlay is a file for go's -overlay flag, or "" for the code as it is.
	overlay string
}

// plant returns the build with a mutant in it, whose files it writes to a new folder under scratch.
func (b build) plant(m mutant, scratch string) (build, error) {
	source, err := m.apply(b.root)
	if err != nil {
		return b, err
	}
	folder, err := os.MkdirTemp(scratch, "")
	if err != nil {
		return b, err
	}
	mutated := filepath.Join(folder, filepath.Base(m.file))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{filepath.Join(b.root, m.file): mutated}})
	b.overlay = filepath.Join(folder, "overlay.json")
	if err := errors.Join(err, os.WriteFile(mutated, []byte(source), 0o600), os.WriteFile(b.overlay, overlay, 0o600)); err != nil {
		return b, err
	}
	// A test that builds the command would fail if that did not compile, which is no catch.
	if output, err := b.command("build", "./...").CombinedOutput(); err != nil {
		return b, fmt.Errorf("it does not compile: %w\n%s", err, output)
	}
	return b, nil
}

// command prepares a go command. The overlay goes in the environment, so that it reaches the programs that tests build.
func (b build) command(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(b.ctx, "go", arguments...)
	command.Dir = b.root
	if b.overlay != "" {
		command.Env = append(command.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+b.overlay)
	}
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
func (b build) run(t test) (result outcome, output string) {
	// The exit code says less than the events do.
	events, _ := b.command("test", "-json", "-count=1", "-vet=off", "-run", "^"+t.name+"$", t.pkg).CombinedOutput()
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
func (b build) checkPasses(t test) error {
	switch result, output := b.run(t); result {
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

// checkCatches returns an error unless a mutant's test fails once it is planted. It also returns what the test printed.
func (b build) checkCatches(m mutant, scratch string) (output string, err error) {
	planted, err := b.plant(m, scratch)
	if err != nil {
		return "", err
	}
	switch result, output := planted.run(m.test); result {
	case failed:
		return output, nil
	case passed:
		return output, fmt.Errorf("%w: %s passes", errSurvived, m.test)
	default:
		return output, fmt.Errorf("%s neither passed nor failed with the bug:\n%s", m.test, output)
	}
}
