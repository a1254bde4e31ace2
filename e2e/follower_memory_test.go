package e2e

import (
	"sync"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/knownbug"
)

const followerMemorySettings = `cluster: e2e
partitions: 24
groups: 1
staleness: {target: 12s, bound: 10m}
tables:
  - {name: users, format: fp32, dimension: 1}`

// The leader is killed while rows are published that are never written again. Afterwards the same few
// hot rows are published over and over, on a link with room. No feed's memory should grow with that.
func TestNoOriginNodesFeedsGrowWithEveryPublishAfterAFailover(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	plan := smallest()
	plan.Binary, plan.Settings, plan.TLS, plan.Copies = plainBinary, followerMemorySettings, false, 0
	c := start(t, plan)
	publisher := c.publisher("trainer")
	publish := func(first uint64) error {
		ids := make([]uint64, 200) // some in every partition
		for i := range ids {
			ids[i] = first + uint64(i)
		}
		_, err := publisher.Publish(c.ctx, client.Batch{Table: "users", IDs: ids, Values: client.Encode(nil, client.FP32, make([]float32, len(ids)))})
		return err
	}

	cold := uint64(1 << 20)
	stop := c.inBackground(func() error { cold += 200; return publish(cold) })
	for range 4 {
		time.Sleep(2 * time.Second)
		leader := c.leaderOf(0)
		leader.Kill()
		time.Sleep(2 * time.Second)
		c.must(leader.Start())
		c.awaitWhole()
	}
	stop()

	const rounds, trainers = 150, 8
	used := func() (bytes []float64) {
		var training sync.WaitGroup
		for trainer := range uint64(trainers) {
			training.Go(func() {
				for range rounds {
					if err := publish(200 * trainer); err != nil {
						t.Error(err)
						return
					}
					time.Sleep(10 * time.Millisecond)
				}
			})
		}
		training.Wait()
		time.Sleep(5 * time.Second) // for all to cross, and be noted
		for _, node := range c.Origins {
			bytes = append(bytes, c.metric(node, "freshet_feed_memory_bytes"))
		}
		return bytes
	}
	first, second, third := used(), used(), used()
	t.Logf("feeds' memory on each origin node, after every %d publishes: %.0f, %.0f, %.0f", rounds*trainers, first, second, third)
	const slack = 32 << 10
	for i, node := range c.Origins {
		if second[i] > first[i]+slack && third[i] > second[i]+slack {
			t.Errorf("with nothing left to send, the feeds of %s take %.0f, then %.0f, then %.0f bytes", node.Name, first[i], second[i], third[i])
		}
	}
}
