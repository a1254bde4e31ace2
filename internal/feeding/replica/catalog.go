package replica

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/model/row"
)

// The catalog travels with the rows. A node learns of a table before it applies any of that table's rows,
// and each frame brings the receiver up to date with all that its sender had learned when the frame's
// rows were read. So a host that is fresh up to some version knows every table published up to it.

// knownCatalog is all that a node has learned of the origin's catalog.
type knownCatalog struct {
	// learning is held through a change, and is taken before any other lock.
	learning sync.Mutex
	current  atomic.Pointer[catalog.Catalog]
	// summed has a hash of current, from when it was learned.
	summed atomic.Pointer[catalog.Summed]
	// signed is the current one, as it is sent. lost and notary are explained in signed.go.
	signed atomic.Pointer[signedCatalog]
	lost   atomic.Pointer[[]*signedCatalog]
	notary Notary
	// holders is worked out from it, by partition. It is nil if the catalog has no relays for the node's site.
	holders atomic.Pointer[[]placement.Holders]
}

// Catalog returns what the node knows the origin to have recorded, or nil if it knows nothing yet.
func (n *Node) Catalog() *catalog.Catalog { return n.catalog.current.Load() }

// SummedCatalog is Catalog with its hash from when it was learned.
func (n *Node) SummedCatalog() *catalog.Summed {
	if summed := n.catalog.summed.Load(); summed != nil {
		return summed
	}
	return (*catalog.Catalog)(nil).Summed()
}

// CatalogDamaged reports whether the node's catalog has changed in memory since it was learned, as by a flipped bit.
func (n *Node) CatalogDamaged() bool { return n.catalog.summed.Load().Damaged() }

// Holders returns the relays of a partition in the node's region, if its catalog has them.
func (n *Node) Holders(p partition.ID) (holders placement.Holders, known bool) {
	if all := n.catalog.holders.Load(); all != nil {
		return (*all)[p], true
	}
	return holders, false
}

// Learn adds to what an origin node knows. The news must have been committed to the origin's log.
func (n *Node) Learn(news *catalog.Catalog) {
	n.catalog.learning.Lock()
	defer n.catalog.learning.Unlock()
	switch known := n.Catalog(); {
	case known.Forks(news):
		n.keepLost(n.sign(news))
	case !known.Includes(news):
		n.learnLocked(n.sign(known.Merge(news)))
	}
}

// learn puts a catalog in force if it descends from the node's own.
func (n *Node) learn(news *signedCatalog) {
	n.catalog.learning.Lock()
	defer n.catalog.learning.Unlock()
	n.learnLocked(news)
}

func (n *Node) learnLocked(news *signedCatalog) {
	known := n.Catalog()
	merged := known.Merge(news.Catalog)
	if merged == known {
		if own := n.catalog.signed.Load(); own != nil && news.issued > own.issued && news.Includes(known) {
			n.catalog.signed.Store(news) // the same catalog, signed with a newer certificate
			n.wakePeers()
		}
		n.keepLost(news)
		return
	}
	var holders *[]placement.Holders
	if membership, recorded := merged.Membership(n.options.Self.Site); recorded {
		holders = new(membership.Holders(n.options.Shape()))
	}
	n.catalog.holders.Store(holders)
	n.catalog.signed.Store(news)
	n.takeBounds(merged)
	n.catalog.summed.Store(merged.Summed())
	n.catalog.current.Store(merged)
	n.forgetLost(merged)
	if n.hooks.CatalogChanged != nil {
		n.hooks.CatalogChanged(merged)
	}
	n.endFeedsToLeavingRelays(merged)
	n.options.Log.Info("learned the catalog", "tables", len(merged.Tables), "bound", merged.Bound, "revision", merged.Revision)
	n.prepareTables()
	n.wakePeers()
}

func (n *Node) wakePeers() {
	for _, peer := range n.Peers() {
		peer.Wake()
	}
}

// SetWeights says how much each table's staleness counts. The map must not change afterwards.
func (n *Node) SetWeights(weights map[row.Table]float64) {
	n.mu.Lock()
	n.weights = weights
	n.mu.Unlock()
	n.prepareTables()
}

func (n *Node) prepareTables() {
	for c := range n.Copies {
		c.Lock()
		if !c.Closed() {
			c.prepareTables()
		}
		c.Unlock()
	}
}

// prepareTables gives the copy every recorded table of its model, with its weight. It needs even those of which
// it has no rows: a sender compares only its own tables, and a receiver may have rows that were deleted since.
func (c *Copy) prepareTables() {
	c.Node.mu.Lock()
	weights := c.Node.weights
	c.Node.mu.Unlock()
	recorded := c.Node.Catalog()
	for _, name := range recorded.Names() {
		if recorded.ModelOfTable(name) == c.ID.Model {
			c.Partition.Rows.Table(recorded.Tables[name])
		}
	}
	if recorded == nil && len(c.Options.Models) == 0 { // the node's own file is then the best guess, and an empty table changes no answer
		for _, table := range slices.Sorted(maps.Keys(weights)) {
			c.Partition.Rows.Table(table)
		}
	}
	for _, table := range c.Partition.Rows.Tables() {
		if weight, given := weights[table.ID()]; given {
			c.Partition.SetWeight(table, weight)
		}
	}
}

// markUnrecordedTables lets the next image shed the empty tables that an older folder may hold.
func (c *Copy) markUnrecordedTables() {
	known := c.Node.Catalog()
	if known == nil {
		return
	}
	recorded := map[row.Table]bool{}
	for _, id := range known.Tables {
		recorded[id] = true
	}
	for _, table := range c.Partition.Rows.Tables() {
		table.Unrecorded = !recorded[table.ID()]
	}
}

// writeCatalog adds the catalog to a frame, if the peer has not been sent it yet and is downstream. A relay of
// the same region gets it even unfed, so that it can learn of its removal. Call it after the frame's rows have been read.
func (p *Peer) writeCatalog(frame *wire.Frame) {
	own := p.node.catalog.signed.Load()
	sibling := p.Local() && p.Remote.Role == Relay
	downstream := p.direction == Downstream || p.direction == Alongside && (p.fed.Load() || sibling)
	if !downstream || own == p.catalogSent {
		frame.ReturnedCatalog = p.catalogToReturn() // a frame has room for only one
		return
	}
	p.catalogSent = own
	frame.Catalog, frame.CatalogSignature = own.message.Catalog, own.message.Signature
	p.deflateCatalog(frame)
}

// readCatalog hears only a peer that is upstream, a relay of the same region, or one to which this node has subscribed.
func (p *Peer) readCatalog(frame *wire.Frame) error {
	if err := p.inflateCatalog(frame); err != nil {
		return err
	}
	p.receiveReturned(frame.ReturnedCatalog)
	sibling := p.Local() && p.Remote.Role == Relay
	upstream := p.direction == Upstream || p.direction == Alongside && (p.subscribed.Load() || sibling)
	if !upstream || len(frame.Catalog) == 0 {
		return nil
	}
	news, err := p.node.verify(&wire.SignedCatalog{Catalog: frame.Catalog, Signature: frame.CatalogSignature})
	if err != nil {
		// A relay that was cut off while the authority was replaced has an old signature. That does no harm unless it has news.
		claimed, malformed := catalog.Decode(frame.Catalog)
		if known := p.node.Catalog(); malformed == nil && known != nil && known.Includes(claimed) && claimed.Revision <= known.Revision {
			return nil
		}
		return fmt.Errorf("bad catalog from %s: %w", p.Remote.Name, err)
	}
	p.node.learn(news)
	p.catalog.Store(news.Catalog)
	p.signed.Store(news.message)
	return nil
}

// sharesCatalog reports whether the node knows all that the peer's catalog says. If not, it must take no
// rows from the peer: it would grow fresh under a bound or a shape that those rows were not published under.
func (p *Peer) sharesCatalog() bool {
	known := p.node.Catalog()
	if known == nil {
		return p.node.catalog.notary == nil // or a relay could set a host's bound by sending no catalog at all
	}
	return !known.Forks(p.catalog.Load())
}

// Removed reports whether the peer is a relay whose removal has settled. Its certificate
// is still good, so each node must see to it that it is neither fed nor believed.
func (p *Peer) Removed() bool {
	return p.Remote.Role == Relay && p.node.Catalog().IsRemoved(p.Remote.Site, p.Remote.Name)
}

// AtRecordedAddress reports whether a node is a relay, and says that it is where the catalog has it.
func (n *Node) AtRecordedAddress(remote Identity) bool {
	membership, _ := n.Catalog().Membership(remote.Site)
	return remote.Role == Relay && membership.Everyone().HasAt(remote.Name, remote.Address)
}

// Misplaced reports whether the catalog has a relay's name at another address. Another process may be running there, so this one does not import.
func (n *Node) Misplaced(relay Identity) bool {
	membership, _ := n.Catalog().Membership(relay.Site)
	for _, list := range []placement.List{membership.Relays, membership.Other} {
		if list.Has(relay.Name) {
			return !list.HasAt(relay.Name, relay.Address)
		}
	}
	return false
}

// ConfirmedRevision returns the revision of the catalog that a relay tells the origin it knows of.
// A misplaced one confirms none, or it could confirm its own move in place of its old process.
func (n *Node) ConfirmedRevision() uint64 {
	if known := n.Catalog(); known != nil && !n.Misplaced(n.options.Self) {
		return known.Revision
	}
	return 0
}

// endRemoved ends the copy's sessions with relays that have been removed.
func (c *Copy) endRemoved() {
	for _, out := range slices.Clone(c.Outbound) {
		if out.Peer.Removed() {
			out.end()
		}
	}
	for _, in := range slices.Clone(c.Inbound) {
		if in.Peer.Removed() {
			in.Unsubscribe()
		}
	}
}
