package replica_test

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/importer"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/route"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Two partitions share a connection, and a cut has left both near the bound. One's session opens a little after the other's.
func TestASessionThatOpensLateIsNotStarvedByOneThatIsAsFarBehind(t *testing.T) {
	const bound = chainTarget * 3 / 2
	options := func(name, site string, role replica.Role) replica.Options {
		o := chainOptions(name, site, role)
		o.Partitions, o.Bound = 2, bound
		return o
	}
	routes := [2]string{"training", "training"}
	c := &chain{T: t}
	c.origin = exporter.New(exporter.Options{Options: options("origin", "training", replica.Origin), Regions: []string{"east"}})
	c.relay = importer.New(importer.Options{
		Options: options("relay", "east", replica.Relay),
		Relays:  func(partition.ID) []string { return []string{"relay"} },
		Route:   func(p partition.ID, _ route.View) route.Choice { return route.Choice{Site: routes[p]} },
	})
	first, second := partition.BaseModel.Copy(0), partition.BaseModel.Copy(1)
	for _, n := range []*replica.Node{c.origin.Node, c.relay.Node.Node} {
		c.add(n)
		n.Hold(c.now, second)
	}
	c.origin.Copy(first).SetLeading(true)
	c.origin.Copy(second).SetLeading(true)
	c.connect(c.origin.Node, c.relay.Node.Node, 4000)

	// The chain's step writes to the first partition, and this adds a row to the second.
	run := func(length time.Duration) {
		for end := c.now + length; c.now < end; {
			c.step()
			version := row.Version(c.now / chainStep)
			write := exporter.Write{Table: coldTable, Key: coldTable.Key(uint64(version)), Value: make([]byte, coldTable.Width())}
			c.origin.Copy(second).Commit(c.now, version, []exporter.Write{write})
			c.origin.Copy(second).Confirm(version, c.now)
		}
	}
	age := func() time.Duration { return c.relay.Copy(second).Status(c.now).Age }

	run(5 * time.Second)
	routes = [2]string{}
	run(bound * 9 / 10)
	routes[0] = "training"
	run(2 * time.Second)
	routes[1] = "training"
	before := age()
	if before < bound*9/10 || before > bound {
		t.Fatalf("the cut left the second partition %v behind, so the test shows nothing", before)
	}
	run(chainTarget * 8 / 100)
	if after := age(); after >= before {
		t.Errorf("the second partition's frontier has aged from %v to %v since it could be fed", before, after)
	}
}
