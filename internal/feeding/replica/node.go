package replica

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/freeze"
	"github.com/larkfeed/freshet/internal/feeding/mux"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Options is fixed for the life of a node.
type Options struct {
	Self       Identity
	Partitions int
	// Groups is the number of the origin's Raft groups. Zero stands for one.
	Groups int
	// A change should arrive within Target, and must within Bound. A Bound of zero is none.
	// The catalog's bound prevails, once it is known.
	Target, Bound time.Duration
	// Models has those of the node's file, if it has one. The above are the base model's.
	Models map[partition.Model]catalog.ModelSettings

	// Policy and Delta say how feeds send across sites. FeedMemory is feed.Memory's Fixed.
	Policy     priority.Policy
	Delta      bool
	FeedMemory int64
	// TopK is for the policy of that name.
	TopK priority.TopKSchedule
	// SurviveCut is how long a cut of its link another site should be able to outlast, where that costs little freshness.
	SurviveCut time.Duration
	// WalkStep, if set, is for feed.Partition.SetStep. With a small one, a simulation's short backlogs take many steps too.
	WalkStep int

	// Wall reads the wall clock, as the time since 1970. It serves only to find out that a clock
	// has been frozen; see clocks.go. Without it the node shows its peers no clock.
	Wall func() time.Duration

	Log *slog.Logger
}

// Shape returns what decides where a row lives.
func (o Options) Shape() partition.Shape {
	return partition.Shape{Partitions: o.Partitions, Groups: max(o.Groups, 1)}
}

// Node is one process's copies and peers.
type Node struct {
	options    Options
	hooks      Hooks
	memory     feed.Memory
	room       Room
	lacksSpare atomic.Bool
	models     atomic.Pointer[heldModels]
	sessions   atomic.Uint64 // the last session number used
	branches   atomic.Uint64 // how many branches the logs of a relay have begun
	offer      atomic.Pointer[Offer]
	reach      atomic.Int32
	catalog    knownCatalog
	incidents  incidents
	checkups   checkups
	freezes    *freeze.Detector
	receivers  *freeze.Receivers
	sealing    sealing
	sent       sentRows
	traffic    Traffic
	ration     mux.Ration
	// begun counts the sessions in which the node has sent to its own site.
	begun [feed.Beginnings]atomic.Int64
	// canQuarantine says that the driver has called KeepLostRows.
	canQuarantine atomic.Bool
	// suspectsLossUntil is a little after some copy last had a sign that the origin has lost its rows.
	suspectsLossUntil atomic.Int64
	// releaseReads has, by a release's name, an *atomic.Int64: until when it counts as being read.
	releaseReads sync.Map

	mu sync.Mutex
	// peers is replaced, never changed, so it can be read after unlocking.
	peers        []*Peer
	report       []byte
	detourReport []byte
	weights      map[row.Table]float64
}

// New returns a node that holds no partition yet. Each role's package has a constructor that calls it.
func New(options Options, hooks Hooks) *Node {
	options.Log = cmp.Or(options.Log, slog.New(slog.DiscardHandler))
	n := &Node{options: options, hooks: hooks}
	n.models.Store(&heldModels{})
	n.addModel(partition.BaseModel, nil)
	n.memory.Fixed = options.FeedMemory
	n.offer.Store(&Offer{})
	n.checkups.init(options)
	n.freezes = freeze.New(freeze.Options{Target: options.Target, Wall: n.readWall, AgeProofs: n.AgeProofs})
	n.receivers = freeze.NewReceivers(options.Target)
	return n
}

// Options returns what the node was made with.
func (n *Node) Options() Options { return n.options }

// NewSessionNumber returns a number that this node has not used before.
func (n *Node) NewSessionNumber() uint64 { return n.sessions.Add(1) }

// Hold returns the node's copy of a partition, starting an empty one if it has none.
// The id must be of one of the cluster's partitions.
func (n *Node) Hold(now time.Duration, id partition.CopyID) *Copy {
	if held := n.Copy(id); held != nil {
		return held
	}
	c := newCopy(now, n, n.addModel(id.Model, n.Catalog()), id)
	n.slot(id).Store(c)
	return c
}

// Copy returns the node's copy of a partition, or nil.
func (n *Node) Copy(id partition.CopyID) *Copy {
	slot := n.slot(id)
	if slot == nil {
		return nil
	}
	return slot.Load()
}

// slot returns where the node keeps a copy, or nil if the cluster has no such model or partition.
func (n *Node) slot(id partition.CopyID) *atomic.Pointer[Copy] {
	m := n.model(id.Model)
	if m == nil || int(id.Partition) >= len(m.copies) {
		return nil
	}
	return &m.copies[id.Partition]
}

// CloseCopy frees a partition's copy, if the node has one. Calls on that copy do nothing afterwards.
func (n *Node) CloseCopy(id partition.CopyID) {
	if c := n.slot(id).Swap(nil); c != nil {
		c.close()
	}
}

// SetSpareMemory says how much more memory the process can take. Its feeds keep within that, and without any it compacts sooner.
func (n *Node) SetSpareMemory(bytes int64) {
	n.memory.SetSpare(bytes)
	n.lacksSpare.Store(bytes <= 0)
}

// ReturnableMemory returns what the node would give back by itself if its rows needed it: the feeds' bases, and the memory of deleted rows.
func (n *Node) ReturnableMemory() (bytes int64) {
	for c := range n.Copies {
		bytes += c.returnable.Load()
	}
	return bytes
}

// SetCores says how many the process may use. While its intake is behind, a quarter of them may go to catching receivers up.
func (n *Node) SetCores(cores int) { n.ration.SetPlaces(cores / 4) }

// Close frees every copy.
func (n *Node) Close() {
	for c := range n.Copies {
		n.CloseCopy(c.ID)
	}
}

// Copies yields the copies that the node holds, model after model, each in order of partition.
func (n *Node) Copies(yield func(*Copy) bool) {
	for _, m := range n.models.Load().all {
		for i := range m.copies {
			if c := m.copies[i].Load(); c != nil && !yield(c) {
				return
			}
		}
	}
}

// TickEvery returns how often to call Tick.
func (n *Node) TickEvery() time.Duration {
	const often = 20 * time.Millisecond
	return max(often, n.hooks.TickEvery)
}

// Tick does all that depends on time passing. It must not run beside itself.
func (n *Node) Tick(now time.Duration) {
	n.receivers.Tick(now, n.readWall())
	n.freezes.Tick(now)
	n.noteOldestProof(now)
	peers := n.Peers()
	sources := slices.DeleteFunc(slices.Clone(peers), func(p *Peer) bool { return p.Remote.Role == Host })
	next := &Offer{}
	for c := range n.Copies {
		c.tick(now, sources, next)
	}
	if n.hooks.AfterTick != nil {
		n.hooks.AfterTick(now)
	}
	n.checkUp(now, peers)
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

// SetDetourReport sets what a relay tells the relays of other regions that feed it, as often. With nil it tells them nothing.
func (n *Node) SetDetourReport(report []byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.detourReport = report
}

// reportFor returns the report that goes to a peer, or nil.
func (n *Node) reportFor(p *Peer) []byte {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case p.direction == Upstream:
		return n.report
	case !p.Local() && p.subscribed.Load():
		return n.detourReport
	}
	return nil
}

// Reach returns how many other sites the node is connected to.
func (n *Node) Reach() int { return int(n.reach.Load()) }

// Peers returns the node's connections, newest first. The list must not be changed.
func (n *Node) Peers() []*Peer {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.peers
}

// setPeers replaces the list of peers. The node's lock is held.
func (n *Node) setPeers(peers []*Peer) {
	sites := map[string]bool{}
	for _, p := range peers {
		if !p.Local() {
			sites[p.Remote.Site] = true
		}
	}
	n.peers = peers
	n.reach.Store(int32(len(sites)))
}
