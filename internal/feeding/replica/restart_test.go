package replica_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/importer"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/route"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// startRelay starts the region's only relay from an image, and connects it to the origin.
func (c *chain) startRelay(incarnation uint64, image []byte) {
	options := chainOptions("relay", "east", replica.Relay)
	options.Self.Incarnation = incarnation
	c.relay = importer.New(importer.Options{
		Options: options,
		Relays:  func(partition.ID) []string { return []string{"relay"} },
		Route:   func(partition.ID, route.View) route.Choice { return route.Choice{Site: "training"} },
	})
	c.add(c.relay.Node.Node)
	if image != nil {
		if err := c.relay.Copy(partition.BaseModel.Copy(0)).Load(c.now, bytes.NewReader(image)); err != nil {
			c.Fatal(err)
		}
	}
	c.connect(c.origin.Node, c.relay.Node.Node, 6000)
}

// runWithLog also commits the origin's notes.
func (c *chain) runWithLog(length time.Duration) {
	for end := c.now + length; c.now < end; {
		c.step()
		if note := c.origin.Copy(partition.BaseModel.Copy(0)).TakeNote(); note != nil {
			c.origin.Copy(partition.BaseModel.Copy(0)).ApplyNote(c.now, note)
		}
	}
}

// newDirectChain returns an origin that alone feeds a relay, over a full link.
func newDirectChain(t *testing.T) *chain {
	c := &chain{T: t}
	options := chainOptions("origin", "training", replica.Origin)
	options.FeedMemory = 1 << 30
	c.origin = exporter.New(exporter.Options{Options: options, Regions: []string{"east"}})
	c.add(c.origin.Node)
	c.origin.Copy(partition.BaseModel.Copy(0)).SetLeading(true)
	c.origin.SetWeights(map[row.Table]float64{coldTable: 1e-6})
	c.startRelay(1, nil)
	c.runWithLog(2 * chainTarget)
	return c
}

// restartRelay starts the relay again from an image that lacks a second's rows, and returns how long it took to be ready.
func (c *chain) restartRelay() time.Duration {
	var image bytes.Buffer
	if _, err := c.relay.Copy(partition.BaseModel.Copy(0)).Save(&image); err != nil {
		c.Fatal(err)
	}
	c.runWithLog(time.Second) // these rows are lost
	for _, way := range c.ways {
		way.from.Close()
	}
	c.relay.Close()
	c.ways = nil
	c.startRelay(2, image.Bytes())
	started := c.now
	for c.relay.Ready(c.now) != nil && c.now < started+2*chainTarget {
		c.runWithLog(chainStep)
	}
	return c.now - started
}

// The relay may have served rows that nobody else in the region has, and cannot know which. So it waits for all that
// was published before its start. On a full link that would take a whole target, if it did not ask for those rows first.
func TestOnAFullLinkARestartedRelayHurriesItsFrontierPastItsStart(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		c := newDirectChain(t)
		if newLeader {
			c.origin.Copy(partition.BaseModel.Copy(0)).SetLeading(false)
			c.origin.Copy(partition.BaseModel.Copy(0)).SetLeading(true)
			c.runWithLog(2 * time.Second)
		}
		before := c.relay.Copy(partition.BaseModel.Copy(0)).Status(c.now).Age
		waited := c.restartRelay()
		age := c.relay.Copy(partition.BaseModel.Copy(0)).Status(c.now).Age
		t.Logf("new leader %t: the frontier was %v old, and the relay was ready after %v", newLeader, before, waited)
		if age > waited {
			t.Errorf("new leader %t: the relay was ready though its frontier, which is %v old, had not passed its start", newLeader, age)
		}
		if before < chainTarget/2 || waited > chainTarget/5 {
			t.Errorf("new leader %t: the link is not full, or the relay did not hurry", newLeader)
		}
	}
}
