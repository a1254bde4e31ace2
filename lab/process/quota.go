package process

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
)

// cpuGroups is where version 1 of cgroups has its CPU controller.
const cpuGroups = "/sys/fs/cgroup/cpu"

const (
	// quotaPeriod is short, so that a limited server is slow all the time, and is not fast and frozen by turns.
	quotaPeriod = 10 * time.Millisecond
	// leastQuota is the least that the kernel grants in a period.
	leastQuota = time.Millisecond
)

// LimitCPU lets the running server use only so many cores, which may be a fraction, until it is undone.
// The server is put in a new cgroup inside the one that it is in, so all limits that it had still hold.
func (p *Process) LimitCPU(cores float64) (undo func() error, err error) {
	id := p.ID()
	home, err := cpuGroupOf(id)
	if err != nil {
		return nil, fmt.Errorf("a limit on CPU needs a running server, and the cpu controller of cgroups version 1: %w", err)
	}
	group, err := os.MkdirTemp(home, "freshet-lab-")
	if err != nil {
		return nil, fmt.Errorf("a limit on CPU needs root: %w", err)
	}
	undo = func() error {
		var err error
		if p.ID() == id { // otherwise it has ended, and the group is empty
			err = writeNumber(home, "cgroup.procs", int64(id))
		}
		return errors.Join(err, os.Remove(group))
	}
	period := max(quotaPeriod, time.Duration(float64(leastQuota)/cores))
	quota := max(leastQuota, time.Duration(cores*float64(period)))
	if err := errors.Join(
		writeNumber(group, "cpu.cfs_period_us", period.Microseconds()),
		writeNumber(group, "cpu.cfs_quota_us", quota.Microseconds()),
		writeNumber(group, "cgroup.procs", int64(id)),
	); err != nil {
		return nil, errors.Join(fmt.Errorf("limit a server to %.3g cores: %w", cores, err), undo())
	}
	return undo, nil
}

// cpuGroupOf returns the folder of the cgroup that rules a process's CPU.
func cpuGroupOf(id int) (string, error) {
	process, err := procfs.NewProc(id)
	if err != nil {
		return "", err
	}
	groups, err := process.Cgroups()
	if err != nil {
		return "", err
	}
	for _, group := range groups {
		if slices.Contains(group.Controllers, "cpu") {
			return filepath.Join(cpuGroups, group.Path), nil
		}
	}
	return "", errors.New("this machine does not have that controller")
}

func writeNumber(group, name string, number int64) error {
	return os.WriteFile(filepath.Join(group, name), strconv.AppendInt(nil, number, 10), 0)
}
