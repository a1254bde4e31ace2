package importer

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
)

// HandleProgress has a relay's faster way to be restored: to hear that it holds every row that had been sent
// into the region by the time of its start. feed/complete.go explains how its senders can know that.
func (c *relayCopy) HandleProgress(now time.Duration, in *replica.Inbound) {
	asOf, complete := in.Receiver.Complete()
	switch {
	case !complete || !c.Node.Catalog().IsDirect(c.Options.Self.Site):
		// Where other regions may send too, no one sender knows all that was sent.
		// The catalog came ahead of this Progress, so it is no older than the sender's.
	case in.Peer.Local():
		c.BecomeRestored()
	case in.Peer.Remote.Role == replica.Origin && asOf >= c.Started():
		c.BecomeRestored()
		c.passOnCompleteness(asOf)
	}
	if in.Peer.Remote.Role == replica.Origin && in.Receiver.Lease != 0 {
		c.lease = in.Receiver.Lease
	}
	c.Observe(now)
}

// HandleDamage gives up the lease, since the copy no longer holds all that it was sent.
func (c *relayCopy) HandleDamage(now time.Duration) {
	c.Copy.HandleDamage(now)
	c.lease = 0
}

// waitsForFrontier reports whether the faster way has had its chance, and has failed.
// Hurrying the frontier holds back the region's hot rows, so it is not asked for sooner.
func (c *relayCopy) waitsForFrontier(now time.Duration) bool {
	const chance = 2 * gather
	site := c.Options.Self.Site
	hopeless := slices.Contains(c.node.options.MeshRegions, site) || c.Node.Catalog().IsMeshed(site)
	return !c.Restored() && (now-c.Started() >= chance || hopeless)
}

// passOnCompleteness tells the sessions inside the region that had begun by a time as of which this copy is complete.
func (c *relayCopy) passOnCompleteness(asOf time.Duration) {
	for _, out := range c.Outbound {
		if out.Peer.Local() && out.Began <= asOf {
			out.Sender.NoteComplete()
		}
	}
}
