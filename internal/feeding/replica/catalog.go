package replica

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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
	// holders is worked out from it, by partition. It is nil if the catalog has no relays for the node's site.
	holders atomic.Pointer[[]placement.Holders]
}

// Catalog returns what the node knows the origin to have recorded, or nil if it knows nothing yet.
func (n *Node) Catalog() *catalog.Catalog { return n.catalog.current.Load() }

// Holders returns the relays of a partition in the node's region, if its catalog has them.
func (n *Node) Holders(p partition.ID) (holders placement.Holders, known bool) {
	if all := n.catalog.holders.Load(); all != nil {
		return (*all)[p], true
	}
	return holders, false
}

// Bound returns the staleness bound in force, or zero for none.
func (n *Node) Bound() time.Duration {
	if recorded := n.Catalog(); recorded != nil {
		return recorded.Bound
	}
	return n.options.Bound
}

// Learn adds to what the node knows. The news must have been committed to the origin's log.
func (n *Node) Learn(news *catalog.Catalog) {
	n.catalog.learning.Lock()
	defer n.catalog.learning.Unlock()
	known := n.Catalog()
	merged := known.Merge(news)
	if merged == known {
		return
	}
	if membership, recorded := merged.Membership(n.options.Self.Site); recorded {
		n.catalog.holders.Store(new(membership.Holders(n.options.Shape())))
	}
	n.catalog.current.Store(merged)
	if n.hooks.CatalogChanged != nil {
		n.hooks.CatalogChanged(merged)
	}
	n.options.Log.Info("learned the catalog", "tables", len(merged.Tables), "bound", merged.Bound, "revision", merged.Revision)
	n.prepareTables()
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

// prepareTables gives the copy every recorded table, with its weight. It needs even those of which
// it has no rows: a sender compares only its own tables, and a receiver may have rows that were deleted since.
func (c *Copy) prepareTables() {
	c.Node.mu.Lock()
	weights := c.Node.weights
	c.Node.mu.Unlock()
	recorded := c.Node.Catalog()
	for _, name := range recorded.Names() {
		c.Partition.Rows.Table(recorded.Tables[name])
	}
	if recorded == nil { // the node's own file is then the best guess, and an empty table changes no answer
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

// markUnrecordedTables lets the next image shed the tables that came from a node of an earlier release.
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

// catalogToSend returns the catalog if the peer is downstream and has not been sent it yet.
// Call it after the frame's rows have been read.
func (p *Peer) catalogToSend() []byte {
	known := p.node.Catalog()
	downstream := p.direction == Downstream || p.direction == Alongside && p.fed.Load()
	if !downstream || known == p.catalogSent {
		return nil
	}
	p.catalogSent = known
	return known.Encode()
}

// receiveCatalog believes only a peer that is upstream. Of two relays, that is one to which the other has subscribed.
func (p *Peer) receiveCatalog(encoded []byte) error {
	upstream := p.direction == Upstream || p.direction == Alongside && p.subscribed.Load()
	if !upstream || len(encoded) == 0 {
		return nil
	}
	news, err := catalog.Decode(encoded)
	if err != nil {
		return fmt.Errorf("malformed frame from %s: %w", p.Remote.Name, err)
	}
	p.node.Learn(news)
	return nil
}
