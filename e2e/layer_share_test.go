package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/node/config"
)

// One layer is published once, and nothing else. The link could carry it in three fifths of the bound.
// But the origin node that sends it keeps to its third of the link, though the other two are idle.
func TestALayerThatAnIdleLinkCouldCarryInTimeMeetsTheBound(t *testing.T) {
	const budget, bound = 2e6, 20 * time.Second
	plan := smallest()
	plan.Binary, plan.TLS, plan.Copies, plan.Budget = plainBinary, false, 0, config.Rate(budget)
	plan.Settings = "cluster: e2e\npartitions: 6\ngroups: 3\nstaleness: {target: 15s, bound: 20s}\ntables:\n  - {name: tower, format: fp32, dense: true}"
	c := start(t, plan)
	for _, node := range c.Origins {
		c.awaitLeading(node, 1)
	}
	host := c.prober(c.Relays["europe"][0]).host
	c.await(func() error { return host.Ready(c.ctx) })

	layer := make([]float32, int(budget/8*bound.Seconds()*3/5)/4)
	_, err := c.publisher("trainer").Publish(c.ctx, client.Batch{Table: "tower", IDs: []uint64{0}, Weights: layer})
	c.must(err)
	for began := time.Now(); time.Since(began) < 2*bound; time.Sleep(200 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(c.ctx, bound)
		err := host.Ready(ctx)
		cancel()
		if err != nil {
			t.Fatalf("with no fault, and an idle link, the region refused after %v: %v", time.Since(began).Round(time.Second), err)
		}
	}
}
