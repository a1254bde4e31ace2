package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/knownbug"
)

// Each region has lost one relay, and is served and fed through the other. Then the origin loses power.
func losePowerWhileEachRegionLacksARelay(t *testing.T) (cluster, *trainer) {
	plan := smallest()
	plan.Regions, plan.Copies = []string{"europe", "asia"}, 0
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	c.train(trainer)
	c.Relays["europe"][0].Kill()
	c.Relays["asia"][0].Kill()
	for _, node := range c.Origins {
		node.Kill()
	}
	c.startAll(c.Origins...)
	return c, trainer
}

func TestAnOriginPublishesAfterALossOfPowerWhileEachRegionLacksARelay(t *testing.T) {
	if knownbug.StillFails(t, "nothing is published after the loss of power") {
		return
	}
	c, trainer := losePowerWhileEachRegionLacksARelay(t)
	ctx, cancel := context.WithTimeout(c.ctx, 25*time.Second)
	defer cancel()
	if _, err := trainer.publisher.Publish(ctx, client.Batch{Table: "users", IDs: []uint64{777777}, Values: make([]byte, 16)}); err != nil {
		t.Errorf("nothing is published after the loss of power: %v", err)
	}
}

func TestStatusSaysThatARestartedOriginWaitsForARegion(t *testing.T) {
	c, trainer := losePowerWhileEachRegionLacksARelay(t)
	c.awaitStatus("Start or replace the missing relays of any one region")
	c.must(c.Relays["asia"][0].Start())
	c.train(trainer)
}
