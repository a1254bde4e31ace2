package replica

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// Copy is a node's copy of one partition.
//
// The methods that a driver calls take the copy's lock themselves: those that save and load it (image.go, redo.go,
// Saved and Unsaved), and Status, Damaged, Digest, Read and List. The other methods, the fields
// below the lock, and the copy's sessions are for its Policy, which must hold it.
type Copy struct {
	Node    *Node
	Options *Options
	ID      partition.CopyID
	Log     *slog.Logger
	Policy  Policy
	model   *heldModel

	// remoteTurn is held around the lock for the work of sessions with other sites. During a comparison each of those
	// wants the lock all the time, for milliseconds. So a commit or a lookup waits for one of them, and not for each in turn.
	remoteTurn sync.Mutex
	// backlogTurn does the same for sessions inside the site that want turn after turn, as in a first load.
	// However many hosts ask for all rows, an import or a host that keeps up waits for only one of them.
	backlogTurn sync.Mutex
	// saves counts the calls of Save that are under way.
	saves atomic.Int32

	sync.RWMutex
	Contents
	// Outbound is the sessions in which the copy sends, and Inbound those in which it receives.
	Outbound []*Outbound
	Inbound  []*Inbound

	closed bool
	// outgrown says that the copy's rows have grown while memory was short; see room.go.
	outgrown bool
	pruned   map[*Peer]lastPruning
	// retryAt is the earliest that the copy may subscribe to each peer again.
	retryAt map[*Peer]time.Duration
	// stalls counts the sessions from each peer that were given up since its last Progress.
	stalls map[*Peer]int
	// audits counts the audits of this copy that have finished.
	audits     int
	divergence divergence
	spareTerms spareTerms
	// returnable was its part of Node.ReturnableMemory at the last tick. It is read without the lock.
	returnable atomic.Int64
	doubting   doubting
	lostRows   lostRows
	leaving    leaving
	lastCopy   lastCopy
	upkeep     upkeep
	// KeepsTombstones stops their sweep, however old they are.
	KeepsTombstones bool
	// JudgesSalvages is set at the origin; see sparesTombstones.
	JudgesSalvages bool
	// partialLayer is what the last session with another site left for the next.
	partialLayer feed.PartialLayer
}

func newCopy(now time.Duration, node *Node, model *heldModel, id partition.CopyID) *Copy {
	c := &Copy{
		Node: node, Options: model.options, ID: id, model: model, Log: node.options.Log.With("partition", id.Partition),
		retryAt: map[*Peer]time.Duration{}, stalls: map[*Peer]int{}, pruned: map[*Peer]lastPruning{},
	}
	if id.Model != partition.BaseModel {
		c.Log = c.Log.With("model", id.Model)
	}
	c.Contents = c.NewContents(rowset.New())
	c.prepareTables()
	c.Policy = node.hooks.NewPolicy(now, c)
	return c
}

// Contents is the part of a copy that loading an image replaces.
type Contents struct {
	Partition *feed.Partition
	// Regions is the feeds to other sites.
	Regions []*RegionFeed
	// regionOptions is how those feeds send.
	regionOptions feed.Options
}

// NewContents returns contents that are not yet the copy's. It needs no lock.
func (c *Copy) NewContents(rows *rowset.Set) Contents {
	p := c.NewPartition(rows, &c.Node.memory)
	if c.Node.hooks.KeepsLog {
		p.KeepLog()
	}
	return Contents{
		Partition:     p,
		regionOptions: feed.Options{Policy: c.Options.Policy, Delta: c.Options.Delta, Noted: c.Node.hooks.NoteDeliveries, Shared: c.Node.hooks.SharesBlocks},
	}
}

// NewPartition returns a partition that is set up like the copy's own. It needs no lock.
func (c *Copy) NewPartition(rows *rowset.Set, memory *feed.Memory) *feed.Partition {
	const marksPerTarget = 200
	timeline := frontier.NewTimeline(c.Options.Target / marksPerTarget)
	planner := priority.NewPlanner(c.Options.Target, c.Options.Bound)
	planner.SetSchedule(c.Options.TopK)
	planner.SetCut(c.Options.SurviveCut)
	p := feed.NewPartition(rows, timeline, planner, memory)
	p.SetStep(c.Options.WalkStep)
	return p
}

// Replace ends every session, and gives the copy other contents. If it fails, it frees those.
func (c *Copy) Replace(contents Contents) error {
	if c.closed {
		contents.Partition.Close()
		return errors.New("the partition is no longer held")
	}
	c.freeContents()
	c.Contents = contents
	c.upkeep = upkeep{}
	c.prepareTables()
	return nil
}

func (c *Copy) freeContents() {
	c.EndOutbound()
	c.unsubscribeFromAll()
	c.Partition.Close()
	c.Regions = nil
}

func (c *Copy) close() {
	c.Lock()
	defer c.Unlock()
	c.freeContents()
	c.closed = true
}

// Closed reports whether the node has closed the copy. It then has no rows and no sessions.
func (c *Copy) Closed() bool { return c.closed }

// tick is given the peers that are not hosts, and adds this partition to the node's next offer.
func (c *Copy) tick(now time.Duration, peers []*Peer, next *Offer) {
	c.Lock()
	defer c.Unlock()
	if c.closed {
		return
	}
	c.repairTerms()
	c.Partition.Rows.ContinueSearch()
	c.RepairIfDamaged(now)
	c.endRemoved()
	c.endSilentSessions(now)
	c.tickDoubts(now)
	c.tickLastCopy(now)
	c.Policy.Tick(now, peers, next)
	c.tickHealth(now)
	c.endNeedless()
	c.sweepTombstones(now)
	c.compact(now)
	c.returnable.Store(c.Partition.Rows.DeletedBytes() + c.Partition.BaseBytes())
	c.settle(now)
	c.Partition.Step(now)
	if c.Partition.StepJointAudit(now) {
		c.notifyPending()
	}
}

// lockFor takes the lock for the work of a peer's session, and unlockFor releases it.
func (c *Copy) lockFor(peer *Peer) {
	if !peer.Local() {
		c.remoteTurn.Lock()
	}
	c.Lock()
}

func (c *Copy) unlockFor(peer *Peer) {
	c.Unlock()
	if !peer.Local() {
		c.remoteTurn.Unlock()
	}
}

// disconnect forgets all that involves a peer.
func (c *Copy) disconnect(peer *Peer) {
	c.Lock()
	defer c.Unlock()
	if out := c.OutboundTo(peer); out != nil {
		out.close(keepThroughCut)
	}
	if in := c.InboundFrom(peer); in != nil {
		in.close()
	}
	delete(c.retryAt, peer)
	delete(c.stalls, peer)
	delete(c.pruned, peer)
	c.Policy.HandleDisconnect(peer)
}

// AsOf returns the last time at which the copy is proved to have lacked nothing, or frontier.Never.
func (c *Copy) AsOf() time.Duration { return c.Partition.Timeline.AsOf(c.Partition.Rows.Frontier) }

// UnknownAge is the age of a frontier that nothing has vouched for. In milliseconds too it is negative.
const UnknownAge = -time.Millisecond

// Age returns the proved age of the copy's frontier, or UnknownAge.
func (c *Copy) Age(now time.Duration) time.Duration { return ageSince(now, c.AsOf()) }

func ageSince(now, since time.Duration) time.Duration {
	if since == frontier.Never {
		return UnknownAge
	}
	return max(0, now-since)
}

// Bound is the staleness bound, or a stand-in where that is switched off.
func (c *Copy) Bound() time.Duration { return max(c.BoundInForce(), c.Options.Target*3/2) }
