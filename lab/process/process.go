// Package process runs a server on one of the lab's machines, as a service
// manager would, and lets faults kill, stop and pause it.
package process

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/larkfeed/freshet/lab/network"
)

const (
	restartDelay = time.Second
	stopTimeout  = 30 * time.Second
	blockBytes   = 512 // the unit of getrusage(2)
)

// Cores lists cores by number. An empty list is all of them.
type Cores []int

// Process is a server that can be started many times. It is safe for concurrent use.
type Process struct {
	Machine     *network.Machine
	Command     []string
	Environment []string
	Cores       Cores  // each run starts on these
	LogPath     string // all runs append their output here
	// Died is told when the server ends unasked. It is then started again.
	Died func(error)

	mutex   sync.Mutex
	current *run  // nil while the server is meant to be down
	spent   Usage // by the runs that have ended
}

type run struct {
	command *exec.Cmd
	ended   chan struct{}
	counted bool // its usage is in spent; guarded by the Process's mutex
}

// Start starts the server, unless it is running.
func (p *Process) Start() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current != nil {
		return nil
	}
	return p.startLocked()
}

func (p *Process) startLocked() error {
	log, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(p.Command[0], p.Command[1:]...)
	command.Env = append(os.Environ(), p.Environment...)
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, bound()
	if err := p.Cores.Run(func() error { return p.Machine.Start(command) }); err != nil {
		return fmt.Errorf("start %s: %w", p.Command[0], err)
	}
	follow(command.Process)
	p.current = &run{command: command, ended: make(chan struct{})}
	go p.supervise(p.current)
	return nil
}

func (p *Process) supervise(r *run) {
	_ = r.command.Wait() // the state below says all that the error would
	state := r.command.ProcessState
	p.mutex.Lock()
	p.spent.CPU += state.UserTime() + state.SystemTime()
	if usage, known := state.SysUsage().(*syscall.Rusage); known {
		p.spent.Written += int64(usage.Oublock) * blockBytes
	}
	r.counted = true
	unasked := p.current == r
	p.mutex.Unlock()
	close(r.ended)
	if !unasked {
		return
	}
	p.Died(&exec.ExitError{ProcessState: state})
	time.Sleep(restartDelay)
	var err error
	p.mutex.Lock()
	if p.current == r {
		err = p.startLocked()
	}
	p.mutex.Unlock()
	if err != nil {
		p.Died(err)
	}
}

// release says that the server is meant to be down, and returns its run, if any.
func (p *Process) release() *run {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	r := p.current
	p.current = nil
	return r
}

// Kill ends the server as a crash would, and waits until it is gone.
func (p *Process) Kill() {
	if r := p.release(); r != nil {
		_ = r.command.Process.Kill() // fails only if it has ended already
		<-r.ended
	}
}

// Stop asks the server to end, and fails if it had to be killed.
func (p *Process) Stop() error {
	r := p.release()
	if r == nil {
		return nil
	}
	_ = r.command.Process.Signal(syscall.SIGTERM)
	select {
	case <-r.ended:
		return nil
	case <-time.After(stopTimeout):
		_ = r.command.Process.Signal(syscall.SIGQUIT) // leaves a Go program's stacks in the log
		<-r.ended
		return fmt.Errorf("still running %v after SIGTERM: see %s", stopTimeout, p.LogPath)
	}
}

// Pause freezes the server. Its kernel still acknowledges packets.
func (p *Process) Pause() error { return p.signal(syscall.SIGSTOP) }

// Resume ends a pause.
func (p *Process) Resume() error { return p.signal(syscall.SIGCONT) }

func (p *Process) signal(signal os.Signal) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current == nil {
		return nil
	}
	if err := p.current.command.Process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

// ID returns the server's process id, or zero if it is down.
func (p *Process) ID() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current == nil {
		return 0
	}
	return p.current.command.Process.Pid
}

// Usage is what a server has taken of its machine.
type Usage struct {
	CPU      time.Duration // over all its runs
	Resident int64         // bytes of memory now; zero if it is down, or there is no /proc
	Written  int64         // bytes that it has given the kernel to put on a disk, over all its runs; a tmpfs is no disk
}

// Usage reads the server's use of CPU, memory and disk from /proc.
func (p *Process) Usage() Usage {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	usage := p.spent
	if p.current == nil || p.current.counted {
		return usage
	}
	if process, err := procfs.NewProc(p.current.command.Process.Pid); err == nil {
		if stat, err := process.Stat(); err == nil {
			usage.CPU += time.Duration(stat.CPUTime() * float64(time.Second))
			usage.Resident = int64(stat.ResidentMemory())
		}
		if counts, err := process.IO(); err == nil {
			usage.Written += int64(counts.WriteBytes)
		}
	}
	return usage
}

// OwnCPU returns the CPU time that the lab's own process has used.
func OwnCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // cannot fail for the caller
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
