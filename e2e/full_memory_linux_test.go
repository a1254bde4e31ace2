package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// limited is a cluster whose nodes each read a memory limit from a made-up cgroup, which no kernel enforces.
// A node starts with the limit that is in the folder cgroups, if any.
type limited struct {
	cluster
	cgroups   string
	publisher *client.Publisher
	published uint64
	// noisy rows take their full size in a relay's log, which zeros do not.
	noisy bool
}

func startLimited(t *testing.T) *limited {
	return startLimitedWith(t, "cluster: e2e\npartitions: 4\ngroups: 1\ntables: [{name: items, format: fp32, dimension: 256}]")
}

func startLimitedWith(t *testing.T, settings string) *limited {
	plan := smallest()
	plan.Dedicated, plan.TLS, plan.Settings = true, false, settings
	c := startLimitedBy(t, plan)
	c.publisher = c.cluster.publisher("trainer")
	return c
}

func startLimitedBy(t *testing.T, plan local.Plan) *limited {
	if err := exec.Command("unshare", "--mount", "true").Run(); err != nil {
		t.Skip("it needs a mount namespace: ", err)
	}
	cgroups := t.TempDir()
	plan.Binary = filepath.Join(cgroups, "freshet")
	script := fmt.Sprintf("#!/bin/sh\nmkdir %[1]s/$$\ncp %[1]s/memory.high %[1]s/$$ 2>/dev/null\nexec unshare --mount sh -c 'mount --bind %[1]s/$$ /sys/fs/cgroup && exec %[2]s \"$@\"' sh \"$@\"\n", cgroups, plainBinary)
	if err := os.WriteFile(plan.Binary, []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	return &limited{cluster: start(t, plan), cgroups: cgroups}
}

// limit returns once the node has seen its new limit.
func (c *limited) limit(node *local.Process, bytes int) {
	c.must(os.WriteFile(filepath.Join(c.cgroups, strconv.Itoa(node.ID()), "memory.high"), []byte(strconv.Itoa(bytes)), 0o600))
	c.await(func() error {
		if room := c.metric(node, "freshet_memory_room_bytes"); room > float64(bytes) || room == 0 {
			return fmt.Errorf("%s has room for %.0f bytes", node.Name, room)
		}
		return nil
	})
}

// addRows publishes new ids, a megabyte at a time.
func (c *limited) addRows(megabytes int) {
	for range megabytes {
		ids := make([]uint64, 1000)
		for i := range ids {
			ids[i] = c.published
			c.published++
		}
		values := make([]byte, 1024*len(ids))
		for i := 0; c.noisy && i < len(values); i++ {
			values[i] = byte(rand.N(256))
			if i%4 == 3 {
				values[i] = 0x3f // so that the weight is near 1
			}
		}
		_, err := c.publisher.Publish(c.ctx, client.Batch{Table: "items", IDs: ids, Values: values})
		c.must(err)
	}
}

func (c *limited) awaitAllRows(node *local.Process) {
	c.await(func() error {
		if held := c.metric(node, "freshet_rows"); held < float64(c.published) {
			return fmt.Errorf("%s has %.0f of %d rows", node.Name, held, c.published)
		}
		return nil
	})
}

func (c *limited) awaitWarning(node *local.Process, words string) {
	c.await(func() error {
		for _, warning := range c.status().Warnings {
			if text := warning.Subject + warning.Text; strings.Contains(text, node.Name) && strings.Contains(text, words) {
				return nil
			}
		}
		return errors.New("status does not say that it " + words)
	})
}

func (c *limited) peakBytes(node *local.Process) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.ID()))
	c.must(err)
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	kibibytes, err := strconv.Atoi(strings.Fields(rest)[0])
	c.must(err)
	return kibibytes * 1024
}

func (c *limited) expectPeakBelow(node *local.Process, limit int) {
	peak := c.peakBytes(node)
	c.t.Logf("%s peaked at %d MB, with %.0f rows", node.Name, peak/1e6, c.metric(node, "freshet_rows"))
	if peak > limit {
		c.t.Errorf("%s would have been killed at %d MB", node.Name, limit/1e6)
	}
}

func TestAHostWarnsAndThenStopsTakingRowsBeforeItsMemoryLimit(t *testing.T) {
	const limit = 200e6
	c := startLimited(t)
	host := c.Hosts[0]
	c.limit(host, limit)
	c.addRows(int(0.6 * c.metric(host, "freshet_memory_room_bytes") / 1e6))
	c.awaitAllRows(host)
	c.awaitWarning(host, "at their pace will last")

	c.addRows(120)
	c.awaitAllRows(c.Relays["europe"][0])
	c.awaitWarning(host, "has no memory for more rows")
	rows, err := c.reader("europe").Lookup(c.ctx, "items", []uint64{0})
	if c.must(err); rows.Versions[0] == 0 {
		t.Error("the host has lost a row that it had")
	}
	c.expectPeakBelow(host, limit)

	c.limit(host, 10*limit)
	c.awaitAllRows(host)
}

func TestARelayWhoseMemoryIsFullLeavesItsImportsToItsSibling(t *testing.T) {
	const limit = 250e6
	c := startLimited(t)
	relay := c.Relays["europe"][0]
	c.limit(relay, limit)
	c.addRows(260)
	c.awaitAllRows(c.Hosts[0])
	c.awaitWarning(relay, "has no memory for more rows")
	c.expectPeakBelow(relay, limit)

	c.limit(relay, 10*limit)
	c.awaitAllRows(relay)
}

func TestAHostWhoseSavedRowsDoNotFitWaitsAndKeepsThem(t *testing.T) {
	c := startLimited(t)
	c.expectToWaitForRoomToLoad(c.Hosts[0], c.Hosts[0].Stop)
}

// A relay that is killed has most of its rows only in its log.
func TestARelayWhoseLoggedRowsDoNotFitWaitsAndKeepsThem(t *testing.T) {
	c := startLimited(t)
	c.noisy = true
	relay := c.Relays["europe"][0]
	c.expectToWaitForRoomToLoad(relay, func() error {
		c.await(func() error {
			if saved := savedBytes(relay.Data); saved < 120e6 { // no code shrinks the noise by more than a quarter
				return fmt.Errorf("it has saved only %d bytes", saved)
			}
			return nil
		})
		relay.Kill()
		return nil
	})
}

// savedBytes counts a relay's checkpoints and their logs, and no file that is yet to replace one.
func savedBytes(folder string) (bytes int64) {
	checkpoints, _ := filepath.Glob(filepath.Join(folder, "partition-????"))
	logs, _ := filepath.Glob(filepath.Join(folder, "partition-????.log"))
	for _, path := range append(checkpoints, logs...) {
		if info, err := os.Stat(path); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

// expectToWaitForRoomToLoad gives a node rows, ends it, and starts it with too little memory for them.
func (c *limited) expectToWaitForRoomToLoad(node *local.Process, end func() error) {
	const limit = 150e6
	c.addRows(160)
	c.awaitAllRows(node)
	c.must(end())
	c.must(os.WriteFile(filepath.Join(c.cgroups, "memory.high"), []byte(strconv.Itoa(limit)), 0o600))
	startAndAwaitRefusal := func() {
		c.must(node.Start())
		c.await(func() error {
			if _, err := c.fetch(node, "/readyz"); err == nil || !strings.Contains(err.Error(), "no memory to load") {
				return fmt.Errorf("its readiness is %w", err)
			}
			return nil
		})
		c.expectPeakBelow(node, limit)
	}
	startAndAwaitRefusal()
	c.must(node.Stop())
	startAndAwaitRefusal() // so the stop has left the files alone
	c.limit(node, 10*limit)
	c.awaitAllRows(node)
	if log := node.Log(1000); strings.Contains(log, "discarded") {
		c.t.Errorf("a checkpoint was given up:\n%s", log)
	}
}
