package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// kernelLimit returns a function that has the kernel hold a process to some bytes. That needs the memory controller of cgroups
// version 1, in which it makes a group inside the test's own. Elsewhere it does nothing. Call it before the cluster is started.
func kernelLimit(t *testing.T, bytes int) (enforce func(*local.Process)) {
	groups, _ := os.ReadFile("/proc/self/cgroup") // none, if it fails
	own := regexp.MustCompile(`:memory:(.*)`).FindSubmatch(groups)
	var made []string
	t.Cleanup(func() {
		for _, group := range made {
			_ = os.Remove(group) // its process has ended by now
		}
	})
	return func(node *local.Process) {
		if own == nil {
			t.Log("no kernel enforces the limit: there is no memory controller of version 1")
			return
		}
		group, err := os.MkdirTemp("/sys/fs/cgroup/memory"+string(own[1]), "freshet-test-")
		if err != nil {
			t.Log("no kernel enforces the limit:", err)
			return
		}
		made = append(made, group)
		for file, number := range map[string]int{"memory.limit_in_bytes": bytes, "cgroup.procs": node.ID()} {
			if err := os.WriteFile(filepath.Join(group, file), []byte(strconv.Itoa(number)), 0o600); err != nil {
				t.Fatal(err)
			}
		}
	}
}

const oneTower = "cluster: e2e\npartitions: 12\ngroups: 1\ntables: [{name: tower, format: fp32, dense: true}]"

func TestAHostWithNoRoomForALayerSaysSoAndGoesOnOnceItHas(t *testing.T) {
	const layerBytes, limit = 60e6, 110e6
	c := startLimitedWith(t, oneTower)
	host := c.Hosts[0]
	c.limit(host, limit)
	_, err := c.publisher.Publish(c.ctx, client.Batch{Table: "tower", IDs: []uint64{0}, Values: make([]byte, layerBytes)})
	c.must(err)
	c.published++
	c.awaitWarning(host, "has no memory for a dense layer of 60 MB")
	c.expectPeakBelow(host, limit)
	c.limit(host, 10*limit)
	c.awaitAllRows(host)
}

func TestDenseLayersTakeNoNodePastItsMemoryLimit(t *testing.T) {
	// The layers fit once, with room for two more at a time.
	const layers, layerBytes, limit = 6, 24e6, 280e6
	enforce := kernelLimit(t, limit)
	c := startLimitedWith(t, oneTower)
	nodes := []*local.Process{c.Hosts[0], c.Relays["europe"][0]}
	for _, node := range nodes {
		c.limit(node, limit)
		enforce(node)
	}
	publish := func(weight byte) {
		for id := range uint64(layers) {
			_, err := c.publisher.Publish(c.ctx, client.Batch{Table: "tower", IDs: []uint64{id}, Values: bytes.Repeat([]byte{weight}, layerBytes)})
			c.must(err)
		}
	}
	for weight := range byte(3) {
		publish(weight)
	}
	published := time.Now()
	awaitLayers := func(node *local.Process) {
		c.await(func() error {
			if _, err := c.fetch(node, "/readyz"); err != nil {
				return err
			}
			if since := time.Since(published).Seconds(); c.metric(node, "freshet_frontier_age_seconds") >= since {
				return fmt.Errorf("%s lacks a layer", node.Name)
			}
			return nil
		})
		c.expectPeakBelow(node, limit)
	}
	for _, node := range nodes {
		awaitLayers(node)
	}
	// The host is filled with all layers at once, and the relay replays their versions from its logs.
	c.must(os.WriteFile(filepath.Join(c.cgroups, "memory.high"), fmt.Append(nil, int(limit)), 0o600))
	for _, node := range nodes {
		node.Kill()
		c.must(node.Start())
		enforce(node)
		awaitLayers(node)
	}
}
