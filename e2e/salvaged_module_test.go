package e2e

import (
	"strings"
	"testing"

	"github.com/larkfeed/freshet/client"
)

// An import reads the origin to check a module's layout, and one that is behind its regions answers no read.
func TestASalvagedModuleIsImportedBeforeTheOverride(t *testing.T) {
	c := start(t, smallest())
	trainer, ids := newTrainer(c.publisher("trainer")), hundredUsers(0)
	c.publishUsers(trainer, 1, ids, nil)
	backups := c.backUpOrigin()
	c.publishUsers(trainer, 2, ids, nil)
	for _, id := range []uint64{1<<63 - 1, 0} { // the layout, and the weights
		c.must(trainer.publish(c.ctx, client.Batch{Table: "tower", IDs: []uint64{id}, Values: client.Encode(nil, client.FP32, make([]float32, 128))}))
	}
	c.awaitEqual(trainer)
	c.restartOn(backups, c.Origins...)
	c.awaitStatus(`europe-relay-1: holds publishes that the origin has lost, in groups 0, 1, 2`)
	rescued := t.TempDir()
	c.stopAll(c.Hosts[0])
	if output, err := c.salvage(rescued, c.Hosts[0].Data); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	c.mustCommand("import", rescued)
	c.overrideOnceRegionsAreSafe()
	if output := c.mustCommand("import", rescued); strings.Contains(output, "were not checked") {
		t.Errorf("after the override: %s", output)
	}
}
