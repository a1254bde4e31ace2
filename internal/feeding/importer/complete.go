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
	case !complete || slices.Contains(c.node.options.MeshRegions, c.Options.Self.Site):
		// Where other regions may send too, no one sender knows all that was sent.
	case in.Peer.Local():
		c.BecomeRestored()
	case in.Peer.Remote.Role == replica.Origin && asOf >= c.Started():
		c.BecomeRestored()
		c.passOnCompleteness(asOf)
	}
	c.Observe(now)
}

// passOnCompleteness tells the sessions inside the region that had begun by a time as of which this copy is complete.
func (c *relayCopy) passOnCompleteness(asOf time.Duration) {
	for _, out := range c.Outbound {
		if out.Peer.Local() && out.Began <= asOf {
			out.Sender.NoteComplete()
		}
	}
}
