package e2e

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/larkfeed/freshet/client"
)

// Both relays lose their folders, while a host has every row. They should take the rows from it, and spare the link.
func TestRelaysAreRefilledByAHostAfterATableWasDropped(t *testing.T) { refillFromAHost(t, true) }

// The control.
func TestRelaysAreRefilledByAHostIfNoTableWasDropped(t *testing.T) { refillFromAHost(t, false) }

func refillFromAHost(t *testing.T, drop bool) {
	const rows, dimension = 20_000, 128
	plan := smallest()
	plan.Binary, plan.Cuttable, plan.TLS = plainBinary, true, false
	c := start(t, plan)
	if drop {
		c.retire("words", true)
		c.must(c.origin().Drop(c.ctx, "words"))
	}
	batch := client.Batch{Table: "items"}
	for id := range uint64(rows) {
		batch.IDs = append(batch.IDs, id)
		for range dimension {
			batch.Weights = append(batch.Weights, rand.Float32())
		}
	}
	_, err := c.publisher("trainer").Publish(c.ctx, batch)
	c.must(err)
	awaitRows := func() {
		for _, node := range c.Serving("europe") {
			c.awaitReadyz(node)
			c.await(func() error {
				if held := c.metric(node, "freshet_rows"); held != rows {
					return fmt.Errorf("%s has %.0f rows", node.Name, held)
				}
				return nil
			})
		}
	}
	awaitRows()
	load := c.Carried("europe")

	c.must(c.SetBudget(c.ctx, "europe", 1e6)) // so that the host connects before the link has brought much
	c.startEmpty(c.Relays["europe"]...)
	awaitRows()
	again := c.Carried("europe") - load
	t.Logf("the first load took %d bytes of the link, and the refill %d", load, again)
	if again > load/2 {
		t.Error("the rows crossed the link again")
	}
	for _, relay := range c.Relays["europe"] {
		if strings.Contains(relay.Log(1000), "check the memory") {
			t.Errorf("%s blames memory that is sound", relay.Name)
		}
	}
}
