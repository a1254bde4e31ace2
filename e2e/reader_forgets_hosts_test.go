package e2e

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/knownbug"
)

// A host answers until the bound, 15 minutes, after it has lost its relays. With one shard a Reader goes on using it.
func TestAReaderKeepsAReadyHostWhoseRelaysAreDown(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	plan := smallest()
	plan.Shards = 2
	c := start(t, plan)
	trainer, ids := newTrainer(c.publisher("trainer")), hundredUsers(0)
	c.publishUsers(trainer, 1, ids, nil)
	c.awaitEqual(trainer)
	reader, err := client.NewReader(c.ctx, local.Addresses(c.Relays["europe"]), c.As(trust.Reader))
	c.must(err)
	defer reader.Close()
	host, err := client.DialHost(c.ctx, c.Hosts[1].Address, c.As(trust.Reader))
	c.must(err)
	defer host.Close()
	for _, relay := range c.Relays["europe"] {
		if relay.Shard == c.Hosts[1].Shard {
			relay.Kill()
		}
	}
	for began := time.Now(); time.Since(began) < 90*time.Second; time.Sleep(500 * time.Millisecond) {
		if _, err := reader.Lookup(c.ctx, "users", ids); err != nil {
			c.must(host.Ready(c.ctx))
			t.Fatalf("after %v, though %s is ready: %v", time.Since(began).Round(time.Second), host.Name(), err)
		}
	}
}
