package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
)

// Killing a process loses nothing that it has written, so no test of crashes can tell whether a node
// syncs. These tests watch its system calls.

// startTraced runs a cluster in which the origin nodes whose names match a shell pattern run under strace.
// Each leaves its trace in the returned folder.
func startTraced(t *testing.T, nodes, options string) (c cluster, traces string) {
	if output, err := exec.Command("strace", "-D", "-o", os.DevNull, "true").CombinedOutput(); err != nil {
		t.Skipf("it takes strace to watch a node's system calls: %v %s", err, output)
	}
	traces = t.TempDir()
	// With -D the node, and not strace, is the process that the cluster has started.
	script := fmt.Sprintf(`#!/bin/sh
case "$1 $3" in "origin "%[1]s) exec strace -D -f -y --seccomp-bpf -o "%[2]s/$3" %[3]s %[4]q "$@";; esac
exec %[4]q "$@"
`, nodes, traces, options, plainBinary)
	plan := smallest()
	plan.Binary = filepath.Join(traces, "freshet")
	if err := os.WriteFile(plan.Binary, []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	return start(t, plan), traces
}

// Two of the three nodes have slow disks, so any two include one. A slow machine can only make a publish take longer.
func TestNoPublishIsAcknowledgedBeforeTwoNodesHaveSynced(t *testing.T) {
	const syncTakes = 300 * time.Millisecond
	c, _ := startTraced(t, "origin-[23]", fmt.Sprintf("-e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=%d", syncTakes.Microseconds()))
	c.awaitWhole() // so that each node leads a group
	publisher := c.publisher("trainer")
	for round := range 3 {
		var publishes sync.WaitGroup
		for number := range 20 { // one row each, or the slowest group would hide the others
			publishes.Go(func() {
				began := time.Now()
				_, err := publisher.Publish(c.ctx, client.Batch{Table: "users", IDs: []uint64{idOf(20*round + number)}, Values: make([]byte, 16)})
				if took := time.Since(began); err != nil || took < syncTakes {
					t.Errorf("a publish ended after %v with %v, and a second disk takes %v", took, err, syncTakes)
				}
			})
		}
		publishes.Wait()
	}
}

func TestAnOriginNodeSyncsEveryFileAndName(t *testing.T) {
	c, traces := startTraced(t, "origin-1", "-s 0 -e 'trace=/^(mkdir|open|rename|p?write|fsync|fdatasync)'")
	c.train(newTrainer(c.publisher("trainer")))
	node := c.Origins[0]
	c.must(node.Stop())
	var trace string
	c.await(func() error {
		text, err := os.ReadFile(filepath.Join(traces, node.Name))
		c.must(err)
		trace = string(text)
		if !strings.Contains(trace, "+++ exited") {
			return fmt.Errorf("the trace has not ended")
		}
		return nil
	})

	unsynced := newUnsynced(filepath.Dir(node.Data))
	for line := range strings.Lines(trace) {
		c.must(unsynced.follow(line))
	}
	if len(unsynced.paths) > 0 {
		t.Errorf("the node stopped, and had not synced %v", unsynced.paths)
	}
	for _, call := range []string{"mkdir", "open", "write", "rename"} {
		if unsynced.seen[call] == 0 {
			t.Errorf("the trace has no %s in %s", call, node.Data)
		}
	}
}

// unsynced follows a trace, and knows what a power cut could take.
type unsynced struct {
	under string
	// paths are the files with unsynced contents, and the folders with unsynced names.
	paths map[string]bool
	seen  map[string]int // by call
}

func newUnsynced(under string) *unsynced {
	return &unsynced{under: under, paths: map[string]bool{}, seen: map[string]int{}}
}

var (
	callOnName = regexp.MustCompile(`^\d+ +(mkdir|open|rename)\w*\([^"]*"([^"]+)"`)
	callOnFile = regexp.MustCompile(`^\d+ +[pf]?(?:data)?(write|sync)\w*\(\d+<([^>]+)>`)
)

func (u *unsynced) follow(line string) error {
	match := callOnName.FindStringSubmatch(line)
	if match == nil {
		match = callOnFile.FindStringSubmatch(line)
	}
	if match == nil || !strings.HasPrefix(match[2], u.under) || strings.HasSuffix(match[2], ".log") {
		return nil
	}
	call, path := match[1], match[2]
	switch {
	case call == "sync":
		delete(u.paths, path)
	case call == "write":
		u.paths[path] = true
	case call == "rename" && u.paths[path]:
		return fmt.Errorf("%s replaced a file before it was synced", path)
	case call == "open" && !strings.Contains(line, "O_CREAT"):
		return nil
	default:
		u.paths[filepath.Dir(path)] = true
	}
	u.seen[call]++
	return nil
}
