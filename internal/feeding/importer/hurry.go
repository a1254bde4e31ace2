package importer

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
)

// A restarted copy refuses lookups until its frontier passes its start. On a full link that takes a whole
// target, unless the sender hurries: it then gives most of the link to the oldest rows, and the region's hot rows wait.
//
// One restart is worth that. But while hundreds of hosts are rolled, some host is always waiting, and the link
// would never go by priority. So plain hosts share a token bucket of time spent hurrying. While it is empty, their requests wait,
// and they are restored within a target, as the rows meet their deadlines. See journal/one-rule-for-a-restart.md.

const (
	// In the long run, plain hosts keep a partition hurrying for one part in hurryDutyParts of the time.
	hurryDutyParts = 16
	// The bucket holds one part in hurryBurstParts of a target, so that hosts which start within minutes of each other are all helped.
	hurryBurstParts = 2
)

// hurrying is a relay copy's record of who waits for its frontier. Each time is zero until somebody has.
type hurrying struct {
	// relaysAwait is the time that this relay or a sibling needs the frontier to pass.
	relaysAwait time.Duration
	// hostsAwait is the same for plain hosts, and hostsGranted the last such time for which the bucket had room.
	hostsAwait, hostsGranted time.Duration
	// spent is how much had been taken from the bucket at spentAt.
	spent, spentAt time.Duration
}

// HandleHurry notes a request from this region, for the next tick to pass on.
// Another region's request is about our own feed to it.
func (c *relayCopy) HandleHurry(now time.Duration, out *replica.Outbound) {
	switch {
	case !out.Peer.Local():
		out.Sender.Hurry(now)
	case out.Peer.Remote.Role == replica.Host:
		c.hostsAwait = now
	default:
		c.relaysAwait = now
	}
}

// hurry asks the site that we import from for all that the region's restarted copies need.
func (c *relayCopy) hurry(now time.Duration) {
	c.hurryForSelf(now)
	c.grantHosts(now)
	if in := c.RemoteInbound(); in != nil {
		in.Hurry(now, max(c.relaysAwait, c.hostsGranted))
	}
}

// hurryForSelf is for a relay that has not been restored. If it serves, it asks whichever relay imports, itself included.
//
// A dedicated relay keeps no lookup waiting. But if no sibling is restored either, the region has probably
// lost power, and its hosts are about to ask.
func (c *relayCopy) hurryForSelf(now time.Duration) {
	if c.Restored() {
		return
	}
	serves := c.node.options.Serves
	siblingRestored := slices.ContainsFunc(c.Inbound, func(in *replica.Inbound) bool { return in.Peer.Local() && in.Receiver.Restored })
	if serves || !siblingRestored {
		c.relaysAwait = max(c.relaysAwait, c.Started())
	}
	for _, in := range c.Inbound {
		if serves && in.Peer.Local() {
			in.Hurry(now, c.Started())
		}
	}
}

// grantHosts brings the bucket up to date, and grants the hosts' last request if it has room.
// A hurry that has been granted runs to its end, so the bucket can be overdrawn, to at most a target in all.
func (c *relayCopy) grantHosts(now time.Duration) {
	elapsed := now - c.spentAt
	c.spentAt = now
	if c.hostsGranted != 0 && c.AsOf() < c.hostsGranted && c.RemoteInbound() != nil {
		c.spent += elapsed
	}
	c.spent -= elapsed / hurryDutyParts
	c.spent = min(max(c.spent, 0), c.Options.Target)
	if c.spent < c.Options.Target/hurryBurstParts {
		c.hostsGranted = c.hostsAwait
	}
}
