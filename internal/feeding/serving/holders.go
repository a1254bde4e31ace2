package serving

import (
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/placement"
)

// Holders returns the region's relays of this partition, by the catalog. Until
// the node has one, they are those that its file or a relay's description named.
func (c *Copy) Holders() placement.Holders {
	if recorded, known := c.Node.Holders(c.ID.Partition); known {
		return recorded
	}
	return placement.Holders{Importers: c.firstRelays, All: c.firstRelays}
}

// IsHolder reports whether a peer is one of those relays.
func (c *Copy) IsHolder(peer *replica.Peer) bool {
	return peer.Local() && peer.Remote.Role == replica.Relay && slices.Contains(c.Holders().All, peer.Remote.Name)
}

// LeaveFormerHolders ends the copy's subscriptions to relays of its region that no longer hold the partition.
func (c *Copy) LeaveFormerHolders() {
	for _, in := range slices.Clone(c.Inbound) {
		if in.Peer.Local() && !c.IsHolder(in.Peer) {
			in.Unsubscribe()
		}
	}
}
