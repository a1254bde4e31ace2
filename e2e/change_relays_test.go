package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// underLoad runs a trainer and a ranker, whose every lookup must be answered, until finish is called.
func (c cluster) underLoad() (finish func()) {
	trainer := newTrainer(c.publisher("trainer"))
	ranker := newRanker(c.reader("europe"), trainer)
	stopTrainer := c.inBackground(func() error { return trainer.step(c.ctx) })
	stopRanker := c.inBackground(func() error { return ranker.step(c.ctx) })
	return func() {
		stopTrainer()
		c.awaitEqualOn(trainer, c.Serving("europe"))
		stopRanker()
	}
}

func (c cluster) addRelay(shard partition.Shard) *local.Process {
	c.t.Helper()
	relay, err := c.AddRelay("europe", shard)
	c.must(err)
	return relay
}

// awaitListedRelays waits until the origin has recorded the relays in the file, and no change is under way.
func (c cluster) awaitListedRelays() {
	c.t.Helper()
	c.await(func() error {
		var described []string
		for _, relay := range c.describe(c.Relays["europe"][0]).Relays {
			if relay.Transition != freshetv1.Transition_TRANSITION_UNSPECIFIED {
				return fmt.Errorf("%s is in %v", relay.Name, relay.Transition)
			}
			described = append(described, relay.Address)
		}
		if !slices.Equal(described, local.Addresses(c.Relays["europe"])) {
			return fmt.Errorf("the relays are %v", described)
		}
		return nil
	})
}

// removeRelays does as the runbook says.
func (c cluster) removeRelays(relays ...*local.Process) {
	c.t.Helper()
	c.must(c.RemoveRelays(relays...))
	for _, relay := range relays {
		c.awaitStatus(relay.Name + ".*safe to stop")
	}
	for _, relay := range relays {
		c.must(relay.Stop())
	}
}

func (c cluster) awaitNoWarnings() {
	c.t.Helper()
	c.await(func() error {
		status, err := c.askStatus()
		warnings := slices.DeleteFunc(status.GetWarnings(), func(w *freshetv1.Warning) bool { return w.Code == "hosts_lost" })
		if len(warnings) > 0 {
			return fmt.Errorf("status warns: %v", warnings)
		}
		return err
	})
}

func TestEveryRelayIsReplacedWhileTheRegionServes(t *testing.T) {
	c := start(t, smallest())
	finish := c.underLoad()
	host, old, whole := c.Hosts[0], c.Relays["europe"], partition.Shard{Count: 1}

	// One has died. Its successor is listed, but is not running yet.
	old[0].Kill()
	successor := c.addRelay(whole)
	successor.Kill()
	c.must(c.RemoveRelays(old[0]))
	c.awaitStatus("changing its relays.*start " + successor.Name)
	c.must(successor.Start())
	c.awaitListedRelays()

	c.addRelay(whole)
	c.awaitListedRelays()
	c.removeRelays(old[1])
	finish()

	// The host was given only the first relay's address. It restarts with the origin gone, too.
	c.awaitNoWarnings()
	c.await(func() error {
		remembered, err := os.ReadFile(filepath.Join(host.Data, "relays"))
		if err == nil && !bytes.Contains(remembered, []byte(successor.Address)) {
			return fmt.Errorf("the host remembers the relays %q", remembered)
		}
		return err
	})
	for _, node := range append(c.Origins, host) {
		node.Kill()
	}
	c.must(host.Start())
	c.await(func() error {
		metrics, err := c.fetch(host, "/metrics")
		joined := err == nil && bytes.Contains([]byte(metrics), []byte("\nfreshet_rows"))
		if !joined || c.metric(host, "freshet_rows") == 0 {
			return fmt.Errorf("the new relays have not filled the host (%v)", err)
		}
		return nil
	})
	c.prober(host).checkRefuses("with the origin gone")
	for _, node := range c.Origins {
		c.must(node.Start())
	}
	c.awaitReadyz(host)
}

func TestDedicatedRelaysGiveWayToTwoShardsWhileTheRegionServes(t *testing.T) {
	plan := smallest()
	plan.Dedicated = true
	c := start(t, plan)
	finish := c.underLoad()
	oldHost, oldRelays := c.Hosts[0], c.Relays["europe"]
	for index := range 2 {
		shard := partition.Shard{Index: index, Count: 2}
		c.addRelay(shard)
		c.addRelay(shard)
		_, err := c.AddHost("europe", shard)
		c.must(err)
	}
	c.awaitListedRelays()
	c.must(c.AwaitReady(c.ctx))
	c.removeRelays(oldRelays...)
	c.must(oldHost.Stop())
	c.Hosts = c.Hosts[1:]
	finish()
	c.awaitNoWarnings()
}

// A third relay without a shard changes what the other two hold.
func TestDedicatedRelaysDivideThePartitionsAnewWhileTheyRun(t *testing.T) {
	plan := smallest()
	plan.Dedicated = true
	c := start(t, plan)
	trainer, old := newTrainer(c.publisher("trainer")), c.Relays["europe"]
	c.must(trainer.change(c.ctx, rowsInTable))
	c.awaitEqual(trainer)
	ranker := newRanker(c.reader("europe"), trainer)
	defer c.inBackground(func() error { return ranker.step(c.ctx) })() // before the test's context ends
	awaitTwo := func(message string) {
		c.await(func() error {
			for _, relay := range old {
				if times := strings.Count(relay.Log(1000), message); times != 2 {
					return fmt.Errorf("%s has logged %q %d times", relay.Name, message, times)
				}
			}
			return nil
		})
	}
	third := c.addRelay(partition.Shard{})
	awaitTwo("no longer holding a partition")
	c.removeRelays(third)
	awaitTwo("holding another partition")
	c.must(trainer.step(c.ctx))
	c.awaitEqual(trainer)
}
