package e2e

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/node/config"
)

// Six layers in several partitions share a thin link, and no other row changes.
// So a session can have nothing to do for a quarter of the target but wait for its layer's turn.
func TestAWaitingLayerEndsNoSession(t *testing.T) {
	plan := smallest()
	plan.Binary, plan.TLS, plan.Copies, plan.Budget = plainBinary, false, 0, config.Rate(1e6)
	plan.Settings = `cluster: e2e
partitions: 8
groups: 1
staleness: {target: 40s, bound: 60s}
tables:
  - {name: items, format: fp32, dimension: 1}
  - {name: tower, format: fp32, dense: true}`
	c := start(t, plan)
	publisher := c.publisher("trainer")
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(5 * time.Second) {
		for id, kilobytes := range []int{1200, 500, 300, 200, 100, 20} {
			weights := make([]float32, kilobytes*250)
			for i := range weights {
				weights[i] = rand.Float32()
			}
			_, err := publisher.Publish(c.ctx, client.Batch{Table: "tower", IDs: []uint64{uint64(id)}, Weights: weights})
			c.must(err)
		}
	}
	for _, origin := range c.Origins {
		if ended := strings.Count(origin.Log(10000), "finds nothing to send"); ended > 0 {
			t.Errorf("with no fault, %s ended %d sessions as stuck", origin.Name, ended)
		}
	}
}
