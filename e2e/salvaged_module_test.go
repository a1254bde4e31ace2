package e2e

import (
	"bytes"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/node/config"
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

// The salvage has a tower's weights and their tag, but not the partition of its layout. The origin has written its tags since.
func TestAPartialSalvageWithoutATowersLayoutTagsItsWeights(t *testing.T) {
	c := start(t, smallest())
	const layoutID = 1<<63 - 1
	cluster, err := config.Load(c.ConfigPath)
	c.must(err)
	table, err := cluster.Table("tower")
	c.must(err)
	partitionOf := func(id uint64) partition.ID { return partition.Of(table.ID().Key(id), cluster.Partitions) }
	tagsID := uint64(layoutID - 1)
	for partitionOf(tagsID) != partitionOf(0) {
		tagsID--
	}
	if partitionOf(layoutID) == partitionOf(0) {
		t.Fatal("the layout is in the weights' partition")
	}
	layout, bits := [16]byte{7: 4}, make([]float32, 128) // four weights, and a digest of zero
	bits[61] = 1
	weightsOf := func(value float32) []byte { return client.Encode(nil, client.FP32, []float32{value, 0, 0, 0}) }
	tagOf := func(value float32) []byte {
		sum, tag := xxh3.Hash(append(layout[:], weightsOf(value)...)), make([]float32, 8)
		for i := range tag {
			tag[i] = float32(byte(sum >> (56 - 8*i)))
		}
		return client.Encode(nil, client.FP32, tag)
	}
	trainer := newTrainer(c.publisher("trainer"))
	write := func(id uint64, value []byte) {
		c.must(trainer.publish(c.ctx, client.Batch{Table: "tower", IDs: []uint64{id}, Values: value}))
	}
	write(layoutID, client.Encode(nil, client.FP32, bits))
	backups := c.backUpOrigin()
	write(tagsID, tagOf(1))
	write(0, weightsOf(1))
	c.awaitEqual(trainer)
	host, rescued := c.Hosts[0], t.TempDir()
	c.stopAll(host)
	c.removeAll(filepath.Join(host.Data, fmt.Sprintf("*-%04d*", partitionOf(layoutID))))
	if output, err := c.salvageLossCommand(rescued, []string{host.Data}, "--partial").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	c.restartOn(backups, c.Origins...)
	c.awaitStatus(`holds publishes that the origin has lost`)
	c.overrideOnceRegionsAreSafe()
	trainer.publisher = c.publisher("restarted")
	write(tagsID, tagOf(2)) // and it is stopped before it has published those weights

	c.chooseForDoubtful("import", rescued, "merge")
	rows, err := c.origin().Read(c.ctx, "tower", []uint64{0})
	c.must(err)
	tags, err := c.origin().Read(c.ctx, "tower", []uint64{tagsID})
	c.must(err)
	if !bytes.Equal(rows[0].Value, weightsOf(1)) || !bytes.Contains(tags[0].Value, tagOf(1)) {
		t.Errorf("the weights are %v, and their seal is not among %v", rows[0].Value, client.Decode(nil, client.FP32, tags[0].Value))
	}
}
