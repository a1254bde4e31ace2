package replica

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/route"
)

const (
	// handover is how long a relay waits for its preferred sibling to import,
	// so that an election or a reconnection does not make them change places.
	handover = time.Second
	// gather is how long a relay that has just started waits for its region's
	// nodes to connect, before it asks another site for rows that they may have.
	gather = 2 * time.Second
	// An offer counts ages in this part of the staleness target.
	agesPerTarget = 100
)

// sources is where a relay's or host's copy takes its rows from.
type sources struct {
	retryAt     map[*Peer]time.Duration
	refillStage refillStage
	// forsaken is whether the origin's marks reach only senders of another history.
	forsaken steady[bool]
	// refused is some of the rows that a refill did not accept. All had arrived by fetchedAt.
	refused   []refusedRow
	fetchedAt time.Duration

	// route is the site that the region should import from, or "".
	route steady[string]
	diversion
	// standIn is whether the preferred relay has left the importing to us.
	standIn steady[bool]
	// hears is whether the origin offers this relay the partition.
	hears bool
	// deaf is whether it offers it only to our sibling.
	deaf steady[bool]
	// importing is whether this relay brings the partition into the region.
	importing bool
	// hops is how far its rows have come from the origin. It is route.MaxHops when none are coming.
	hops int
	// offeredAge is renewed once a second, or on a great fall, so that the node's offer seldom changes.
	offeredAge   uint32
	offeredAgeAt time.Duration
}

// steady follows a value, but only once that has stopped changing.
type steady[T comparable] struct {
	value, next T
	since       time.Duration
}

func (s *steady[T]) follow(now time.Duration, value T, wait time.Duration) T {
	if value != s.next {
		s.next, s.since = value, now
	}
	if now-s.since >= wait {
		s.value = value
	}
	return s.value
}

func (c *Copy) preferred() bool { return len(c.relays) > 0 && c.relays[0] == c.options.Self.Name }

func (c *Copy) isOurRelay(peer *Peer) bool {
	return peer.local() && peer.remote.Role == Relay && slices.Contains(c.relays, peer.remote.Name)
}

func (c *Copy) subscribeToSibling(now time.Duration, peers []*Peer) {
	for _, peer := range peers {
		if c.isOurRelay(peer) {
			c.subscribe(now, peer)
		}
	}
}

// fillingLocally reports whether the region may yet have rows that this relay lacks.
//
// One that was cut off must be level with its sibling before it takes over from it, as
// after a start. Or the sender would drop its bases, and send again what the region has.
func (c *Copy) fillingLocally(now time.Duration, current *inbound) bool {
	fed := current != nil && current.receiver.Started()
	if !fed && slices.ContainsFunc(c.inbound, func(in *inbound) bool { return c.isOurRelay(in.peer) && !in.receiver.Drained }) {
		return true
	}
	if c.restored {
		return false
	}
	return now-c.started < gather && !slices.ContainsFunc(c.inbound, func(in *inbound) bool { return in.receiver.Restored })
}

// chooseImport keeps one session with another site, if this relay is the region's importer.
func (c *Copy) chooseImport(now time.Duration, peers []*Peer) {
	offers := func(peer *Peer) bool { return !peer.local() && peer.offered().feeds.has(c.id) }
	current := c.importSession()
	view := route.View{
		Age: c.roughAge(now), Source: c.route.value, Stalling: c.stalling, Diverted: c.divertedTo,
		CatchingUp: c.importing && (current == nil || !current.receiver.Drained),
	}
	for _, peer := range peers {
		if offers(peer) {
			view.Offers = append(view.Offers, c.offerBy(now, peer))
		}
	}
	c.hears = slices.ContainsFunc(peers, func(peer *Peer) bool { return peer.remote.Role == Origin && offers(peer) })
	choice := c.options.Route(c.id, view)
	site := c.route.follow(now, choice.Site, choice.Wait)
	if site != view.Source && c.preferred() {
		c.log.Info("route changed", "from", view.Source, "to", site)
	}
	// The site that was moved to may have been taking its rows from us. Going back would close that loop again.
	if site != view.Source && view.Source == c.divertedTo {
		c.divertedTo = ""
	}
	c.importing = c.shouldImport(now, peers, site != "" && !c.fillingLocally(now, current))
	c.divert(now, current, choice.Relief)

	source := c.freshest(peers, func(peer *Peer) bool { return peer.remote.Site == site && offers(peer) })
	switch {
	case source != nil:
		c.hops = min(c.offerBy(now, source).Hops+1, route.MaxHops)
	case c.hops != 1: // but the origin's silence may be only an election
		c.hops = route.MaxHops
	}
	if current != nil {
		replaced := source != nil && !offers(current.peer)
		if c.importing && current.peer.remote.Site == site && !replaced {
			return
		}
		c.unsubscribe(current)
	}
	if c.importing && source != nil {
		c.subscribe(now, source)
	}
}

// freshest matters when a region's relays cannot see each other: both offer, but only one is fed.
func (c *Copy) freshest(peers []*Peer, usable func(*Peer) bool) (best *Peer) {
	for _, peer := range peers {
		if usable(peer) && (best == nil || at(peer.offered().ages, c.id) < at(best.offered().ages, c.id)) {
			best = peer
		}
	}
	return best
}

// roughAge is the frontier's age. All that are unknown, or very great, are equal.
func (c *Copy) roughAge(now time.Duration) time.Duration {
	return now - max(c.asOf(), now-100*c.options.Target)
}

func (c *Copy) offerBy(now time.Duration, peer *Peer) route.Offer {
	offer := peer.offered()
	age := time.Duration(at(offer.ages, c.id)) * (c.options.Target / agesPerTarget)
	return route.Offer{
		Site: peer.remote.Site, Hops: int(at(offer.hops, c.id)), Age: age,
		Silence: peer.silence(now), Flapping: now < peer.flappingUntil, Load: c.node.traffic.loadOf(now, peer.remote),
	}
}

// offerOnward adds what a relay imports to its node's next offer.
func (c *Copy) offerOnward(now time.Duration, next *offer) {
	age := uint32(max(0, c.roughAge(now)) * agesPerTarget / c.options.Target)
	if second := now.Truncate(time.Second); second != c.offeredAgeAt || age+agesPerTarget < c.offeredAge {
		c.offeredAge, c.offeredAgeAt = age, second
	}
	next.hears.addIf(c.hears, c.id)
	if c.importing {
		put(&next.hops, c.id, byte(c.hops))
		put(&next.ages, c.id, c.offeredAge)
		next.feeds.addIf(c.hops < route.MaxHops, c.id)
	}
}

// shouldImport picks one of the two relays. If they cannot see each other
// both try, and the sender picks.
func (c *Copy) shouldImport(now time.Duration, peers []*Peer, able bool) bool {
	sibling := first(peers, c.isOurRelay)
	// A relay that is cut from the origin must not go round by a region that its sibling feeds.
	if c.deaf.follow(now, !c.hears && sibling != nil && sibling.offered().hears.has(c.id), handover) {
		able = false
	}
	if c.preferred() {
		return able
	}
	vacant := able && (sibling == nil || !sibling.offered().imports(c.id))
	if vacant && sibling != nil {
		wait := handover
		// While their files differ neither may be preferred. In step, they would stand in and give way for ever.
		if c.options.Self.Name > sibling.remote.Name {
			wait += handover / 2
		}
		return c.standIn.follow(now, true, wait)
	}
	return c.standIn.follow(now, vacant, 0)
}
