package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/knownbug"
)

// replaceAllRelaysOfEurope gives the region two new relays, as docs/relays.md says. It returns the old ones, which are still running.
func (c cluster) replaceAllRelaysOfEurope() (old []*local.Process) {
	c.t.Helper()
	old = c.Relays["europe"]
	for range 2 {
		c.addRelay(partition.Shard{Count: 1})
	}
	c.awaitListedRelays()
	c.must(c.RemoveRelays(old...))
	for _, relay := range old {
		c.awaitStatus(relay.Name + ".*safe to stop")
	}
	return old
}

// The survivor of an override may have been down for long, and then its log has an older list of relays.
func TestAnOverrideDoesNotBringBackRelaysThatWereReplaced(t *testing.T) {
	for name, missed := range map[string]bool{"control": false, "the survivor missed the change": true} {
		t.Run(name, func(t *testing.T) {
			plan := smallest()
			plan.Copies = 0
			c := start(t, plan)
			survivor, others := c.Origins[0], c.Origins[1:]
			c.publishUsers(newTrainer(c.publisher("trainer")), 1, hundredUsers(0), nil)
			c.awaitWhole()
			if missed {
				survivor.Kill()
			}
			for _, relay := range c.replaceAllRelaysOfEurope() {
				relay.Kill()
			}
			if !missed {
				time.Sleep(3 * time.Second)
				survivor.Kill()
			}

			c.restartOn(nil, others...) // on empty folders
			c.must(survivor.Start())
			c.awaitStatus(`(?s)group 0: has no leader.*is lost.*group 1: has no leader.*is lost.*group 2: has no leader.*is lost`)
			time.Sleep(5 * time.Second)
			c.await(func() error { // a node that has only just started cannot tell yet
				_, err := c.command("override", "--accept-data-loss")
				return err
			})
			c.awaitWhole()
			time.Sleep(10 * time.Second) // for the origin to compare its record with the files

			trainer := newTrainer(c.publisher("restarted"))
			c.publishUsers(trainer, 2, hundredUsers(1000), nil)
			relay := c.Relays["europe"][0]
			for deadline := time.Now().Add(45 * time.Second); slices.Contains(c.awaitUsers(relay, hundredUsers(1000)).Found, false); time.Sleep(time.Second) {
				if time.Now().After(deadline) {
					t.Fatal("45 s after a publish, on an idle link, the region has not been sent it")
				}
			}
		})
	}
}

// A relay that was down while it was replaced has the old list in its file and on its disk.
func TestAHostThatMeetsAReplacedRelayStillFindsTheNewOnes(t *testing.T) {
	for name, returns := range map[string]bool{"control": false, "the old relay returns": true} {
		t.Run(name, func(t *testing.T) {
			plan := smallest()
			plan.Cuttable = true
			c := start(t, plan)
			c.publishUsers(newTrainer(c.publisher("trainer")), 1, hundredUsers(0), nil)
			host, old := c.Hosts[0], c.Relays["europe"] // the host's --relay is the first

			c.must(old[0].Stop())
			file, err := os.ReadFile(filepath.Join(filepath.Dir(c.ConfigPath), "europe-wired.yaml"))
			c.must(err)
			c.must(os.WriteFile(old[0].Data+".yaml", file, 0o600))
			old[0].SetFlag("--config", old[0].Data+".yaml")
			for range 2 {
				c.addRelay(partition.Shard{Count: 1})
			}
			c.must(c.RemoveRelays(old[0]))
			c.awaitListedRelays()
			c.must(c.RemoveRelays(old[1]))
			c.awaitStatus(old[1].Name + ".*safe to stop")
			old[1].Kill()
			c.await(func() error {
				remembered, err := os.ReadFile(filepath.Join(host.Data, "relays"))
				if err == nil && !bytes.Contains(remembered, []byte(c.Relays["europe"][0].Address)) {
					return fmt.Errorf("the host remembers the relays %q", remembered)
				}
				return err
			})

			// While the region is cut off, the old relay's machine comes back for a moment, and the host restarts.
			c.SetCut("europe", c.Origins, true)
			if returns {
				c.must(old[0].Start())
				c.describe(old[0])
			}
			host.Kill()
			c.must(host.Start())
			time.Sleep(5 * time.Second)
			old[0].Kill()
			c.SetCut("europe", c.Origins, false)

			for _, when := range []string{"after the last fault", "after one more restart"} {
				for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
					if _, err = c.fetch(host, "/readyz"); err == nil {
						break
					}
				}
				if err != nil {
					t.Errorf("30 s %s: %v", when, err)
				}
				host.Kill()
				c.must(host.Start())
			}
		})
	}
}

// The plain hosts are fresh for the whole bound, and answer whoever knows their addresses.
func TestAShardThatLosesBothRelaysIsStillReadFromItsPlainHosts(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	plan := smallest()
	plan.Shards = 2
	c := start(t, plan)
	trainer, ids, relays := newTrainer(c.publisher("trainer")), hundredUsers(0), c.Relays["europe"]
	c.publishUsers(trainer, 1, ids, nil)
	c.awaitEqual(trainer)
	newReader := func() *client.Reader {
		reader, err := client.NewReader(c.ctx, local.Addresses(relays), c.As(trust.Reader))
		c.must(err)
		t.Cleanup(func() { reader.Close() })
		return reader
	}
	// A lookup counts as failed only if it does so for ten seconds on end.
	lookUp := func(reader *client.Reader) (err error) {
		for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(500 * time.Millisecond) {
			ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
			_, err = reader.Lookup(ctx, "users", ids)
			if cancel(); err == nil {
				return nil
			}
		}
		return err
	}
	running := newReader()
	c.must(lookUp(running))

	relays[0].Kill()
	relays[1].Kill()
	lost := time.Now()
	if err := lookUp(newReader()); err != nil {
		t.Errorf("a ranker that starts now: %v", err)
	}
	for time.Since(lost) < 75*time.Second {
		began := time.Since(lost)
		if err := lookUp(running); err != nil {
			t.Errorf("a running ranker, from %v after the loss: %v", began.Round(time.Second), err)
			break
		}
		time.Sleep(time.Second)
	}
	for _, host := range c.Hosts {
		if _, err := c.fetch(host, "/readyz"); err != nil {
			t.Fatalf("the test is wrong, for a plain host is not ready: %v", err)
		}
	}
}

// The old relays are by now the only nodes that answer lookups.
func TestStatusCallsNoRelaySafeToStopWhileItsReplacementsAreDown(t *testing.T) {
	plan := smallest()
	plan.Copies = 0
	c := start(t, plan)
	c.publishUsers(newTrainer(c.publisher("trainer")), 1, hundredUsers(0), nil)
	old := c.replaceAllRelaysOfEurope()
	for _, replacement := range c.Relays["europe"] {
		replacement.Kill()
	}
	c.awaitStatus("no relay is reporting")
	c.awaitUsers(old[0], hundredUsers(0))
	output, _ := c.prepare(c.ctx, trust.Monitor, "status").CombinedOutput()
	if advice := regexp.MustCompile(`.*safe to stop.*`).Find(output); advice != nil {
		t.Errorf("no listed relay is up, and status says:\n%s", advice)
	}
}

// Its rows were sent to another region, so no proof that this region is complete covers them.
func TestARelaysFolderIsRefusedInAnotherRegion(t *testing.T) {
	plan := smallest()
	plan.Regions, plan.Copies, plan.TLS = []string{"asia", "europe"}, 0, false
	c := start(t, plan)
	trainer, moved := newTrainer(c.publisher("trainer")), c.Relays["europe"][0]
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.awaitEqualOn(trainer, c.Relays["europe"])
	c.must(moved.Stop())

	// In its new file, it has changed places with a relay of the other region.
	path, other := moved.Data+".yaml", c.Relays["asia"][0]
	text, err := os.ReadFile(c.ConfigPath)
	c.must(err)
	for _, swap := range [][2]string{{moved.Name, "\x00"}, {other.Name, moved.Name}, {"\x00", other.Name}} {
		text = bytes.ReplaceAll(text, []byte(swap[0]), []byte(swap[1]))
	}
	c.must(os.WriteFile(path, text, 0o600))
	moved.SetFlag("--config", path)
	c.must(moved.Start())
	defer moved.Kill()
	for moved.Err() == nil {
		if log := moved.Log(100); regexp.MustCompile(`(?s)region=asia.*loaded the disk`).MatchString(log) {
			t.Fatal("a relay of asia has loaded the rows that it saved as a relay of europe")
		}
		time.Sleep(100 * time.Millisecond)
		c.must(c.ctx.Err())
	}
}
