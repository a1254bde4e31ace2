// Package replica is the part that every node runs, whatever its role: its
// copies of partitions, and the feed sessions that join them to its peers.
//
// A driver gives a [Node] the time, calls Tick, and carries frames between
// each [Peer] and its connection. The package has no socket, file, goroutine
// or clock of its own, so the simulation drives the same code as a process does.
//
// A [Copy] is one lock around a feed.Partition and its sessions. Where to read:
//
//   - rows come in by origin.go, from Raft, or by inbound.go, from a peer;
//   - they go out by outbound.go, in the turns that turn.go and queue.go share out;
//   - a relay chooses whom to take them from in source.go and diversion.go, a host in standby.go;
//   - lookup.go reads them, if ready.go allows, and reads.go reports what was read;
//   - catalog.go passes down the tables and the bound that the origin recorded;
//   - refill.go takes lost rows back from a host, and check.go has the sender vouch for them;
//   - repair.go puts right what memory has damaged;
//   - lending.go and senders.go agree on who may spend a site's budgets.
//
// It is safe for concurrent use. Locks are taken in the order Copy, then Node
// or Peer; those two are never held while taking another. Only a
// [Reader] holds several copies' locks, which it takes in order of partition.
package replica

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/route"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Role is what a node does.
type Role uint8

// The roles, in the order in which a row passes through them.
const (
	Origin Role = iota + 1
	Relay
	Host
)

func (r Role) String() string {
	if r < Origin || r > Host {
		return "unknown"
	}
	return [...]string{Origin: "origin", Relay: "relay", Host: "host"}[r]
}

// Identity is who a node is.
type Identity struct {
	Cluster, Name, Site, Address string
	Role                         Role
	// Incarnation is drawn at random at each start.
	Incarnation uint64
}

// Options is fixed for the life of a node.
type Options struct {
	Self       Identity
	Partitions int
	// A change should arrive within Target, and must within Bound. A Bound of zero is none.
	// The catalog's bound prevails, once it is known.
	Target, Bound time.Duration

	// Policy and Delta say how feeds send across sites. FeedMemory is feed.Memory's Fixed.
	Policy     priority.Policy
	Delta      bool
	FeedMemory int64
	// TopK is for the policy of that name.
	TopK priority.Rounds

	// Regions, on an origin, lists the sites that it has a link to.
	Regions []string
	// Admit, on an origin, may refuse a subscription. It is called under the copy's lock.
	Admit func(now time.Duration, s Subscription) bool
	// Relays, on a relay or host, names its region's relays of a partition, the preferred one first.
	Relays func(partition.ID) []string
	// NoRefill, on a relay, has it take no rows from hosts, at the price of fetching lost rows from afar.
	NoRefill bool
	// Secret, on a relay, keys the sums by which a host's rows are checked. No host may be able to guess it.
	Secret [32]byte
	// Route, on a relay, picks the site to import a partition from; see route.Plan.Choose.
	Route func(partition.ID, route.View) route.Choice
	// Inherits names, for each relay of a region that has links to others, the sibling whose heir it is.
	Inherits map[string]string

	Log *slog.Logger
}

// Node is one process's copies and peers.
type Node struct {
	options   Options
	memory    feed.Memory
	copies    []atomic.Pointer[Copy] // by partition
	sessions  atomic.Uint64          // the last session number used
	lookups   atomic.Uint64          // counts them, to vary which rows are sampled
	offer     atomic.Pointer[offer]
	reach     atomic.Int32
	traffic   traffic
	catalog   knownCatalog
	incidents incidents

	mu sync.Mutex
	// peers is replaced, never changed, so it can be read after unlocking.
	peers   []*Peer
	report  []byte
	weights map[row.Table]float64
	breaks  map[string]breaks // by the nodes of other sites
	lending
	senders
}

// New returns a node that holds no partition yet.
func New(options Options) *Node {
	options.Log = cmp.Or(options.Log, slog.New(slog.DiscardHandler))
	n := &Node{options: options, copies: make([]atomic.Pointer[Copy], options.Partitions)}
	n.memory.Fixed = options.FeedMemory
	n.offer.Store(&offer{})
	n.traffic.slowUntil, n.breaks = map[string]time.Duration{}, map[string]breaks{}
	return n
}

// Hold returns the node's copy of a partition, starting an empty one if it has none.
func (n *Node) Hold(now time.Duration, id partition.ID) *Copy {
	if held := n.Copy(id); held != nil {
		return held
	}
	c := newCopy(now, n, id)
	n.copies[id].Store(c)
	return c
}

// Copy returns the node's copy of a partition, or nil.
func (n *Node) Copy(id partition.ID) *Copy {
	if int(id) >= len(n.copies) {
		return nil
	}
	return n.copies[id].Load()
}

// Release frees a partition's copy, if the node has one. Calls on that copy do nothing afterwards.
func (n *Node) Release(id partition.ID) {
	if c := n.copies[id].Swap(nil); c != nil {
		c.close()
	}
}

// Close releases every copy.
func (n *Node) Close() {
	for c := range n.held {
		n.Release(c.id)
	}
}

func (n *Node) held(yield func(*Copy) bool) {
	for i := range n.copies {
		if c := n.copies[i].Load(); c != nil && !yield(c) {
			return
		}
	}
}

// TickEvery returns how often to call Tick. All that a host does on a tick is
// paced by pings or slower, and waking is most of what an idle process costs.
func (n *Node) TickEvery() time.Duration {
	const often, ticksPerPing = 20 * time.Millisecond, 4
	if n.options.Self.Role == Host {
		return max(often, n.options.pingEvery()/ticksPerPing)
	}
	return often
}

// Tick does all that depends on time passing. It must not run beside itself.
func (n *Node) Tick(now time.Duration) {
	peers := n.connected()
	sources := slices.DeleteFunc(slices.Clone(peers), func(p *Peer) bool { return p.remote.Role == Host })
	next := &offer{}
	n.traffic.beginTick()
	for c := range n.held {
		c.tick(now, sources, next)
		if n.options.Self.Role == Host {
			c.reportSamples(now)
		}
	}
	if !next.equal(n.offer.Load()) {
		n.offer.Store(next)
	}
	for _, peer := range peers {
		peer.tick(now)
	}
}

// SetReport sets what the node tells its peers on the way to the origin, once a second.
func (n *Node) SetReport(report []byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.report = report
}

// Ready returns nil if every copy may answer, and otherwise the first *NotReady.
func (n *Node) Ready(now time.Duration) error {
	for c := range n.held {
		if err := c.Ready(now); err != nil {
			return err
		}
	}
	return nil
}

// Reach returns how many other sites the node is connected to.
func (n *Node) Reach() int { return int(n.reach.Load()) }

func (n *Node) connected() []*Peer {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.peers
}
