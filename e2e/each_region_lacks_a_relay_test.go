package e2e

import (
	"context"
	"fmt"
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
	c.awaitSuspended(2)
	for _, node := range c.Origins {
		node.Kill()
	}
	for _, do := range meanwhile {
		do(c)
	}
	c.startAll(c.Origins...)
	return c, trainer
}

// awaitSuspended waits until every group has recorded that it does not feed so many relays.
func (c cluster) awaitSuspended(relays float64) {
	c.t.Helper()
	for group := range c.status().Groups {
		c.await(func() error {
			if got := c.metric(c.Origins[0], fmt.Sprintf(`freshet_group_suspended_relays{group="%d"}`, group)); got != relays {
				return fmt.Errorf("group %d has suspended %v relays", group, got)
			}
			return nil
		})
	}
}

// The log has them as suspended, but it may be a backup from before they came back.
func TestAnOriginWaitsAfterALossOfPowerForRelaysThatWereLongDead(t *testing.T) {
	c, trainer := losePowerWhileEachRegionLacksARelay(t)
	c.awaitStatus("has not heard from asia-relay-1, europe-relay-1.*freshet resume")
	c.expectNoAcknowledgement(trainer.publisher)
	c.resume()
	ctx, cancel := context.WithTimeout(c.ctx, 25*time.Second)
	defer cancel()
	if _, err := trainer.publisher.Publish(ctx, client.Batch{Table: "users", IDs: []uint64{777777}, Values: make([]byte, 16)}); err != nil {
		t.Errorf("nothing is published after the resume: %v", err)
	}
}

// The relays that are left have lost their folders too, so none can speak for the time before the start.
func TestStatusSaysThatARestartedOriginWaitsForARegion(t *testing.T) {
	c, trainer := losePowerWhileEachRegionLacksARelay(t, func(c cluster) { c.restartOn(nil, c.Relays["europe"][1], c.Relays["asia"][1]) })
	c.awaitStatus("empty or damaged folders of asia-relay-2, europe-relay-2.*freshet resume")
	c.expectNoAcknowledgement(trainer.publisher)
	c.resume()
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
	c.restartOn(backups, c.Origins...)
	c.startAll(c.Relays["asia"]...)
	c.resume() // or the wait for Europe's other relay would stop publishes by itself
	c.startAll(c.Relays["europe"][0])
	c.awaitStatus(`europe-relay-1: holds publishes that the origin has lost, in groups 0, 1, 2`)
	for range 3 {
		c.expectNoAcknowledgement(trainer.publisher)
	}
}
