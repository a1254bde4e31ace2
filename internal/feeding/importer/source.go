package importer

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/debounce"
	"github.com/larkfeed/freshet/internal/feeding/failover"
	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/mux"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/route"
)

const (
	// refusedRetry is how often a relay that is being refused asks again.
	refusedRetry = 500 * time.Millisecond
	// gather is how long a relay that has just started waits for its region's
	// nodes to connect, before it asks another site for rows that they may have.
	gather = 2 * time.Second
	// An offer counts ages in this part of the staleness target.
	agesPerTarget = 100
	// pingsOfSilence is how many of the importer's pings a relay may miss before it turns to its other siblings.
	pingsOfSilence = 3
)

// sources is where a relay's copy takes its rows from.
type sources struct {
	// route is the site that the region should import from, or "".
	route     debounce.Value[string]
	diversion route.Diversion
	leaving   leaving
	// uncongestedAt is when the partition's path was last seen to carry its budget.
	uncongestedAt time.Duration
	handover      handover
	takeover      takeover
	idlers        idlers
	// hears is whether the origin offers this relay the partition.
	hears bool
	// choice decides whether this relay imports, and action is what it last decided.
	choice *failover.Importer
	action failover.Action
	// unasked names the siblings that the relay does not subscribe to, because another passes the import on to it.
	unasked []string
	// accepted is whether a sender has taken it at its word since it began to say that it imports.
	accepted bool
	// nextBid is the earliest that a refused relay may ask again.
	nextBid time.Duration
	// hops is how far its rows have come from the origin. It is route.MaxHops when none are coming.
	hops int
	// offeredAge is renewed once a second, or on a great fall, so that the node's offer seldom changes.
	offeredAge   uint32
	offeredAgeAt time.Duration
}

// importing reports whether this relay tells its peers that it brings the partition into the region.
func (c *relayCopy) importing() bool { return c.action.Announce }

func (c *relayCopy) preferred() bool {
	return slices.Index(c.Holders().Importers, c.Options.Self.Name) == 0
}

func (c *relayCopy) subscribeToSiblings(now time.Duration, peers []*replica.Peer) {
	// A third relay has only what the importer gave it. Each block would come twice, and the second time without its bases.
	isFed := !c.importing() && slices.ContainsFunc(peers, func(peer *replica.Peer) bool { return c.deliversImport(now, peer) })
	wereUnasked := c.unasked
	c.unasked = nil
	for _, peer := range peers {
		if !c.IsHolder(peer) {
			continue
		}
		// A new session would count as behind, and so end a bid that has had no answer yet.
		awaitsAnswer := c.choice.State() == failover.Bidding && slices.Contains(wereUnasked, peer.Remote.Name)
		standsBy := (isFed || awaitsAnswer) && !peer.Offered().Imports(c.ID)
		if standsBy {
			c.unasked = append(c.unasked, peer.Remote.Name)
		}
		if !standsBy && !slices.Contains(c.choice.Ignored(), peer.Remote.Name) {
			c.subscribe(now, peer)
		} else if in := c.InboundFrom(peer); in != nil {
			in.Unsubscribe()
		}
	}
}

// deliversImport reports whether a sibling imports the partition, and passes it on to this relay beyond doubt.
//
// Being behind is no doubt while rows keep coming: with two senders, a relay that joins could be sent only raw rows, and might
// never catch up. One that has caught up and is still not restored may need something that only another sibling has.
func (c *relayCopy) deliversImport(now time.Duration, peer *replica.Peer) bool {
	session := c.SessionFrom(peer)
	keepsUp := session == failover.CaughtUp && c.Restored() || session == failover.Behind && peer.Gaining(now, frontier.Never)
	return c.IsHolder(peer) && peer.Offered().Imports(c.ID) && keepsUp &&
		!peer.Stuck() && peer.Silence(now) <= pingsOfSilence*mux.PingEvery(c.Options.Target)
}

// chooseImport keeps one session with another site, if this relay is the region's importer.
func (c *relayCopy) chooseImport(now time.Duration, peers []*replica.Peer) {
	offers := func(peer *replica.Peer) bool {
		if peer.Remote.Role == replica.Origin && c.Node.SealsStuck() {
			return false // as if cut off from the origin
		}
		return !peer.Local() && peer.Offered().Feeds.Has(c.ID) && c.mayImportFrom(peer) && !c.passesOver(now, peer)
	}
	current := c.RemoteInbound()
	if c.drains(now, current) {
		return
	}
	view := route.View{
		Age: c.roughAge(now), PastBound: c.roughAge(now) > c.Bound(), ModelTarget: c.Options.Target, Source: c.route.Current(),
		Stalling: c.diversion.Stalling(), Congested: c.diversion.Congested(now), Diverted: c.diversion.Site(),
		CatchingUp: c.importing() && (current == nil || current.Receiver.State() != feed.CaughtUp),
	}
	for _, peer := range peers {
		if offers(peer) {
			view.Offers = append(view.Offers, c.offerBy(now, peer))
		}
	}
	c.hears = slices.ContainsFunc(peers, func(peer *replica.Peer) bool { return peer.Remote.Role == replica.Origin && offers(peer) })
	choice := c.node.options.Route(c.ID.Partition, view)
	if c.awaitsLayer(now, current, choice.Site != view.Source && current != nil && offers(current.Peer)) {
		choice.Site = view.Source
	}
	site := c.route.Follow(now, choice.Site, choice.Wait)
	if site != view.Source && c.preferred() {
		c.Log.Info("route changed", "from", view.Source, "to", site)
	}
	// The site that was moved to may have been taking its rows from us. Going back would close that loop again.
	if site != view.Source && view.Source == c.diversion.Site() {
		c.diversion.End()
	}
	source := c.freshest(peers, func(peer *replica.Peer) bool { return peer.Remote.Site == site && offers(peer) })
	c.stepChoice(now, peers, site, source)
	c.divert(now, current, choice)
	c.orderReentry(now, choice.StandsInFor)
	c.watchForIdler(now, peers, current, source)

	switch {
	case source != nil:
		c.hops = min(c.offerBy(now, source).Hops+1, route.MaxHops)
	case c.hops != 1: // but the origin's silence may be only an election
		c.hops = route.MaxHops
	}
	if current != nil {
		replaced := source != nil && !offers(current.Peer)
		if c.action.Bid && current.Peer.Remote.Site == site && !replaced {
			return
		}
		current.Unsubscribe()
	}
	if c.action.Bid && source != nil && now >= c.nextBid {
		c.subscribe(now, source)
		if c.choice.State() == failover.Refused {
			c.nextBid = now + refusedRetry
		}
	}
}

// leaving is a session that the route would leave, and the dense layer that was under way when it first would have.
type leaving struct {
	session *replica.Inbound
	layer   uint64
	since   time.Duration
}

// awaitsLayer reports whether a move away from a source that works must wait for the rest of a dense layer.
//
// The frontier stands still while a large layer crosses, so the source looks slow, and so will the next. Each
// move would throw away the part that has come, and no layer that outlasts the route's timeout would ever arrive.
func (c *relayCopy) awaitsLayer(now time.Duration, current *replica.Inbound, wouldLeave bool) bool {
	if !c.diversion.Congested(now) {
		c.uncongestedAt = now
	}
	if !wouldLeave {
		c.leaving = leaving{}
		return false
	}
	layer := current.Receiver.LayerUnderWay()
	if c.leaving.session != current {
		c.leaving = leaving{session: current, layer: layer, since: now}
	}
	// A sender that has just borrowed more of the link looks congested until TCP has sped up.
	works := now-c.uncongestedAt < route.SlowPathTimeout(c.Options.Target) && current.Peer.Silence(now) < time.Second
	return works && layer != 0 && layer == c.leaving.layer && now-c.leaving.since < c.Bound()
}

// stepChoice shows package failover what this relay sees. source is the node of site to import from, or nil.
func (c *relayCopy) stepChoice(now time.Duration, peers []*replica.Peer, site string, source *replica.Peer) {
	current := c.RemoteInbound()
	heardFromRegion := slices.ContainsFunc(c.Inbound, func(in *replica.Inbound) bool { return in.Receiver.Restored })
	view := failover.View{
		Self: c.Options.Self.Name, Routed: site != "" && c.mayImport(), Offered: source != nil,
		Accepted: current != nil && current.Receiver.State() != feed.Opening,
		Restored: c.Restored(), Starting: !c.Restored() && !heardFromRegion && now-c.Started() < gather,
	}
	// An unverified relay cannot feed the hosts that are serving, so it takes no import from a sibling that can.
	view.Starting = view.Starting || current == nil && slices.ContainsFunc(c.Inbound, func(in *replica.Inbound) bool {
		return in.AwaitsVerification() && in.Peer.Offered().Imports(c.ID)
	})
	view.Starting = view.Starting || current == nil && c.awaitsPredecessor(now, peers)
	view.Starting = c.awaitsHostsPositions(now, peers, source) && current == nil || view.Starting
	for _, name := range c.Holders().Importers {
		relay := failover.Relay{Name: name, Suspicion: c.Node.Suspicion(name, source)}
		isIt := func(peer *replica.Peer) bool {
			return peer.Remote.Name == name && c.IsHolder(peer) && !c.Node.Misplaced(peer.Remote)
		}
		if name == view.Self {
			relay.HearsOrigin = c.hears
		} else if i := slices.IndexFunc(peers, isIt); i >= 0 {
			peer := peers[i]
			relay.Connected, relay.Stuck, relay.Session = true, peer.Stuck(), c.SessionFrom(peer)
			relay.Unasked = slices.Contains(c.unasked, name)
			relay.Imports, relay.HearsOrigin = peer.Offered().Imports(c.ID), peer.Offered().Hears.Has(c.ID)
		}
		view.Relays = append(view.Relays, relay)
	}
	before := c.choice.State()
	c.action = c.choice.Step(now, view)
	c.accepted = c.importing() && (c.accepted || view.Accepted)
	if after := c.choice.State(); after != before {
		c.Log.Debug("the import changed state", "from", before, "to", after)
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
		Congested: c.congestedFrom(now, peer),
		Silence:   peer.Silence(now), Flapping: c.node.flaps.isFlapping(now, peer), Load: c.node.trafficOf(c.ID.Model).loadOf(now, peer.Remote),
	}
}

// offerOnward adds what a relay imports to its node's next offer.
func (c *relayCopy) offerOnward(now time.Duration, next *replica.Offer) {
	age := uint32(max(0, c.roughAge(now)) * agesPerTarget / c.Options.Target)
	if second := now.Truncate(time.Second); second != c.offeredAgeAt || age+agesPerTarget < c.offeredAge {
		c.offeredAge, c.offeredAgeAt = age, second
	}
	next.Hears.AddIf(c.hears, c.ID)
	if c.importing() {
		next.SetImport(c.ID, c.hops, c.offeredAge)
		next.Feeds.AddIf(c.hops < route.MaxHops, c.ID)
		next.Congested.AddIf(c.diversion.Congested(now), c.ID)
	}
}
