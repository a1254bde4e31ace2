package e2e

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/larkfeed/freshet/client"
)

// publishLargeLayer publishes one that is larger than any request but a publish may be.
func (c cluster) publishLargeLayer() []byte {
	layer := client.Encode(nil, client.FP32, slices.Repeat([]float32{0.5}, 2<<20))
	trainer := newTrainer(c.publisher("trainer"))
	c.must(trainer.publish(c.ctx, client.Batch{Table: "tower", IDs: []uint64{0}, Values: layer}))
	c.awaitEqual(trainer)
	return layer
}

func (c cluster) originHasLayer(layer []byte) error {
	if got := c.model()[rowName{"tower", 0}].value; !bytes.Equal(got, layer) {
		return fmt.Errorf("the origin has %d bytes of a layer of %d", len(got), len(layer))
	}
	return nil
}

func TestASalvageWithALargeLayerCanBeImported(t *testing.T) {
	c := start(t, smallest())
	backups := c.backUpOrigin()
	layer := c.publishLargeLayer()
	c.restartOn(backups, c.Origins...)
	c.awaitStatus(`holds publishes that the origin has lost`)
	c.overrideOnceRegionsAreSafe()
	c.awaitStatus(`europe-relay-1: keeps rows`)
	c.mustCommand("import", c.salvageQuarantined(c.Relays["europe"]...))
	c.must(c.originHasLayer(layer))
}

func TestAMemberThatComesBackBringsALargeLayer(t *testing.T) {
	c := start(t, smallest())
	survivor, lost, returning := c.Origins[0], c.Origins[1], c.Origins[2]
	c.awaitWhole()
	survivor.Kill()
	layer := c.publishLargeLayer()
	lost.Kill()
	returning.Kill()
	c.must(os.RemoveAll(lost.Data))
	c.startAll(survivor, lost)
	c.awaitStatus("freshet override")
	c.awaitNotReady(survivor, "freshet override")
	c.overrideOnceRegionsAreSafe()
	c.must(returning.Start())
	c.mustCommand("import", c.salvageReturned(returning))
	c.must(c.originHasLayer(layer))
}
