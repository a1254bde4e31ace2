package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/lab/folder"
)

// resources is what a node uses, or may use.
type resources [3]float64

// These index resources.
const (
	memoryBytes = iota
	diskBytes
	openFiles
)

var resourceNames = [len(resources{})]string{"memory", "disk", "descriptors"}

// enforced is a cluster whose nodes the kernel holds to their limits. Each has a
// memory cgroup inside the test's own, a disk to itself, and few descriptors.
type enforced struct {
	cluster
	cgroups string
	limits  map[*local.Process]resources
	volumes []*folder.Folder
}

func startEnforced(t *testing.T, plan local.Plan, descriptors int) *enforced {
	cgroups, err := os.MkdirTemp(ownMemoryCgroup(t), "freshet-e2e-")
	if err != nil {
		t.Skip("it needs root: ", err)
	}
	c := &enforced{cgroups: cgroups, limits: map[*local.Process]resources{}}
	t.Cleanup(func() {
		for _, volume := range c.volumes {
			err = errors.Join(err, volume.Close())
		}
		nodes, _ := filepath.Glob(filepath.Join(cgroups, "*", "cgroup.procs"))
		for _, node := range nodes {
			_ = os.Remove(filepath.Dir(node)) // if it stays, so does its parent
		}
		if err := errors.Join(err, os.Remove(cgroups)); err != nil {
			t.Error(err)
		}
	})
	plan.Binary = filepath.Join(t.TempDir(), "freshet")
	// A node's name is its third argument.
	script := fmt.Sprintf("#!/bin/sh -e\nmkdir -p %[1]s/$3\necho $$ >%[1]s/$3/cgroup.procs\nulimit -n %[2]d\nexec %[3]s \"$@\"\n", cgroups, descriptors, plainBinary)
	if err := os.WriteFile(plan.Binary, []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	c.cluster = start(t, plan)
	for _, node := range c.Processes() {
		c.limits[node] = resources{openFiles: float64(descriptors)}
	}
	return c
}

func ownMemoryCgroup(t *testing.T) string {
	self, _ := procfs.Self()
	groups, _ := self.Cgroups() // none, if either fails
	for _, group := range groups {
		if slices.Contains(group.Controllers, "memory") {
			return filepath.Join("/sys/fs/cgroup/memory", group.Path)
		}
	}
	t.Skip("it needs the memory controller of cgroups version 1")
	return ""
}

// confine restarts a node with so much memory, and on a disk with so much room.
func (c *enforced) confine(node *local.Process, memory, disk float64) {
	const fileSystemBytes = 36 << 20
	volume, err := folder.NewOnDevice(c.t.TempDir(), int64(disk)+fileSystemBytes)
	c.must(err)
	c.volumes = append(c.volumes, volume)
	c.must(errors.Join(node.Stop(), os.CopyFS(volume.Path, os.DirFS(node.Data))))
	node.Data = volume.Path
	node.SetFlag("--data", volume.Path)
	c.must(os.WriteFile(filepath.Join(c.cgroups, node.Name, "memory.limit_in_bytes"), fmt.Append(nil, int64(memory)), 0))
	c.limits[node] = resources{memory, disk, c.limits[node][openFiles]}
	c.must(node.Start())
	c.awaitRejoined(node)
}

// use returns what a node has now. It may be called while the node is stopped and started.
func (c *enforced) use(node *local.Process) (used resources) {
	var space unix.Statfs_t
	if unix.Statfs(node.Data, &space) == nil {
		used[diskBytes] = float64(space.Blocks-space.Bfree) * float64(space.Bsize)
	}
	members, _ := os.ReadFile(filepath.Join(c.cgroups, node.Name, "cgroup.procs"))
	id, _ := strconv.Atoi(strings.TrimSpace(string(members)))
	if process, err := procfs.NewProc(id); err == nil { // one that has ended uses nothing
		status, _ := process.NewStatus()
		files, _ := process.FileDescriptorsLen()
		used[memoryBytes], used[openFiles] = float64(status.VmRSS), float64(files)
	}
	return used
}

// expectNoKillByTheKernel also finds one that a kill by the test has hidden.
func (c *enforced) expectNoKillByTheKernel() {
	for _, node := range c.Processes() {
		text, err := os.ReadFile(filepath.Join(c.cgroups, node.Name, "memory.oom_control"))
		if c.must(err); !strings.Contains(string(text), "oom_kill 0\n") {
			c.t.Errorf("the kernel has killed %s at its limit of %.0f MB", node.Name, c.limits[node][memoryBytes]/1e6)
		}
	}
}
