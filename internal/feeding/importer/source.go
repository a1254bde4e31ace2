package importer

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/debounce"
	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/replica"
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

// sources is where a relay's copy takes its rows from.
type sources struct {
	// route is the site that the region should import from, or "".
	route debounce.Value[string]
	diversion
	// standIn is whether the preferred relay has left the importing to us.
	standIn debounce.Value[bool]
	// hears is whether the origin offers this relay the partition.
	hears bool
	// deaf is whether it offers it only to our sibling.
	deaf debounce.Value[bool]
	// importing is whether this relay brings the partition into the region.
	importing bool
	// hops is how far its rows have come from the origin. It is route.MaxHops when none are coming.
	hops int
	// offeredAge is renewed once a second, or on a great fall, so that the node's offer seldom changes.
	offeredAge   uint32
	offeredAgeAt time.Duration
}

func (c *relayCopy) preferred() bool { return len(c.relays) > 0 && c.relays[0] == c.Options.Self.Name }

func (c *relayCopy) isOurRelay(peer *replica.Peer) bool {
	return peer.Local() && peer.Remote.Role == replica.Relay && slices.Contains(c.relays, peer.Remote.Name)
}

func (c *relayCopy) subscribeToSibling(now time.Duration, peers []*replica.Peer) {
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
func (c *relayCopy) fillingLocally(now time.Duration, current *replica.Inbound) bool {
	fed := current != nil && current.Receiver.State() != feed.Opening
	if !fed && slices.ContainsFunc(c.Inbound, func(in *replica.Inbound) bool { return c.isOurRelay(in.Peer) && in.Receiver.State() != feed.CaughtUp }) {
		return true
	}
	if c.Restored() {
		return false
	}
	return now-c.Started() < gather && !slices.ContainsFunc(c.Inbound, func(in *replica.Inbound) bool { return in.Receiver.Restored })
}

// chooseImport keeps one session with another site, if this relay is the region's importer.
func (c *relayCopy) chooseImport(now time.Duration, peers []*replica.Peer) {
	offers := func(peer *replica.Peer) bool { return !peer.Local() && peer.Offered().Feeds.Has(c.ID) }
	current := c.RemoteInbound()
	view := route.View{
		Age: c.roughAge(now), Source: c.route.Current(), Stalling: c.stalling, Diverted: c.divertedTo,
		CatchingUp: c.importing && (current == nil || current.Receiver.State() != feed.CaughtUp),
	}
	for _, peer := range peers {
		if offers(peer) {
			view.Offers = append(view.Offers, c.offerBy(now, peer))
		}
	}
	c.hears = slices.ContainsFunc(peers, func(peer *replica.Peer) bool { return peer.Remote.Role == replica.Origin && offers(peer) })
	choice := c.node.options.Route(c.ID, view)
	site := c.route.Follow(now, choice.Site, choice.Wait)
	if site != view.Source && c.preferred() {
		c.Log.Info("route changed", "from", view.Source, "to", site)
	}
	// The site that was moved to may have been taking its rows from us. Going back would close that loop again.
	if site != view.Source && view.Source == c.divertedTo {
		c.divertedTo = ""
	}
	c.importing = c.shouldImport(now, peers, site != "" && !c.fillingLocally(now, current))
	c.divert(now, current, choice.Relief)

	source := c.freshest(peers, func(peer *replica.Peer) bool { return peer.Remote.Site == site && offers(peer) })
	switch {
	case source != nil:
		c.hops = min(c.offerBy(now, source).Hops+1, route.MaxHops)
	case c.hops != 1: // but the origin's silence may be only an election
		c.hops = route.MaxHops
	}
	if current != nil {
		replaced := source != nil && !offers(current.Peer)
		if c.importing && current.Peer.Remote.Site == site && !replaced {
			return
		}
		c.Unsubscribe(current)
	}
	if c.importing && source != nil {
		c.subscribe(now, source)
	}
}

// freshest matters when a region's relays cannot see each other: both offer, but only one is fed.
func (c *relayCopy) freshest(peers []*replica.Peer, usable func(*replica.Peer) bool) (best *replica.Peer) {
	for _, peer := range peers {
		if usable(peer) && (best == nil || peer.Offered().Age(c.ID) < best.Offered().Age(c.ID)) {
			best = peer
		}
	}
	return best
}

// roughAge is the frontier's age. All that are unknown, or very great, are equal.
func (c *relayCopy) roughAge(now time.Duration) time.Duration {
	return now - max(c.AsOf(), now-100*c.Options.Target)
}

func (c *relayCopy) offerBy(now time.Duration, peer *replica.Peer) route.Offer {
	offer := peer.Offered()
	age := time.Duration(offer.Age(c.ID)) * (c.Options.Target / agesPerTarget)
	return route.Offer{
		Site: peer.Remote.Site, Hops: offer.Hops(c.ID), Age: age,
		Silence: peer.Silence(now), Flapping: c.node.flaps.isFlapping(now, peer), Load: c.node.traffic.loadOf(now, peer.Remote),
	}
}

// offerOnward adds what a relay imports to its node's next offer.
func (c *relayCopy) offerOnward(now time.Duration, next *replica.Offer) {
	age := uint32(max(0, c.roughAge(now)) * agesPerTarget / c.Options.Target)
	if second := now.Truncate(time.Second); second != c.offeredAgeAt || age+agesPerTarget < c.offeredAge {
		c.offeredAge, c.offeredAgeAt = age, second
	}
	next.Hears.AddIf(c.hears, c.ID)
	if c.importing {
		next.SetImport(c.ID, c.hops, c.offeredAge)
		next.Feeds.AddIf(c.hops < route.MaxHops, c.ID)
	}
}

// shouldImport picks one of the two relays. If they cannot see each other
// both try, and the sender picks.
func (c *relayCopy) shouldImport(now time.Duration, peers []*replica.Peer, able bool) bool {
	var sibling *replica.Peer
	if i := slices.IndexFunc(peers, c.isOurRelay); i >= 0 {
		sibling = peers[i]
	}
	// A relay that is cut from the origin must not go round by a region that its sibling feeds.
	if c.deaf.Follow(now, !c.hears && sibling != nil && sibling.Offered().Hears.Has(c.ID), handover) {
		able = false
	}
	if c.preferred() {
		return able
	}
	vacant := able && (sibling == nil || !sibling.Offered().Imports(c.ID))
	if vacant && sibling != nil {
		wait := handover
		// While their files differ neither may be preferred. In step, they would stand in and give way for ever.
		if c.Options.Self.Name > sibling.Remote.Name {
			wait += handover / 2
		}
		return c.standIn.Follow(now, true, wait)
	}
	return c.standIn.Follow(now, vacant, 0)
}
