package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// A publisher finds other nodes when the one that it was given fails, also to learn of a new table.
func TestAPublisherLearnsOfATableWithoutTheNodeThatItWasGiven(t *testing.T) {
	c := start(t, smallest())
	publisher, err := client.NewPublisher(c.ctx, local.Addresses(c.Origins[:1]), "trainer", c.As(trust.Trainer))
	c.must(err)
	defer publisher.Close()
	for i := range c.Origins {
		c.restartEdited(c.Origins[i:i+1], "tables:", "tables:\n  - {name: shops, format: fp16, dimension: 1}")
		c.awaitWhole()
	}
	batch, other := client.Batch{Table: "shops", IDs: []uint64{1}, Weights: []float32{1}}, c.publisher("other")
	c.await(func() error { _, err := other.Publish(c.ctx, batch); return err })
	c.Origins[0].Kill()
	ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
	defer cancel()
	_, err = publisher.Publish(ctx, client.Batch{Table: "users", Deletes: []uint64{1}})
	c.must(err)
	c.await(func() error { _, err := publisher.Publish(ctx, batch); return err })
}
