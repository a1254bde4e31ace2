package local

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// Process is one program of a cluster. It can be killed and started again,
// with the same arguments. It is not safe for concurrent use.
type Process struct {
	Name    string
	Address string // where it listens, if it does
	Region  string // of a relay or a host
	// Shard is what a host or a relay serves. It is zero if the process serves nothing.
	Shard partition.Shard
	Data  string // its data folder, if it has one
	// LogTo, if it is set, takes standard error in place of the log's file, from the next start.
	LogTo *os.File

	binary    string
	arguments []string
	logPath   string
	output    io.Writer // standard output; nil for none

	command *exec.Cmd     // nil unless it is meant to be running
	exited  chan struct{} // closed once command has been waited for
}

// Start runs the process, which must not be running.
func (p *Process) Start() error {
	log, err := os.OpenFile(p.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(p.binary, p.arguments...)
	command.Dir = filepath.Dir(p.logPath)
	command.Stdout, command.Stderr = p.output, cmp.Or(p.LogTo, log)
	command.SysProcAttr = childAttributes()
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	exited := make(chan struct{})
	p.command, p.exited = command, exited
	go func() {
		defer close(exited)
		_ = command.Wait() // Err reads the outcome from ProcessState
	}()
	return nil
}

// SetFlag gives one of the process's flags another value, from its next start.
func (p *Process) SetFlag(flag, value string) {
	p.arguments[slices.Index(p.arguments, flag)+1] = value
}

// ID returns the system's number for the process, which must be running.
func (p *Process) ID() int { return p.command.Process.Pid }

// Signal sends a signal to the process, which must have been started.
func (p *Process) Signal(signal syscall.Signal) error { return p.command.Process.Signal(signal) }

// Kill ends the process as a crash would, and waits until it is gone.
func (p *Process) Kill() {
	if p.command != nil {
		_ = p.Signal(syscall.SIGKILL) // fails only if it has already exited
		<-p.exited
		p.command = nil
	}
}

// Stop asks the process to end, waits until it has, and fails unless it ended cleanly.
func (p *Process) Stop() error {
	if err := p.Signal(syscall.SIGTERM); err != nil {
		return err
	}
	<-p.exited
	state := p.command.ProcessState
	p.command = nil
	if !state.Success() {
		return fmt.Errorf("%s did not stop cleanly (%s). Its log ends:\n%s", p.Name, state, p.Log(40))
	}
	return nil
}

// Err returns an error, with the end of the log, if the process exited unasked.
func (p *Process) Err() error {
	if p.command == nil {
		return nil
	}
	select {
	case <-p.exited:
		return fmt.Errorf("%s stopped by itself (%s). Its log ends:\n%s", p.Name, p.command.ProcessState, p.Log(40))
	default:
		return nil
	}
}

// Log returns the last lines that the process has written to standard error.
func (p *Process) Log(lines int) string {
	text, err := os.ReadFile(p.logPath)
	if err != nil {
		return err.Error()
	}
	all := bytes.SplitAfter(text, []byte("\n"))
	return string(bytes.Join(all[max(0, len(all)-lines-1):], nil))
}
