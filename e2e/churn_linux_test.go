package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

var (
	churnRounds    = flag.Int("churn-rounds", 8, "how many times the model outgrows its nodes in the test of churn; a multiple of 4")
	churnMegabytes = flag.Float64("churn-megabytes", 100, "the usual size of the model in the test of churn")
	churnSeed      = flag.Uint64("churn-seed", 1, "the seed of the faults and ids in the test of churn")
)

const (
	churnBound    = 10 * time.Second
	churnSettings = `cluster: e2e
partitions: 6
groups: 3
staleness: {target: 4s, bound: 10s}
tables:
  - {name: items, format: fp32, dimension: 128}
  - {name: tower, format: fp32, dense: true}`
	// A node's limits are such that the model needs churnShare of them. In each round the model grows to churnSurge times its size.
	churnShare, churnSurge = 0.9, 1.5
	// The manual asks for far more descriptors, but a leak would take too long to reach those.
	churnDescriptors = 256
	// A node is stuck if it is not ready this long after the faults and the surge have ended.
	churnPatience = 6 * churnBound
)

// churn is the scenario's state.
type churn struct {
	*enforced
	trainer   *churner
	witnesses []*churnWitness
	random    *rand.Rand
	// sparesSome says that the first node of each kind is not restarted, which would hide its leaks.
	sparesSome bool
}

// Ids, deletes and layers churn at 90% of the memory and disk that the manual asks for. In each round the
// model outgrows its relays and hosts, nodes fail while they are full, and a mass delete has to bring them back.
func TestChurnAtTheLimitsKillsNoNodeAndLosesNoRow(t *testing.T) {
	if !*heavy {
		t.Skip("it takes gigabytes: run it with -heavy")
	}
	c := startChurn(t)
	usual := int64(*churnMegabytes * 1e6 / churnRowBytes)
	c.trainer.wanted.Store(usual)
	stopTraining := c.inBackground(func() error { return c.trainer.step(c.ctx) })
	var stops []func()
	for _, witness := range c.witnesses {
		stops = append(stops, c.inBackground(func() error { return witness.watch(c.ctx) }))
	}
	c.awaitRecovery()

	var peaks [4]map[*local.Process]resources // by quarter of the run
	for quarter := range peaks {
		c.sparesSome = quarter >= len(peaks)/2
		peaks[quarter] = c.peaksDuring(func() {
			for range *churnRounds / len(peaks) {
				c.playRound(usual)
			}
		})
	}
	stopTraining()
	for _, stop := range stops {
		stop()
	}
	c.expectFlat(peaks)
	c.expectEveryRow()
	// What a clean stop saves is loaded and checked too.
	for _, node := range c.Processes() {
		c.must(errors.Join(node.Stop(), node.Start()))
		c.awaitRecovery()
	}
	c.expectEveryRow()
	c.expectNothingToRepair()
	c.expectSoundLogs()
}

func startChurn(t *testing.T) *churn {
	plan := smallest()
	plan.Settings, plan.Copies, plan.TLS, plan.Cuttable, plan.History = churnSettings, 2, false, true, churnBound
	c := &churn{enforced: startEnforced(t, plan, churnDescriptors), random: rand.New(rand.NewPCG(*churnSeed, 0))}
	c.ctx = t.Context() // each wait has a timeout of its own
	t.Cleanup(c.expectNoKillByTheKernel)

	// The factors and margins are those of docs/sizing.md and docs/origin.md. The origin and the disks are sized for the surge.
	const layers = (churnLayers + 1) * churnLayerBytes
	usual, most := *churnMegabytes*1e6+layers, churnSurge**churnMegabytes*1e6+layers
	confine := func(nodes []*local.Process, memory, margin, disk float64) {
		for _, node := range nodes {
			c.confine(node, ((c.use(node)[memoryBytes]+memory)/churnShare+32<<20)/(1-margin), disk/churnShare)
		}
	}
	confine(c.Origins, 1.8*most, 0.15, 4*most)
	// Those factors leave out garbage and buffers, which count in so small a node.
	confine(c.Relays["europe"], 1.22*usual+32<<20, 0.03, 1.72*most)
	confine(c.Hosts, 1.16*usual+8<<20, 0.03, 1.12*most)

	c.trainer = newChurner(c.publisher("trainer"), churnBound, *churnSeed)
	for _, node := range c.Serving("europe") {
		host, err := client.DialHost(c.ctx, node.Address, c.As(trust.Reader))
		c.must(err)
		t.Cleanup(func() { host.Close() })
		c.witnesses = append(c.witnesses, &churnWitness{churner: c.trainer, host: host, shown: map[string]map[uint64]uint64{"items": {}, "tower": {}}})
	}
	return c
}

// playRound lasts at least four bounds, with a fault in each.
func (c *churn) playRound(usual int64) {
	for _, size := range []float64{churnSurge, churnSurge, 1, 1} {
		began := time.Now()
		c.trainer.wanted.Store(int64(size * float64(usual)))
		time.Sleep(time.Duration(c.random.Int64N(int64(churnBound / 2))))
		c.strike()
		time.Sleep(time.Until(began.Add(churnBound)))
		if c.must(c.Err()); c.t.Failed() {
			c.t.FailNow()
		}
	}
	began := time.Now()
	c.awaitRecovery()
	c.t.Logf("%s: all nodes were ready after %.1f s", time.Now().Format(time.TimeOnly), time.Since(began).Seconds())
}

func (c *churn) strike() {
	pick := func(nodes []*local.Process) *local.Process {
		if c.sparesSome {
			nodes = nodes[1:]
		}
		return nodes[c.random.IntN(len(nodes))]
	}
	node := pick([][]*local.Process{c.Origins, c.Relays["europe"], c.Hosts}[c.random.IntN(3)])
	say := func(fault string) { c.t.Logf("%s: %s", time.Now().Format(time.TimeOnly), fault) }
	switch c.random.IntN(8) {
	case 0:
		say("the region is cut off for longer than tombstones last")
		c.SetCut("europe", c.Origins, true)
		time.Sleep(3 * churnBound)
		c.SetCut("europe", c.Origins, false)
	case 1:
		say(node.Name + " is paused")
		c.must(node.Signal(syscall.SIGSTOP))
		time.Sleep(churnBound / 2)
		c.must(node.Signal(syscall.SIGCONT))
	case 2, 3:
		say(node.Name + " is restarted")
		c.must(errors.Join(node.Stop(), node.Start()))
	default:
		say(node.Name + " is killed")
		node.Kill()
		c.must(node.Start())
	}
	if slices.Contains(c.Origins, node) { // a second fault meanwhile would stop its groups
		c.awaitPatiently(func() error { _, err := c.fetch(node, "/readyz"); return err })
	}
}

func (c *churn) awaitPatiently(check func() error) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.ctx, churnPatience)
	defer cancel()
	c.must(c.Await(ctx, check))
}

// awaitRecovery waits until the model has its wanted size, and every node is ready.
func (c *churn) awaitRecovery() {
	c.t.Helper()
	c.awaitPatiently(func() error {
		if live, _ := c.trainer.size(); math.Abs(float64(int64(live)-c.trainer.wanted.Load())) > churnStep {
			return fmt.Errorf("the model has %d rows of %d", live, c.trainer.wanted.Load())
		}
		for _, node := range c.Processes() {
			if _, err := c.fetch(node, "/readyz"); err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *churn) peaksDuring(play func()) map[*local.Process]resources {
	peaks, nodes := map[*local.Process]resources{}, c.Processes()
	defer c.inBackground(func() error {
		for _, node := range nodes {
			peak := peaks[node]
			for i, used := range c.use(node) {
				peak[i] = max(peak[i], used)
			}
			peaks[node] = peak
		}
		return nil
	})()
	play()
	return peaks
}

// expectFlat compares the last quarter with the two before it, which have had other faults.
func (c *churn) expectFlat(peaks [4]map[*local.Process]resources) {
	const mostGrowth = 1.1
	noise, units := resources{openFiles: 8}, resources{1e6, 1e6, 1}
	for _, node := range c.Processes() {
		for i, name := range resourceNames {
			var series [len(peaks)]float64
			for quarter := range peaks {
				series[quarter] = peaks[quarter][node][i] / units[i]
			}
			c.t.Logf("%s's %s peaked at %.0f of %.0f", node.Name, name, series, c.limits[node][i]/units[i])
			if series[3] > mostGrowth*max(series[1], series[2])+noise[i] {
				c.t.Errorf("%s's %s is not flat", node.Name, name)
			}
		}
	}
}

// expectEveryRow looks up each id that was ever used, once training has stopped for a bound.
func (c *churn) expectEveryRow() {
	time.Sleep(churnBound)
	live, count := c.trainer.size()
	items := make([]uint64, count)
	for id := range items {
		items[id] = uint64(id)
	}
	origin := c.origin()
	for table, ids := range map[string][]uint64{"items": items, "tower": items[:churnLayers]} {
		for some := range slices.Chunk(ids, 2000) {
			rows, err := origin.Read(c.ctx, table, some)
			c.must(err)
			for i, r := range rows {
				c.must(c.trainer.judge(table, some[i], r.Version, r.Value, time.Now()))
			}
			for _, witness := range c.witnesses {
				c.must(witness.look(c.ctx, table, some, 0))
			}
		}
	}
	c.t.Logf("%d steps left %d rows of %d ids. The origin refused %d.", c.trainer.steps, live, count, c.trainer.refused)
	for _, witness := range c.witnesses {
		c.t.Logf("%s answered for %d rows, and refused %d lookups", witness.host.Name(), witness.answers, witness.refusals)
	}
}

// expectSoundLogs finds the damage that a node has mended by itself, and a run in which no node got full.
func (c *churn) expectSoundLogs() {
	damage := regexp.MustCompile(`.*(damaged|discarded|cannot replay|no space left|too many open files).*`)
	for _, node := range c.Processes() {
		log := node.Log(math.MaxInt32)
		if line := damage.FindString(log); line != "" {
			c.t.Errorf("%s says: %s", node.Name, line)
		}
		if !slices.Contains(c.Origins, node) && !strings.Contains(log, "memory is short") {
			c.t.Errorf("%s was never full, so the run has not tested that", node.Name)
		}
	}
}
