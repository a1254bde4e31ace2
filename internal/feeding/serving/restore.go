package serving

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/placement"
)

// HandleProgress notes the relays that the copy has caught up with. A relay counts only if it is restored
// itself: one that has just come back with an old disk may lack rows that it once fed to this host.
func (c *hostCopy) HandleProgress(now time.Duration, in *replica.Inbound) {
	relay := placement.Relay{Name: in.Peer.Remote.Name, Address: in.Peer.Remote.Address}
	if !c.Restored() && in.Receiver.Restored && !slices.Contains(c.caughtUpWith, relay) {
		c.caughtUpWith = append(c.caughtUpWith, relay)
	}
	if !c.Restored() && c.hasAllThatWasImported(now) {
		c.BecomeRestored()
	}
	c.Observe(now)
}

// hasAllThatWasImported is rule 1 of the package comment. Whatever the host served was imported by
// some relay, so it is enough to hold all that any relay had imported by the time of the start.
// model/placement/change.go explains why these three conditions show that, though the relays may have changed.
//
// A relay cannot use this rule, since it may have served or fed rows that only the origin still has.
func (c *hostCopy) hasAllThatWasImported(now time.Duration) bool {
	holders := c.Holders()
	// It must have caught up with every relay that it knows of.
	for _, relay := range holders.All {
		if !c.caughtUpWith.Has(relay) {
			return false
		}
	}
	// That is with the process at the recorded address. A relay that is moving has two.
	membership, _ := c.Node.Catalog().Membership(c.Options.Self.Site)
	for _, relay := range slices.Concat(membership.Relays, membership.Other) {
		if slices.Contains(holders.All, relay.Name) && !c.caughtUpWith.HasAt(relay.Name, relay.Address) {
			return false
		}
	}
	// It must have all that was imported by relays that have since left.
	if c.Partition.Rows.Frontier < holders.Floor {
		return false
	}
	// And it must be fresh. If all of its own relays have long been cut off, there may be others that it has not heard of.
	bound := c.Node.Bound()
	return bound == 0 || now-c.AsOf() <= bound
}
