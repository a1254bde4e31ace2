package replica

import (
	"slices"
	"time"
)

const (
	// settle is how long a new choice of source must stand before it is taken,
	// so that an election or a reconnection does not reroute a region.
	settle = time.Second
	// gather is how long a relay that has just started waits for its region's
	// nodes to connect, before it asks another site for rows that they may have.
	gather = 2 * time.Second
)

// sources is where a relay's or host's copy takes its rows from.
type sources struct {
	retryAt map[*Peer]time.Duration

	// route is the site that the region should import from, or "".
	route steady[string]
	// standIn is whether the preferred relay has left the importing to us.
	standIn steady[bool]
	// importing: this relay brings the partition into the region. direct: from the origin.
	importing, direct bool
	// imported is whether it ever has.
	imported bool
	// behind is whether the copy has passed the bound, and is not yet near the target again.
	behind bool
}

// steady follows a value, but only once that has stopped changing.
type steady[T comparable] struct {
	value, next T
	since       time.Duration
}

func (s *steady[T]) follow(now time.Duration, value T, atOnce bool) T {
	if value != s.next {
		s.next, s.since = value, now
	}
	if atOnce || now-s.since >= settle {
		s.value = value
	}
	return s.value
}

func (c *Copy) preferred() bool { return len(c.relays) > 0 && c.relays[0] == c.options.Self.Name }

func (c *Copy) isOurRelay(peer *Peer) bool {
	return peer.local() && peer.remote.Role == Relay && slices.Contains(c.relays, peer.remote.Name)
}

// subscribeToRelays takes rows from each of the region's relays of this
// partition. A host then needs no failover: if one relay dies, the other is already there.
func (c *Copy) subscribeToRelays(now time.Duration, peers []*Peer) {
	for _, peer := range peers {
		if c.isOurRelay(peer) {
			c.subscribe(now, peer)
		}
	}
}

// refill lets a relay that lost its rows take them back from a host, when its sibling lost them too.
func (c *Copy) refill(now time.Duration) {
	best := c.partition.Rows.Frontier
	for _, in := range c.inbound {
		if in.peer.remote.Role == Host {
			if in.receiver.Drained {
				c.unsubscribe(in)
			}
			return
		}
		if in.peer.local() {
			best = max(best, in.receiver.SenderFrontier)
		}
	}
	if c.restored {
		return
	}
	if ahead := first(c.outbound, func(out *outbound) bool { return out.peer.remote.Role == Host && out.claimed > best }); ahead != nil {
		c.subscribe(now, ahead.peer)
	}
}

// fillingLocally reports whether the region may yet have rows that this relay lacks.
func (c *Copy) fillingLocally(now time.Duration) bool {
	if c.restored {
		return false
	}
	gathered := now-c.started >= gather
	for _, in := range c.inbound {
		if in.peer.local() && !in.receiver.Drained && (in.peer.remote.Role == Host || !c.imported) {
			return true
		}
		gathered = gathered || in.receiver.Restored
	}
	return !gathered
}

// chooseImport keeps one session with another site, if this relay is the region's importer.
func (c *Copy) chooseImport(now time.Duration, peers []*Peer) {
	age := now - c.asOf()
	c.behind = age > c.bound() || c.behind && age > (c.bound()+c.options.Target)/2

	offers := func(peer *Peer) bool { return !peer.local() && peer.offered().feeds.has(c.id) }
	var offering []string
	for _, peer := range peers {
		if offers(peer) && !slices.Contains(offering, peer.remote.Site) {
			offering = append(offering, peer.remote.Site)
		}
	}
	site := c.route.follow(now, c.options.Route(c.id, offering, c.behind), c.route.value == "")
	c.importing = c.shouldImport(now, peers, site != "" && !c.fillingLocally(now))
	c.imported = c.imported || c.importing

	source := first(peers, func(peer *Peer) bool { return peer.remote.Site == site && offers(peer) })
	current := first(c.inbound, func(in *inbound) bool { return !in.peer.local() })
	if current != nil {
		replaced := source != nil && !offers(current.peer)
		if c.importing && current.peer.remote.Site == site && !replaced {
			return
		}
		c.unsubscribe(current)
	}
	if c.importing && source != nil {
		c.direct = source.remote.Role == Origin
		c.subscribe(now, source)
	}
}

// shouldImport picks one of the two relays. If they cannot see each other
// both try, and the sender picks.
func (c *Copy) shouldImport(now time.Duration, peers []*Peer, able bool) bool {
	if c.preferred() {
		return able
	}
	sibling := first(peers, c.isOurRelay)
	vacant := able && (sibling == nil || !sibling.offered().imports.has(c.id))
	return c.standIn.follow(now, vacant, !vacant || sibling == nil)
}
