package importer

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/route"
)

// An offer is only another relay's word. A diversion cannot leave one that is not kept: it needs a session that has
// finished its comparison. So a relay that is asked, and feeds nothing, is taken to be cut off for a while.
// So is one whose comparison does not end. The origin's may take any time, so some comparison always does.

// leastComparison is how long a comparison may take, however short the target.
const leastComparison = time.Minute

// idlers is what a copy knows of the relays that offer it a partition and feed nothing.
type idlers struct {
	// asked is the node that the copy has been asking for the partition since askedSince, or "".
	asked      string
	askedSince time.Duration
	// comparing is the session that has been in its opening comparison since comparingSince, or nil.
	comparing      *replica.Inbound
	comparingSince time.Duration
	// until is when each such node, by name, is tried again.
	until map[string]time.Duration
}

// passesOver reports whether a peer's offer is ignored. None is unless the origin is there to fall back on.
func (c *relayCopy) passesOver(now time.Duration, peer *replica.Peer) bool {
	return c.hears && now < c.idlers.until[peer.Remote.Name]
}

// watchForIdler is given the copy's session with another site, and the node that it would ask for one. Either may be nil.
func (c *relayCopy) watchForIdler(now time.Duration, peers []*replica.Peer, current *replica.Inbound, sender *replica.Peer) {
	if current != nil {
		sender = current.Peer
	}
	comparedFor := c.timeComparison(now, current)
	waitsForUs := current != nil && current.Refill != nil && current.Refill.Fetching()
	// A sender rightly refuses us while it feeds a sibling that we cannot see.
	if sender == nil || sender.Remote.Role != replica.Relay || !c.action.Bid || waitsForUs || !c.seesAllImporters(peers) {
		c.idlers.asked = ""
		return
	}
	name, target := sender.Remote.Name, c.Options.Target
	if name != c.idlers.asked {
		c.idlers.asked, c.idlers.askedSince = name, now
	}
	idle := min(sender.Idle(now, c.idlers.askedSince), c.roughAge(now)) > route.SlowPathTimeout(target)
	endless := min(comparedFor, c.roughAge(now)) > max(target, leastComparison)
	if !c.hears || !idle && !endless {
		return
	}
	c.Log.Warn("passing over a relay, since it offers this partition and feeds nothing", "relay", name, "comparing", endless)
	if c.idlers.until == nil {
		c.idlers.until = map[string]time.Duration{}
	}
	c.idlers.asked, c.idlers.until[name] = "", now+route.DiversionTime(target)
}

// timeComparison returns how long a session has been comparing. No relay is tried again meanwhile, since the move would end it.
func (c *relayCopy) timeComparison(now time.Duration, current *replica.Inbound) time.Duration {
	if current == nil || current.Receiver.State() != feed.Comparing {
		c.idlers.comparing = nil
		return 0
	}
	if c.idlers.comparing != current {
		c.idlers.comparing, c.idlers.comparingSince = current, now
	}
	for name, until := range c.idlers.until {
		if now < until && name != current.Peer.Remote.Name {
			c.idlers.until[name] = max(until, now+c.Options.Target)
		}
	}
	return now - c.idlers.comparingSince
}

func (c *relayCopy) seesAllImporters(peers []*replica.Peer) bool {
	for _, name := range c.Holders().Importers {
		isIt := func(peer *replica.Peer) bool { return peer.Remote.Name == name && c.IsHolder(peer) }
		if name != c.Options.Self.Name && !slices.ContainsFunc(peers, isIt) {
			return false
		}
	}
	return true
}
