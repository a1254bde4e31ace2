package e2e

import (
	"fmt"
	"testing"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
)

func TestARegionOfOnlyRelaysServesThroughARollingRestart(t *testing.T) {
	plan := smallest()
	plan.Shards, plan.Copies = 2, 0
	c := start(t, plan)
	trainer, relays := newTrainer(c.publisher("trainer")), c.Relays["europe"]
	c.must(trainer.step(c.ctx))
	for _, relay := range relays {
		c.await(func() error {
			hosts, err := client.Hosts(c.ctx, relay.Address, c.As(trust.Reader))
			if err == nil && len(hosts) != len(relays) {
				return fmt.Errorf("%s lists the hosts %v", relay.Name, hosts)
			}
			return err
		})
	}
	ranker := newRanker(c.reader("europe"), trainer)
	stopTrainer := c.inBackground(func() error { return trainer.step(c.ctx) })
	stopRanker := c.inBackground(func() error { return ranker.step(c.ctx) })
	for _, relay := range relays[:2] {
		c.must(relay.Stop())
		c.must(relay.Start())
		c.awaitReadyz(relay)
	}
	stopTrainer()
	stopRanker()
	c.awaitEqualOn(trainer, relays)
}
