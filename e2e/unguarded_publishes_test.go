package e2e

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
)

func TestMaxMoveHoldsBetweenPublishesThatAreInFlightTogether(t *testing.T) {
	c := start(t, withUserLimits("max_move: 1"))
	publisher := c.publisher("trainer")
	for id := range uint64(500) {
		first, err := publisher.Submit(c.ctx, usersOfNorm(id, id+1, 1))
		c.must(err)
		_, refusal := publisher.Publish(c.ctx, usersOfNorm(id, id+1, 1000))
		if _, err := first.Wait(); err == nil && refusal == nil {
			t.Fatalf("user %d moved by 999, under a max_move of 1", id)
		}
	}
}

// randomItems returns new rows that no coding makes much smaller.
func randomItems(rows int) client.Batch {
	items, weights := bulk(0, rows), make([]float32, rows*128)
	for i := range weights {
		weights[i] = float32(rand.NormFloat64())
	}
	items.Values = client.Encode(nil, client.FP16, weights)
	return items
}

// The rows need about three bounds of the link.
func TestABulkPublishFailsNoLookup(t *testing.T) {
	const rows = 16_000
	plan := smallest()
	plan.Binary, plan.Budget, plan.Settings = plainBinary, 1e6, settings+"\nstaleness: {target: 7s, bound: 10s}"
	c := start(t, plan)
	publisher := c.publisher("trainer")
	seed := usersOfNorm(0, 8, 1)
	seed.Bulk = true // it meets an empty cluster, which must not exempt the next one
	_, err := publisher.Publish(c.ctx, seed)
	c.must(err)
	c.awaitRegionRows(8)
	reader, load := c.reader("europe"), randomItems(rows)
	load.Bulk = true
	go func() { _, _ = publisher.Publish(c.ctx, load) }() // the loop below waits for its rows
	for c.status().Regions[0].Rows < rows+8 {
		if _, err := reader.Lookup(c.ctx, "users", usersOfNorm(0, 8, 1).IDs); err != nil {
			t.Fatalf("a lookup of the live table failed: %v", err)
		}
		time.Sleep(200 * time.Millisecond)
	}
}
