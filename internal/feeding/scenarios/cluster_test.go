package scenarios

import (
	"bytes"
	"cmp"
	"io"
	"log/slog"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/importer"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/route"
	"github.com/larkfeed/freshet/internal/feeding/serving"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

const (
	target = time.Minute
	bound  = 90 * time.Second
	step   = 100 * time.Millisecond

	home, region = "training", "east"
)

var (
	// A row of items has room for a word.
	items  = row.NewTable("items", row.FP32, 4)
	relays = []string{"relay-a", "relay-b"}
)

// cluster is the nodes of one scenario, and all that lies between them.
type cluster struct {
	t   *testing.T
	now time.Duration
	// nodes is those that are running, in order of name.
	nodes       []*node
	connections []connection
	leader      string
	// log stands for Raft's: entry i is version i+1.
	log []entry
	// ids is every row that has been published, in order.
	ids []uint64
	// disks is the saved images, by label.
	disks map[string][]byte
	// served is the newest version of each row that each node could have served, in any of its lives.
	served map[string]map[uint64]row.Version
	starts uint64
	// stalled is the pairs of names between which nothing is carried, from the first to the second.
	stalled map[[2]string]bool
	transcript
}

type entry struct {
	at     time.Duration
	writes []exporter.Write
	drop   bool
}

type node struct {
	replica.Identity
	replica *replica.Node
	// An origin node has the first of these, and a relay or host the second.
	exporter *exporter.Node
	serving  *serving.Node
	// isolated says that an origin node hears nothing of the log.
	isolated bool
	// planted says that a scenario has put a false row in the copy.
	planted bool
	// seen is the node as the transcript last showed it.
	seen view
}

func (n *node) copy() *replica.Copy { return n.replica.Copy(partition.BaseModel.Copy(0)) }

// connection joins two nodes. peers[i] is the end at nodes[i].
type connection struct {
	nodes [2]*node
	peers [2]*replica.Peer
}

func (c *cluster) node(name string) *node {
	for _, n := range c.nodes {
		if n.Name == name {
			return n
		}
	}
	c.t.Fatalf("%s is not running", name)
	return nil
}

func (c *cluster) start(name string, image []byte) {
	c.starts++
	n := &node{Identity: replica.Identity{Name: name, Site: region, Incarnation: c.starts}}
	options := func(role replica.Role) replica.Options {
		n.Role = role
		return replica.Options{
			Self: n.Identity, Partitions: 1, Target: target, Bound: bound, Delta: true, FeedMemory: 1 << 20,
			Log: slog.New(warnings{&c.transcript, name}),
		}
	}
	relaysOf := func(partition.ID) []string { return relays }
	switch role, _, _ := strings.Cut(name, "-"); role {
	case "origin":
		n.Site = home
		n.exporter = exporter.New(exporter.Options{Options: options(replica.Origin), Regions: []string{region}})
		n.replica = n.exporter.Node
	case "relay":
		plan := route.NewPlan(route.Topology{
			Partitions: 1, Groups: 1, Target: target, Origin: home, Nodes: 3,
			Regions: []route.Region{{Name: region, Relays: len(relays), Inbound: map[string]float64{home: 1e9}}},
		})
		choose := func(p partition.ID, view route.View) route.Choice { return plan.Choose(region, p, view) }
		n.serving = importer.New(importer.Options{Options: options(replica.Relay), Relays: relaysOf, Route: choose}).Node
		n.replica = n.serving.Node
	case "host":
		n.serving = serving.NewHost(serving.HostOptions{Options: options(replica.Host), Relays: relaysOf})
		n.replica = n.serving.Node
	default:
		c.t.Fatalf("the name %s must begin with origin-, relay- or host-", name)
	}
	n.replica.Hold(c.now, partition.BaseModel.Copy(0))
	if image != nil {
		c.check(n.imager().Load(c.now, bytes.NewReader(image)))
	}
	if n.exporter != nil {
		n.replica.Learn(&catalog.Catalog{Tables: map[string]row.Table{"items": items}, Settings: catalog.Settings{
			Bound: bound,
		}})
		c.leader = cmp.Or(c.leader, name)
		n.exporter.Copy(partition.BaseModel.Copy(0)).SetLeading(name == c.leader)
		c.applyLog(n)
	}
	n.seen = c.view(n)
	c.nodes = append(c.nodes, n)
	slices.SortFunc(c.nodes, func(a, b *node) int { return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Name, b.Name)) })
}

type imager interface {
	Load(now time.Duration, from io.Reader) error
	Save(to io.Writer) (row.Version, error)
	Saved(frontier row.Version)
}

func (n *node) imager() imager {
	if n.exporter != nil {
		return n.exporter.Copy(partition.BaseModel.Copy(0))
	}
	return n.serving.Copy(partition.BaseModel.Copy(0))
}

func (c *cluster) stop(n *node) {
	c.cut([]string{n.Name})
	n.replica.Close()
	c.nodes = slices.DeleteFunc(c.nodes, func(other *node) bool { return other == n })
}

// joins reports whether a connection has all of some nodes at its ends.
func (link connection) joins(names []string) bool {
	return !slices.ContainsFunc(names, func(name string) bool { return link.nodes[0].Name != name && link.nodes[1].Name != name })
}

// connect opens the connections that have all the named nodes at their ends. Every connection has a relay at one.
func (c *cluster) connect(names []string) {
	for i, a := range c.nodes {
		for _, b := range c.nodes[i+1:] {
			link := connection{nodes: [2]*node{a, b}}
			open := slices.ContainsFunc(c.connections, func(other connection) bool { return other.nodes == link.nodes })
			if open || !link.joins(names) || a.Role != replica.Relay && b.Role != replica.Relay {
				continue
			}
			link.peers[0] = a.replica.Connect(c.now, b.Identity, func() {})
			link.peers[1] = b.replica.Connect(c.now, a.Identity, func() {})
			c.connections = append(c.connections, link)
		}
	}
}

func (c *cluster) cut(names []string) {
	var kept []connection
	for _, link := range c.connections {
		if link.joins(names) {
			link.peers[0].Close()
			link.peers[1].Close()
		} else {
			kept = append(kept, link)
		}
	}
	c.connections = kept
}

func (c *cluster) append(e entry) {
	e.at = c.now
	c.log = append(c.log, e)
	for _, n := range c.nodes {
		if n.exporter != nil {
			c.applyLog(n)
			n.seen = c.view(n)
		}
	}
}

// applyLog brings an origin node up to date, and confirms that it is, as its Raft group would.
func (c *cluster) applyLog(n *node) {
	if n.isolated {
		return
	}
	held := n.exporter.Copy(partition.BaseModel.Copy(0))
	for applied := int(held.Status(c.now).Frontier); applied < len(c.log); applied++ {
		e, version := c.log[applied], row.Version(applied+1)
		if e.drop {
			held.CommitDrop(c.now, version, items)
		} else {
			held.Commit(c.now, version, e.writes)
		}
	}
	held.Confirm(row.Version(len(c.log)), c.now)
}

// tick lets one step of time pass.
func (c *cluster) tick() {
	c.now += step
	for _, n := range c.nodes {
		if n.exporter != nil {
			c.applyLog(n)
			c.shareNote(n)
		}
		n.replica.Tick(c.now)
		c.observe(n, "")
	}
}

func (c *cluster) shareNote(from *node) {
	note := from.exporter.Copy(partition.BaseModel.Copy(0)).TakeNote()
	for _, n := range c.nodes {
		if note != nil && n.exporter != nil && !from.isolated && !n.isolated {
			n.exporter.Copy(partition.BaseModel.Copy(0)).ApplyNote(c.now, note)
		}
	}
}

// deliver carries frames until there are no more. If from is not empty, it carries only those from one node to another.
func (c *cluster) deliver(from, to string) {
	for carried := true; carried; {
		carried = false
		for _, link := range c.connections {
			for i := range 2 {
				if from != "" && (link.nodes[i].Name != from || link.nodes[1-i].Name != to) {
					continue
				}
				if c.stalled[[2]string{link.nodes[i].Name, link.nodes[1-i].Name}] {
					continue
				}
				if frame := link.peers[i].Next(c.now, nil, math.Inf(1)); len(frame) > 0 {
					c.carry(link, i, frame)
					carried = true
				}
			}
		}
	}
}

// carry hands over a frame's header and then each of its messages apart, so as to show what each one does.
func (c *cluster) carry(link connection, from int, encoded []byte) {
	sender, receiver := link.nodes[from], link.nodes[1-from]
	receive := func(frame *wire.Frame, line string) {
		encoded, err := proto.Marshal(frame)
		c.check(err)
		c.announce(sender, receiver, line)
		c.check(link.peers[1-from].Receive(c.now, encoded))
		c.observe(receiver, sender.Name)
	}
	var frame wire.Frame
	c.check(proto.Unmarshal(encoded, &frame))
	messages := frame.Messages
	frame.Messages = nil
	receive(&frame, "")
	for _, message := range messages {
		receive(&wire.Frame{Echo: frame.Echo, Incarnation: frame.Incarnation, Messages: []*wire.Message{message}}, describe(message))
	}
}

func (c *cluster) check(err error) {
	if err != nil {
		c.t.Helper()
		c.t.Fatal(err)
	}
}

// checkPromises looks at what a node would serve now, if it is ready.
func (c *cluster) checkPromises(n *node, held view) {
	if held.state != serving.Ready || n.planted {
		return
	}
	if c.served[n.Name] == nil {
		c.served[n.Name] = map[uint64]row.Version{}
	}
	overdue := 0
	for overdue < len(c.log) && c.log[overdue].at < c.now-bound {
		overdue++
	}
	for id, r := range held.rows {
		// A row that is absent has the version up to which it is known to be, so compare when each state was written.
		value, written := c.published(id, r.Version)
		_, due := c.published(id, row.Version(overdue))
		switch {
		case !bytes.Equal(value, r.Value):
			c.t.Fatalf("%s would serve %s, which was never published", n.Name, formatRow(id, r))
		case written < c.served[n.Name][id]:
			c.t.Fatalf("%s would serve %s, after version %d", n.Name, formatRow(id, r), c.served[n.Name][id])
		case written < due:
			c.t.Fatalf("%s would serve %s, though version %d is older than the bound", n.Name, formatRow(id, r), due)
		}
		c.served[n.Name][id] = written
	}
}

// published returns a row's value as of a version, and the version that wrote it.
func (c *cluster) published(id uint64, asOf row.Version) (value []byte, written row.Version) {
	for i, e := range c.log[:min(int(asOf), len(c.log))] {
		if e.drop {
			value, written = nil, row.Version(i+1)
		}
		for _, write := range e.writes {
			if write.Key == items.Key(id) {
				value, written = write.Value, row.Version(i+1)
			}
		}
	}
	return value, written
}
