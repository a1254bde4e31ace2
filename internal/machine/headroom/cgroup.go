package headroom

import (
	"io/fs"
	"math"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
)

// The kernel holds a whole control group to its limit, and so every group above the process's own. What other
// processes in such a group hold, and its files in tmpfs, are therefore not this process's to take. Its page cache is.

// cgroups is where the groups are mounted.
var cgroups = os.DirFS("/sys/fs/cgroup")

// hierarchy is how one version of cgroups names things.
type hierarchy struct {
	// root is the folder of its topmost group.
	root string
	// limits are the files that say when the kernel would kill a process, or throttle it to a standstill.
	limits []string
	// held are the lines of memory.stat that count what the kernel cannot reclaim without swap.
	held []string
}

var (
	version1 = hierarchy{
		root: "memory", limits: []string{"memory.limit_in_bytes"},
		held: []string{"total_rss", "total_shmem"},
	}
	version2 = hierarchy{
		root: ".", limits: []string{"memory.max", "memory.high"},
		held: []string{"anon", "shmem", "sock", "slab_unreclaimable", "kernel_stack", "pagetables"},
	}
)

// noLimit is below what version 1 shows for a group that has none.
const noLimit = 1 << 62

// limit is the memory that a control group may have.
type limit struct {
	bytes float64
	// stat is the group's memory.stat, or empty if the group is out of sight. held are its lines that count.
	stat string
	held []string
}

// readLimits returns the limits that are set on the process's group and above it.
func readLimits() (limits []limit) {
	if hard, err := memlimit.FromCgroup(); err == nil { // this also finds groups that are mounted elsewhere
		limits = append(limits, limit{bytes: float64(hard)})
	}
	self, err := procfs.Self()
	if err != nil {
		return limits
	}
	groups, _ := self.Cgroups() // none, if it fails
	for _, group := range groups {
		if group.HierarchyID == 0 {
			limits = append(limits, version2.limitsOn(cgroups, group.Path)...)
		} else if slices.Contains(group.Controllers, "memory") {
			limits = append(limits, version1.limitsOn(cgroups, group.Path)...)
		}
	}
	return limits
}

// limitsOn returns the limits of a group and of those above it. A container sees its own group as the topmost.
func (h hierarchy) limitsOn(cgroups fs.FS, group string) (limits []limit) {
	for group = path.Join(".", group); ; group = path.Dir(group) {
		least := math.Inf(1)
		for _, name := range h.limits {
			text, _ := fs.ReadFile(cgroups, path.Join(h.root, group, name)) // a missing file is no limit, like "max"
			if bytes, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
				least = min(least, float64(bytes))
			}
		}
		if least < noLimit {
			limits = append(limits, limit{least, path.Join(h.root, group, "memory.stat"), h.held})
		}
		if group == "." {
			return limits
		}
	}
}

// pool returns what is left under a limit, for a process that has so many bytes resident, of which some are those of files.
//
// Those files are its own program, which it cannot do without. A group's figures lag, and some sandboxes have none, so they never count for less than the process.
func (l limit) pool(cgroups fs.FS, resident, ofFiles float64) pool {
	held := ofFiles
	text, _ := fs.ReadFile(cgroups, l.stat)
	for line := range strings.Lines(string(text)) {
		if name, figure, _ := strings.Cut(line, " "); slices.Contains(l.held, name) {
			bytes, _ := strconv.ParseUint(strings.TrimSpace(figure), 10, 64)
			held += float64(bytes)
		}
	}
	return pool{free: l.bytes - max(held, resident), total: l.bytes}
}
