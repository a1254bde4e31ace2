package importer

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/failover"
	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// When a change of relays passes the job of importing on, some rows are still on their way to the old relay. Their sender has
// dropped their bases. If they were discarded they would cross again, whole and already overdue, on a link that may have no room. So:
//
//  1. The sender ends the session as soon as it learns of the change, and then sends the catalog.
//  2. The old relay may hear of the change sooner, from another node. It drains its session until the sender's catalog comes.
//  3. The new relay subscribes only once the old one no longer says that it imports, and so has passed those rows on.
//
// Invariant: a relay takes no row that a sender made after learning that the relay is leaving. That is rule 1 in model/placement/change.go.

const (
	// longestDrain ends step 2 if the sender is slow to learn of the change.
	longestDrain = failover.Handover
	// longestHandover ends step 3 if the old relay is.
	longestHandover = 2 * longestDrain
)

// handover has the ends of the two steps. Each moves on at every tick, until the relay's job changes.
type handover struct{ drainUntil, waitUntil time.Duration }

// drains reports whether the relay has just lost its job, and keeps its session with another site for now. Call it at every tick.
func (c *relayCopy) drains(now time.Duration, current *replica.Inbound) bool {
	if c.mayImport() {
		c.handover.drainUntil = now + longestDrain
		return false
	}
	c.handover.waitUntil = now + longestHandover
	return current != nil && now < c.handover.drainUntil
}

// awaitsPredecessor reports whether the relay has just been given its job, and the relay that had it is still at work.
func (c *relayCopy) awaitsPredecessor(now time.Duration, peers []*replica.Peer) bool {
	return now < c.handover.waitUntil && slices.ContainsFunc(peers, func(peer *replica.Peer) bool {
		isLeaving := c.IsHolder(peer) && !slices.Contains(c.Holders().Importers, peer.Remote.Name)
		return isLeaving && peer.Offered().Imports(c.ID)
	})
}

// mayDrain reports whether the last catalog that a session's sender has sent still lists the relay as an importer.
func (c *relayCopy) mayDrain(in *replica.Inbound) bool {
	self := c.Options.Self
	membership, _ := in.Peer.Catalog().Membership(self.Site)
	importers := membership.Relays.Holders(c.Options.Shape())[c.ID.Partition]
	return in.Receiver.State() != feed.Opening && importers.Has(self.Name) && !c.Node.Misplaced(self)
}

// endDrained runs after the relay has learned a frame's catalog, and before it takes in that frame's rows.
func (n *Node) endDrained(_ time.Duration, sender *replica.Peer, frame *wire.Frame) {
	if len(frame.Catalog) > 0 && !sender.Local() {
		n.endForbiddenImports()
	}
}
