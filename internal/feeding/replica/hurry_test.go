package replica_test

import (
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/importer"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/route"
	"github.com/larkfeed/freshet/internal/feeding/serving"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// chain is an origin node, a relay and hosts, on a link that hot rows could fill.
type chain struct {
	*testing.T
	now    time.Duration
	origin *exporter.Node
	relay  *importer.Node
	nodes  []*replica.Node
	// era is added to every version.
	era row.Version
	// extra is written at each step too.
	extra []exporter.Write
	// ways has both directions of each connection.
	ways []way
}

type way struct {
	from, to     *replica.Peer
	rate, credit float64
}

const chainTarget, chainStep = 100 * time.Second, 100 * time.Millisecond

const hotRows = 200

var hotTable, coldTable = row.NewTable("hot", row.FP32, 16), row.NewTable("cold", row.FP32, 16)

func chainOptions(name, site string, role replica.Role) replica.Options {
	return replica.Options{Self: replica.Identity{Name: name, Site: site, Role: role}, Partitions: 1, Target: chainTarget}
}

// newChain has an origin node and a relay, which are connected.
func newChain(t *testing.T, relays ...string) *chain {
	return newChainFrom(t, chainOptions("origin", "training", replica.Origin), relays...)
}

func newChainFrom(t *testing.T, origin replica.Options, relays ...string) *chain {
	c := &chain{T: t}
	c.origin = exporter.New(exporter.Options{Options: origin, Regions: []string{"east"}})
	c.relay = importer.New(importer.Options{
		Options: chainOptions("relay", "east", replica.Relay),
		Relays:  func(partition.ID) []string { return relays },
		Route:   func(partition.ID, route.View) route.Choice { return route.Choice{Site: "training"} },
	})
	c.add(c.origin.Node)
	c.add(c.relay.Node.Node)
	c.origin.Copy(partition.BaseModel.Copy(0)).SetLeading(true)
	c.origin.SetWeights(map[row.Table]float64{coldTable: 1e-6})
	c.connect(c.origin.Node, c.relay.Node.Node, 6000)
	return c
}

func (c *chain) addHost(relays ...string) *serving.Node {
	host := serving.NewHost(serving.HostOptions{
		Options: chainOptions("host", "east", replica.Host),
		Relays:  func(partition.ID) []string { return relays },
	})
	c.add(host.Node)
	c.connect(c.relay.Node.Node, host.Node, math.Inf(1))
	return host
}

func (c *chain) add(n *replica.Node) {
	n.Hold(c.now, partition.BaseModel.Copy(0))
	c.Cleanup(n.Close)
	c.nodes = append(c.nodes, n)
}

func (c *chain) connect(a, b *replica.Node, rate float64) {
	atA, atB := a.Connect(c.now, b.Options().Self, func() {}), b.Connect(c.now, a.Options().Self, func() {})
	c.ways = append(c.ways, way{from: atA, to: atB, rate: rate}, way{from: atB, to: atA, rate: rate})
}

// step writes every hot row, and one cold row that is never written again.
func (c *chain) step() {
	c.now += chainStep
	version, value := c.era+row.Version(c.now/chainStep), make([]byte, hotTable.Width())
	writes := []exporter.Write{{Table: coldTable, Key: coldTable.Key(uint64(version)), Value: value}}
	for id := range uint64(hotRows) {
		writes = append(writes, exporter.Write{Table: hotTable, Key: hotTable.Key(id), Value: value})
	}
	c.origin.Copy(partition.BaseModel.Copy(0)).Commit(c.now, version, append(writes, c.extra...))
	c.origin.Copy(partition.BaseModel.Copy(0)).Confirm(version, c.now)
	for _, n := range c.nodes {
		n.Tick(c.now)
	}
	for i := range c.ways {
		w := &c.ways[i]
		for w.credit = min(w.credit, 0) + w.rate*chainStep.Seconds(); w.credit > 0; {
			frame := w.from.Next(c.now, nil, w.rate)
			if len(frame) == 0 {
				break
			}
			if err := w.to.Receive(c.now, frame); err != nil {
				c.Fatal(err)
			}
			w.credit -= float64(len(frame))
		}
	}
}

func (c *chain) run(length time.Duration) {
	for end := c.now + length; c.now < end; {
		c.step()
	}
}

// fillLink runs until cold rows wait for their deadlines.
func (c *chain) fillLink() {
	c.run(2 * chainTarget)
	if age := c.relay.Copy(partition.BaseModel.Copy(0)).Status(c.now).Age; age < chainTarget/2 {
		c.Fatalf("cold rows wait only %v, so the link is not full", age)
	}
}

func TestARestartedHostHurriesItsFrontierPastItsStart(t *testing.T) {
	for story, relays := range map[string][]string{"it has all its relays": {"relay"}, "one is down": {"relay", "down"}} {
		c := newChain(t, relays...)
		c.fillLink()
		host, started := c.addHost(relays...), c.now
		for host.Ready(c.now) != nil && c.now < started+chainTarget/4 {
			c.step()
		}
		t.Logf("%s: the host waited %v", story, c.now-started)
		if err := host.Ready(c.now); err != nil {
			t.Errorf("%s: %v", story, err)
		}
		if asOf := host.Copy(partition.BaseModel.Copy(0)).AsOf(); asOf < started {
			t.Errorf("%s: its frontier is %v short of its start", story, started-asOf)
		}
	}
}

// hotStaleness returns how far the relay's hot rows are behind the origin's, on average.
func (c *chain) hotStaleness() time.Duration {
	rows := c.relay.Copy(partition.BaseModel.Copy(0)).Partition.Rows
	var sum time.Duration
	for id := range uint64(hotRows) {
		version := rows.Get(rows.Table(hotTable), hotTable.Key(id)).Version
		sum += c.now - time.Duration(version)*chainStep
	}
	return sum / hotRows
}

// Each host restarts as soon as the one before it is ready, so some host is always waiting.
func TestRollingHostsDoesNotDefeatThePriorities(t *testing.T) {
	c := newChain(t, "relay")
	var sum, samples time.Duration
	step := func() {
		// A thousand more rows that hardly matter change every 10 s. Each hurry sends them again.
		c.extra = nil
		for i := range uint64(10) {
			id := 1<<40 + uint64(c.now/chainStep)%100*10 + i
			c.extra = append(c.extra, exporter.Write{Table: coldTable, Key: coldTable.Key(id), Value: make([]byte, coldTable.Width())})
		}
		c.step()
		sum += c.hotStaleness()
		samples++
	}
	for range chainTarget / chainStep {
		step()
	}
	sum, samples = 0, 0
	for range chainTarget / chainStep {
		step()
	}
	calm := sum / samples

	sum, samples = 0, 0
	var hosts time.Duration
	for end := c.now + 5*chainTarget; c.now < end; hosts++ {
		host, started := c.addHost("relay"), c.now
		for host.Ready(c.now) != nil {
			if c.now > started+chainTarget {
				t.Fatalf("after a whole target: %v", host.Ready(c.now))
			}
			step()
		}
		for _, way := range c.ways[2:] {
			way.from.Close()
		}
		c.nodes, c.ways = c.nodes[:2], c.ways[:2]
	}
	rolling := sum / samples
	t.Logf("%d hosts waited %v on average; hot rows were %v stale before, and %v meanwhile", hosts, samples*chainStep/hosts, calm, rolling)
	if rolling > 2*calm {
		t.Error("the roll more than doubled the staleness of hot rows")
	}
}

func TestOnlyARelayThatServesHurriesThroughItsSibling(t *testing.T) {
	for _, serves := range []bool{false, true} {
		c := newChain(t, "relay", "restarted")
		for c.now < 2*chainTarget {
			c.step()
		}
		restarted := importer.New(importer.Options{
			Options: chainOptions("restarted", "east", replica.Relay), Serves: serves,
			Relays: func(partition.ID) []string { return []string{"relay", "restarted"} },
			Route:  func(partition.ID, route.View) route.Choice { return route.Choice{} },
		})
		c.add(restarted.Node.Node)
		c.connect(c.relay.Node.Node, restarted.Node.Node, math.Inf(1))
		for started := c.now; c.now < started+chainTarget/4; {
			c.step()
		}
		if err := restarted.Ready(c.now); (err == nil) != serves {
			t.Errorf("if it serves is %t, and it says: %v", serves, err)
		}
	}
}

// The frontier can pass an override only in one step, once every row that was waiting has crossed.
func TestAnOverrideOnAFullLinkCostsNoReadiness(t *testing.T) {
	c := newChain(t, "relay")
	host := c.addHost("relay")
	for c.now < 3*chainTarget {
		c.step()
	}
	age := func() time.Duration { return host.Copy(partition.BaseModel.Copy(0)).Status(c.now).Age }
	before, oldest := age(), age()
	c.era = row.Version(0).NextEra(time.Unix(0, 0))
	c.origin.Copy(partition.BaseModel.Copy(0)).CommitOverride(c.era)
	for c.now < 5*chainTarget {
		c.step()
		oldest = max(oldest, age())
	}
	t.Logf("the host's frontier was %v old, and then at most %v", before, oldest)
	if before < chainTarget/2 || oldest > chainTarget*14/10 {
		t.Errorf("the target is %v, and the bound half as much again", chainTarget)
	}
}
