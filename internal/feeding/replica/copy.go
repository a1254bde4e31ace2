package replica

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// Copy is a node's copy of one partition.
type Copy struct {
	node    *Node
	options *Options
	id      partition.ID
	log     *slog.Logger
	// started is no earlier than the end of the node's last incarnation, or the copy's last repair.
	started time.Duration
	// relays names the region's relays of this partition. It is empty on an origin.
	relays []string

	mu       sync.RWMutex
	closed   bool
	outbound []*outbound
	inbound  []*inbound
	// audits counts the audits of this copy that have finished.
	audits int
	// inquiries are the questions to relays that are still open.
	inquiries []*Inquiry

	contents
	leadership
	readiness
	hurrying
	sources
	lookups
	upkeep
}

func newCopy(now time.Duration, node *Node, id partition.ID) *Copy {
	options := &node.options
	c := &Copy{node: node, options: options, id: id, log: options.Log.With("partition", id), started: now}
	if options.Self.Role != Origin {
		c.relays = options.Relays(id)
	}
	c.retryAt = map[*Peer]time.Duration{}
	c.lookups = newLookups(options.Self.Incarnation + uint64(id))
	c.install(now, c.newContents(rowset.New()))
	return c
}

// contents is the part of a copy that loading an image replaces.
type contents struct {
	partition *feed.Partition
	// regions is the feeds to other sites. They outlive their sessions.
	regions []*regionFeed
}

func (c *Copy) newPartition(rows *rowset.Set, memory *feed.Memory) *feed.Partition {
	const marksPerTarget = 200
	timeline := frontier.NewTimeline(c.options.Target / marksPerTarget)
	planner := priority.NewPlanner(c.options.Target, c.options.Bound)
	planner.SetRounds(c.options.TopK)
	return feed.NewPartition(rows, timeline, planner, memory)
}

// newContents needs no lock.
func (c *Copy) newContents(rows *rowset.Set) contents {
	made := contents{partition: c.newPartition(rows, &c.node.memory)}
	for _, site := range c.options.Regions {
		made.addRegion(site, c.options).trackedFrom = rows.Frontier
	}
	return made
}

func (c *Copy) install(now time.Duration, made contents) {
	c.contents, c.upkeep, c.trackedSince = made, upkeep{}, now
	c.prepareTables()
}

// uninstall ends every session and frees the contents.
func (c *Copy) uninstall() {
	c.endOutbound()
	for _, in := range slices.Clone(c.inbound) {
		c.unsubscribe(in)
	}
	c.partition.Close()
	c.regions = nil
}

func (c *Copy) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.uninstall()
	c.closed, c.leading = true, false
}

// tick is given the peers that are not hosts, and adds this partition to the node's next offer.
func (c *Copy) tick(now time.Duration, peers []*Peer, next *offer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return
	}
	if c.options.Self.Role != Origin {
		c.checkCeiling(now)
	}
	c.repairIfDamaged(now)
	switch c.options.Self.Role {
	case Origin:
		c.tickOrigin(now, peers)
		next.feeds.addIf(c.leading, c.id)
	case Relay:
		c.observe(now)
		c.subscribeToSibling(now, peers)
		c.tickRefill(now)
		c.chooseImport(now, peers)
		c.expireRegions(now)
		c.reportLookups(now)
		c.recallLookups(now)
		c.offerOnward(now, next)
	case Host:
		c.observe(now)
		c.followImporter(now, peers)
	}
	c.tickHurry(now)
	c.sweepTombstones(now)
	c.settle(now)
}

// disconnect forgets all that involves a peer.
func (c *Copy) disconnect(peer *Peer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if out := c.outboundTo(peer); out != nil {
		c.closeOutbound(out, keepThroughCut)
	}
	if in := c.inboundFrom(peer); in != nil {
		c.closeInbound(in)
	}
	for _, inquiry := range c.inquiries {
		inquiry.release(peer)
	}
	delete(c.retryAt, peer)
}

// asOf returns the last time at which the copy is proved to have lacked nothing.
func (c *Copy) asOf() time.Duration { return c.partition.Timeline.AsOf(c.partition.Rows.Frontier) }

// bound is the staleness bound, or a stand-in where that is switched off.
func (c *Copy) bound() time.Duration { return max(c.node.Bound(), c.options.Target*3/2) }
