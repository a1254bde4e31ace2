package headroom

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
)

// readContainerLimit returns the least memory at which the kernel would kill the process, or throttle it to a standstill.
func readContainerLimit() (uint64, error) {
	limits := throttlingLimits(os.DirFS("/sys/fs/cgroup"), ownCgroup())
	if hard, err := memlimit.FromCgroup(); err == nil {
		limits = append(limits, hard)
	}
	if len(limits) == 0 {
		return 0, memlimit.ErrNoLimit
	}
	return slices.Min(limits), nil
}

// ownCgroup returns the process's group in version 2 of cgroups, or "".
func ownCgroup() string {
	self, err := procfs.Self()
	if err != nil {
		return ""
	}
	groups, _ := self.Cgroups() // none, if it fails
	for _, group := range groups {
		if group.HierarchyID == 0 {
			return group.Path
		}
	}
	return ""
}

// throttlingLimits returns each memory.high that is set on a group or above it.
func throttlingLimits(cgroups fs.FS, group string) (limits []uint64) {
	for group = path.Join(".", group); ; group = path.Dir(group) {
		text, _ := fs.ReadFile(cgroups, path.Join(group, "memory.high")) // a missing file is no limit, like "max"
		if limit, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
			limits = append(limits, limit)
		}
		if group == "." {
			return limits
		}
	}
}
