package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
)

// Each region has lost one relay, and is served and fed through the other. Then the origin loses power.
func losePowerWhileEachRegionLacksARelay(t *testing.T, meanwhile ...func(cluster)) (cluster, *trainer) {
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
	for _, do := range meanwhile {
		do(c)
	}
	c.startAll(c.Origins...)
	return c, trainer
}

func TestAnOriginPublishesAfterALossOfPowerWhileEachRegionLacksARelay(t *testing.T) {
	c, trainer := losePowerWhileEachRegionLacksARelay(t)
	ctx, cancel := context.WithTimeout(c.ctx, 25*time.Second)
	defer cancel()
	if _, err := trainer.publisher.Publish(ctx, client.Batch{Table: "users", IDs: []uint64{777777}, Values: make([]byte, 16)}); err != nil {
		t.Errorf("nothing is published after the loss of power: %v", err)
	}
}

// The relays that are left have lost their folders too, so none can speak for the time before the start.
func TestStatusSaysThatARestartedOriginWaitsForARegion(t *testing.T) {
	c, trainer := losePowerWhileEachRegionLacksARelay(t, func(c cluster) { c.restartOn(nil, c.Relays["europe"][1], c.Relays["asia"][1]) })
	c.awaitStatus("Start or replace the missing relays of any one region")
	c.must(c.Relays["asia"][0].Start())
	c.train(trainer)
}

// Neither region is whole, and only one relay of all is left to know.
func TestOneRelayKeepsARestoredOriginFromAcknowledging(t *testing.T) {
	plan := smallest()
	plan.Regions, plan.Copies = []string{"europe", "asia"}, 0
	c := start(t, plan)
	trainer := newTrainer(c.publisher("trainer"))
	backups := c.backUpOrigin()
	c.stopAll(c.Relays["asia"]...)
	c.publishUsers(trainer, 1, hundredUsers(0), nil)
	c.awaitEqualOn(trainer, c.Relays["europe"])
	c.stopAll(c.Relays["europe"]...)
	c.rollBackDisks(backups, c.Origins...)
	c.startAll(c.Relays["europe"][0], c.Relays["asia"][0], c.Relays["asia"][1])
	c.awaitStatus(`europe-relay-1: holds publishes that the origin has lost, in groups 0, 1, 2`)
	for range 3 {
		c.expectNoAcknowledgement(trainer.publisher)
	}
}
