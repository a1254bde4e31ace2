package e2e

import (
	"testing"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/knownbug"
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
	before, err := host.Lookup(c.ctx, "users", ids)
	c.must(err)
	for _, node := range serving {
		node.Kill()
	}
	moved.SetFlag("--region", "asia")
	moved.SetFlag("--relay", c.Relays["asia"][0].Address)
	c.restartOn(nil, moved)
	c.awaitUsers(moved, ids)
	c.await(func() error { return host.Ready(c.ctx) })

	if rows, err := host.Lookup(c.ctx, "users", ids); err == nil && rows.Versions[0] < before.Versions[0] {
		t.Errorf("a lookup went back from version %d to %d", before.Versions[0], rows.Versions[0])
	}
	for page, err := range host.Scan(c.ctx, "users") {
		if err == nil && len(page.IDs) > 0 && page.Versions[0] < before.Versions[0] {
			t.Errorf("a scan went back from version %d to %d", before.Versions[0], page.Versions[0])
		}
	}
	if rows, err := reader.Lookup(c.ctx, "users", ids); err == nil && rows.Versions[0] < before.Versions[0] {
		t.Errorf("a reader of europe went back from version %d to %d on %s", before.Versions[0], rows.Versions[0], rows.Hosts[0])
	}
}

// The same move, seen by a client that connects only afterwards. Promise 2 is about the host, whoever asks it.
func TestAHostThatIsMovedToAnotherRegionDoesNotGoBackwardForANewClient(t *testing.T) {
	if knownbug.StillFails(t, "the host went back from version") {
		return
	}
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
	if after := askAnew(); after < before {
		t.Errorf("the host went back from version %d to %d", before, after)
	}
}
