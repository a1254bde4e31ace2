package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
)

// A host of europe is started again under its name and address, on an empty folder, in a region that is behind.
func TestNoClientFollowsAHostIntoAnotherRegion(t *testing.T) {
	plan := smallest()
	plan.Regions, plan.Cuttable, plan.TLS = []string{"europe", "asia"}, true, false
	c := start(t, plan)
	trainer, ids := newTrainer(c.publisher("trainer")), []uint64{7}
	c.publishUsers(trainer, 1, ids, nil)
	c.awaitEqual(trainer)
	c.SetCut("asia", c.Origins, true)
	c.publishUsers(trainer, 2, ids, nil)
	serving := c.Serving("europe")
	c.awaitEqualOn(trainer, serving)

	moved, reader := c.Hosts[0], c.reader("europe")
	host, err := client.DialHost(c.ctx, moved.Address, c.As(trust.Reader))
	c.must(err)
	defer host.Close()
	_, err = host.Lookup(c.ctx, "users", ids)
	c.must(err)
	for _, node := range serving {
		node.Kill()
	}
	moved.SetFlag("--region", "asia")
	moved.SetFlag("--relay", c.Relays["asia"][0].Address)
	c.restartOn(nil, moved)
	c.SetCut("asia", c.Origins, false) // no host becomes ready in a cut
	c.awaitUsers(moved, ids)
	c.await(func() error { return host.Ready(c.ctx) })

	if _, err := host.Lookup(c.ctx, "users", ids); err == nil {
		t.Error("a lookup took an answer from asia")
	}
	for _, err := range host.Scan(c.ctx, "users") {
		if err == nil {
			t.Error("a scan took a page from asia")
		}
	}
	if rows, err := reader.Lookup(c.ctx, "users", ids); err == nil {
		t.Errorf("a reader of europe took an answer from %s, in asia", rows.Hosts[0])
	}
}

// The same move, seen by a client that connects only afterwards. Promise 2 is about the host, whoever asks it.
func TestAHostThatIsMovedToAnotherRegionDoesNotGoBackwardForANewClient(t *testing.T) {
	plan := smallest()
	plan.Regions, plan.Cuttable, plan.TLS = []string{"europe", "asia"}, true, false
	c := start(t, plan)
	trainer, ids := newTrainer(c.publisher("trainer")), []uint64{7}
	c.publishUsers(trainer, 1, ids, nil)
	c.awaitEqual(trainer)
	c.SetCut("asia", c.Origins, true)
	c.publishUsers(trainer, 2, ids, nil)
	c.awaitEqualOn(trainer, c.Serving("europe"))

	moved := c.Hosts[0]
	askAnew := func() (version uint64) {
		c.await(func() error {
			host, err := client.DialHost(c.ctx, moved.Address, c.As(trust.Reader))
			if err != nil {
				return err
			}
			defer host.Close()
			rows, err := host.Lookup(c.ctx, "users", ids)
			if err == nil {
				version = rows.Versions[0]
			}
			return err
		})
		return version
	}
	before := askAnew()
	moved.Kill()
	moved.SetFlag("--region", "asia")
	moved.SetFlag("--relay", c.Relays["asia"][0].Address)
	c.restartOn(nil, moved)
	c.await(func() error {
		metrics, err := c.fetch(moved, "/metrics")
		exported := err == nil && strings.Contains(metrics, "\nfreshet_rows ") // a host that has just started lacks it
		if !exported || c.metric(moved, "freshet_rows") == 0 {
			return fmt.Errorf("%s does not have asia's row yet (%v)", moved.Name, err)
		}
		return nil
	})
	prober := c.prober(moved)
	for range 30 {
		prober.checkRefuses("with asia's older row")
		time.Sleep(100 * time.Millisecond)
	}

	c.SetCut("asia", c.Origins, false)
	if after := askAnew(); after < before {
		t.Errorf("the host went back from version %d to %d", before, after)
	}
}
