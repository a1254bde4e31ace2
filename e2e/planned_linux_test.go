package e2e

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/machine/headroom"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/lab/folder"
)

// plannedStart starts a cluster. Its function gives a node a memory limit for its next start.
type plannedStart func(*testing.T, local.Plan) (cluster, func(*local.Process, float64))

// Each node has the memory and the disk that `freshet plan --write` has printed for it.
func TestThePlannedClusterHoldsThePlannedModel(t *testing.T) {
	runPlannedCluster(t, 20e6, 128, 1, func(t *testing.T, plan local.Plan) (cluster, func(*local.Process, float64)) {
		c := startLimitedBy(t, plan)
		return c.cluster, func(_ *local.Process, bytes float64) {
			c.must(os.WriteFile(filepath.Join(c.cgroups, "memory.high"), fmt.Append(nil, int64(bytes)), 0o600))
		}
	})
}

// Here the kernel enforces the memory.
func TestLargerPlannedClustersHoldTheirModels(t *testing.T) {
	if !*heavy {
		t.Skip("it takes gigabytes: run it with -heavy")
	}
	enforce := func(t *testing.T, plan local.Plan) (cluster, func(*local.Process, float64)) {
		c := startEnforced(t, plan, 4096)
		t.Cleanup(c.expectNoKillByTheKernel)
		return c.cluster, func(node *local.Process, bytes float64) {
			c.must(os.WriteFile(filepath.Join(c.cgroups, node.Name, "memory.limit_in_bytes"), fmt.Append(nil, int64(bytes)), 0))
		}
	}
	t.Run("wide", func(t *testing.T) { runPlannedCluster(t, 250e6, 128, 2, enforce) })
	t.Run("narrow", func(t *testing.T) { runPlannedCluster(t, 30e6, 8, 1, enforce) })
}

func runPlannedCluster(t *testing.T, bytes, dimension, shards int, start plannedStart) {
	const originMemory = 1e9
	file := filepath.Join(t.TempDir(), "freshet.yaml")
	flags := fmt.Sprintf("plan --size %dB --dimension %d --shards %d --churn 6%% --budget 1Gbps --regions 1 --cores 4 --memory 1GB --write", bytes, dimension, shards)
	printed, err := exec.Command(binary, append(strings.Fields(flags), file)...).CombinedOutput()
	checked, checkErr := exec.Command(binary, "check", file).CombinedOutput()
	written, loadErr := config.Load(file)
	text, readErr := os.ReadFile(file)
	if err := cmp.Or(err, checkErr, loadErr, readErr); err != nil || strings.Contains(string(checked), "Note:") {
		t.Fatalf("%v: %s%s", err, printed, checked)
	}

	// Only the nodes' names and addresses are not the file's, and the capacity, which the rows stay far from.
	plan := smallest()
	plan.Settings, _, _ = strings.Cut(string(text), "\norigin:")
	plan.Origins, plan.Shards = len(written.Origin.Nodes), len(written.Regions[0].Relays)/2
	plan.NoInit, plan.TLS = true, false
	c, limitMemory := start(t, plan)
	awaitUp := func(node *local.Process) { c.await(func() error { _, err := c.fetch(node, "/metrics"); return err }) }
	for _, node := range c.Processes() {
		awaitUp(node)
		node.Kill()
	}
	figure := func(label string) float64 {
		found := regexp.MustCompile(label + ` +([0-9.]+ .B)`).FindSubmatch(printed)
		if found == nil {
			t.Fatalf("the plan does not give %s: %s", label, printed)
		}
		size, err := humanize.ParseBytes(string(found[1]))
		c.must(err)
		return float64(size)
	}
	confine := func(nodes []*local.Process, memory, disk float64) {
		for _, node := range nodes {
			volume, err := folder.NewOnDevice(t.TempDir(), int64(disk))
			if err != nil {
				t.Skip(err)
			}
			t.Cleanup(func() { node.Kill(); c.must(volume.Close()) })
			node.SetFlag("--data", volume.Path)
			limitMemory(node, memory)
			c.must(node.Start())
			awaitUp(node)
		}
	}
	confine(c.Hosts, figure("a host's memory"), figure("a host's disk"))
	confine(c.Relays["europe"], figure("a relay's memory"), figure("a relay's disk"))
	confine(c.Origins, originMemory, figure("room on each disk"))
	c.must(c.Init(c.ctx))
	c.must(c.AwaitReady(c.ctx))

	// The load is followed by a minute's churn.
	rows, publisher := bytes/(2*dimension), c.publisher("trainer")
	for _, count := range []int{rows, rows * 6 / 100} {
		const step = 5000
		weights := make([]float32, step*dimension)
		for i := range weights {
			weights[i] = rand.Float32() - 0.5
		}
		for first := 0; first < count; first += step {
			batch := client.Batch{Table: "users"}
			for number := first; number < min(first+step, count); number++ {
				batch.IDs = append(batch.IDs, uint64(number))
			}
			batch.Values = client.Encode(nil, client.FP16, weights[:len(batch.IDs)*dimension])
			_, err := publisher.Publish(c.ctx, batch)
			c.must(err)
		}
	}
	awaitWhole := func() {
		c.await(func() error {
			held := 0
			for _, node := range c.Processes() {
				if line := outOfRoom.FindString(node.Log(math.MaxInt32)); line != "" {
					t.Fatalf("%s says: %s", node.Name, line)
				}
				if !slices.Contains(c.Origins, node) {
					held += int(c.metric(node, "freshet_rows"))
				}
			}
			if held != 3*rows {
				return fmt.Errorf("two relays and a host for each shard hold %d rows, want %d", held, 3*rows)
			}
			return nil
		})
		c.must(c.AwaitReady(c.ctx))
		for _, node := range c.Serving("europe") {
			room, rows := c.metric(node, "freshet_memory_room_bytes"), c.metric(node, "freshet_row_memory_bytes")
			if t.Logf("%s has room for %.0f MB beside %.0f MB of rows", node.Name, room/1e6, rows/1e6); room < headroom.WarnShare*rows {
				t.Errorf("%s would warn", node.Name)
			}
		}
	}
	awaitWhole()

	// A host that stops cleanly saves every row.
	var stops errgroup.Group
	for _, host := range c.Hosts {
		stops.Go(host.Stop)
	}
	c.must(stops.Wait())
	for _, host := range c.Hosts {
		limitMemory(host, figure("a host's memory"))
		c.must(host.Start())
		c.awaitRejoined(host)
	}
	awaitWhole()
}

var outOfRoom = regexp.MustCompile(`.*(memory is short|memory is full|no space left).*`)
