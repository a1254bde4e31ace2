package route

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// MaxHops is the longest route. Two hops are the rule, and more go round cuts. A relay
// at the end of such a route offers nothing, so a loop counts up to it and comes apart.
const MaxHops = 4

const (
	// settle is how long a better source must be on offer before a working one is left.
	settle = time.Second
	// stagger separates stand-ins, so that the next in rank sees the offer of the one before.
	stagger = 1500 * time.Millisecond
	// hush is the silence, of over two pings, after which a neighbour is passed over.
	hush = 1200 * time.Millisecond
	// election is how long a region that feeds others waits for the origin to offer again.
	election = 3 * time.Second
	// reconnect is how long a region that starts, or comes back, waits for its
	// planned source. That is the one that has kept bases for it.
	reconnect = 3 * time.Second
)

// Offer says that a site can feed a partition.
type Offer struct {
	Site string
	Hops int           // that its rows have made from the origin
	Age  time.Duration // of its frontier, roughly
	// Silence is the time since the site was last heard.
	Silence time.Duration
	// Flapping says that connections to the sender have lately kept breaking.
	Flapping bool
	// Congested says that the connection to the sender is, or some link before it; see View.
	Congested bool
	Load      Load
}

// View is what a relay knows about one partition.
type View struct {
	Offers []Offer
	Age    time.Duration // of its own frontier
	// PastBound says that the region cannot serve from that.
	PastBound bool
	// ModelTarget, unless zero, is the staleness target of the partition's model, and counts in place of the plan's.
	ModelTarget time.Duration
	// Source is the last choice that was taken. CatchingUp says that it has yet to send all that it holds.
	Source     string
	CatchingUp bool
	// Stalling says that the frontier has lately moved at less than half the speed of time.
	Stalling bool
	// Congested says that some link on the way from the origin has lately carried much less than its budget, though rows were waiting.
	Congested bool
	// Diverted is an earlier Alternative that the relay has taken up, or "".
	Diverted string
}

// Choice is a site to import from, or "" for none. It is to be taken once it has stood for Wait.
type Choice struct {
	Site string
	Wait time.Duration
	// Alternative, if set, is a site to divert the partition to, because its source is slow.
	Alternative string
	// Urgent says that the diversion should not wait for those of the relay's other partitions.
	Urgent bool
	// StandsInFor, if set, is a region that must catch up on this partition before its others; see reentry.go.
	StandsInFor string
}

// Choose says where a region should take a partition from. Ask again as the view changes.
func (plan *Plan) Choose(region string, p partition.ID, view View) Choice {
	self := slices.IndexFunc(plan.topology.Regions, func(r Region) bool { return r.Name == region })
	c := chooser{Topology: plan.topology, View: view, self: self, path: plan.paths[p], rank: plan.ranks[p], reenters: plan.reenters}
	c.Target = cmp.Or(view.ModelTarget, c.Target)
	c.passOverUnlinked()
	c.passOverSilent()
	entry := c.newEntry()
	alternative := cmp.Or(entry, c.alternative())
	c.passOverFlapping()
	c.passOverBrokenNeighbour()
	site := c.best()
	return Choice{Site: site, Wait: c.wait(site), Alternative: alternative, Urgent: entry != "", StandsInFor: c.standsInFor(site)}
}

type chooser struct {
	Topology
	View
	self     int
	path     path
	rank     []int
	reenters []bool
	// waited is the part of a stand-in's wait that its source's silence has already taken.
	waited time.Duration
}

// passOverSilent does not wait for a silent neighbour's connection to time out, if
// the origin is still heard. That is only for a region with no backlog: it has no
// bases to lose by a needless move, and a stall is most of its staleness.
func (c *chooser) passOverSilent() {
	silent := func(o Offer) bool { return o.Silence > hush }
	originHeard := slices.ContainsFunc(c.Offers, func(o Offer) bool { return o.Site == c.Origin && !silent(o) })
	if !originHeard || c.backlogged() || !slices.ContainsFunc(c.Offers, silent) {
		return
	}
	offered := c.offers(c.Source)
	c.Offers = slices.DeleteFunc(slices.Clone(c.Offers), silent)
	if offered && !c.offers(c.Source) {
		c.waited = hush
	}
}

// passOverFlapping keeps a partition from going back to a link that is so slow that it breaks under load,
// and seems sound once it is idle. A source in use is never passed over: if the origin itself were
// flapping, regions would then leave it for each other. Nor is a shared egress asked for a second copy.
//
// The origin counts as sound while it is in use. Otherwise a partition that has just left a broken neighbour
// for a flapping origin would go straight back, and leave again, and no session would last for two seconds.
func (c *chooser) passOverFlapping() {
	sound := func(o Offer) bool {
		if o.Site == c.Origin {
			return !o.Flapping || c.Source == c.Origin
		}
		return !o.Flapping && c.firstHand(o)
	}
	avoided := func(o Offer) bool { return o.Flapping && o.Site != c.Source && o.Site != c.Diverted }
	if c.Egress == 0 && slices.ContainsFunc(c.Offers, avoided) && slices.ContainsFunc(c.Offers, sound) {
		c.Offers = slices.DeleteFunc(slices.Clone(c.Offers), avoided)
	}
}

// passOverBrokenNeighbour leaves a neighbour in use whose connections keep stalling and breaking, as when it loses
// large packets. Each new connection offers the partition again at once, so the offer is never gone for long enough.
// And no session lasts, so a diversion would wait for ever for its comparison to end.
func (c *chooser) passOverBrokenNeighbour() {
	if c.Source == c.Origin || !c.Congested || !c.offers(c.Origin) {
		return
	}
	broken := func(o Offer) bool { return o.Flapping && o.Site == c.Source }
	if slices.ContainsFunc(c.Offers, broken) {
		// Another neighbour that flaps would be left at the next step, for this one.
		flaps := func(o Offer) bool { return o.Flapping && o.Site != c.Origin }
		c.Offers = slices.DeleteFunc(slices.Clone(c.Offers), flaps)
	}
}

func (c *chooser) best() string {
	if c.offers(c.Diverted) {
		return c.Diverted
	}
	planned, place := c.path[c.self], slices.Index(c.rank, c.self)
	var site string
	if planned != fromOrigin {
		site = c.first(slices.Concat([]int{planned}, c.rank[:place]), c.firstHand)
	}
	if site == "" && c.Egress > 0 {
		site = c.spareEgress(place)
	}
	if site == "" && c.offers(c.Origin) {
		site = c.Origin
	}
	// Any neighbour will do, the nearest first, and at last even one that is behind.
	for _, fresh := range []bool{true, false} {
		for hops := 1; site == "" && hops < MaxHops; hops++ {
			site = c.first(c.rank, func(o Offer) bool { return c.comesBy(o, hops) && (!fresh || c.freshEnough(o)) })
		}
	}
	return site
}

// spareEgress finds a neighbour to use though the origin comes first, because
// one more copy out of the origin would slow every region.
func (c *chooser) spareEgress(place int) string {
	if c.fromNeighbours(c.self) < c.Egress && !c.isReentering() {
		return "" // they could not keep this region fresh
	}
	// A region that comes back catches up from its stand-in before it takes over again.
	standIns := slices.DeleteFunc(slices.Clone(c.rank[place+1:]), func(r int) bool { return c.path[r] == fromOrigin })
	// Ages need not show what it lacks: a frontier stands still while its oldest row waits.
	level := c.Source == c.Origin || !c.CatchingUp && slices.ContainsFunc(c.Offers, func(o Offer) bool { return o.Site == c.Source && c.firstHand(o) })
	site := c.first(standIns, func(o Offer) bool {
		return c.firstHand(o) && (o.Age+c.Target/10 < c.Age || !level)
	})
	if site != "" || c.path[c.self] == fromOrigin || c.Source == c.Origin {
		return site
	}
	return cmp.Or(c.first(c.rank, c.firstHand), c.first(c.rank, c.secondHand))
}

// first returns the first of the regions that has a usable offer, or "".
func (c *chooser) first(regions []int, usable func(Offer) bool) string {
	for _, r := range regions {
		if name := c.Regions[r].Name; slices.ContainsFunc(c.Offers, func(o Offer) bool { return o.Site == name && usable(o) }) {
			return name
		}
	}
	return ""
}

func (c *chooser) offers(site string) bool {
	return slices.ContainsFunc(c.Offers, func(o Offer) bool { return o.Site == site })
}

func (c *chooser) firstHand(o Offer) bool { return o.Hops == 1 && c.freshEnough(o) }

func (c *chooser) secondHand(o Offer) bool { return c.comesBy(o, 2) && c.freshEnough(o) }

// comesBy passes over rows that may be this region's own, while it takes them from the origin.
func (c *chooser) comesBy(o Offer, hops int) bool {
	return o.Hops == hops && (hops == 1 || c.Source != c.Origin)
}

// freshEnough keeps a region from following one that is catching up. Ages are
// compared with each other and not with the target, so that when all regions are
// behind they still follow the plan. A source in use gets more slack: its age is
// old news, and ours falls with it.
func (c *chooser) freshEnough(o Offer) bool {
	if o.Site == c.Source {
		return o.Age <= c.Age+c.Target
	}
	return o.Age <= c.Age+c.Target/50+settle
}

func (c *chooser) wait(site string) time.Duration {
	planned := c.Origin
	if source := c.path[c.self]; source != fromOrigin {
		planned = c.Regions[source].Name
	}
	var wait time.Duration
	switch {
	case c.Source == c.Origin && c.offers(c.Origin):
		return 0 // until it moves, the partition leaves the origin twice
	case c.Source == c.Origin && slices.ContainsFunc(c.path, func(source int) bool { return source != fromOrigin }):
		return election
	case c.Source == "" && site != planned:
		wait = reconnect
	case c.Source == c.Origin || c.offers(c.Source):
		wait = settle
	case slices.ContainsFunc(c.Offers, func(o Offer) bool { return o.Site == site && o.Hops > 1 }):
		wait = settle // its source may be the one that we have just lost
	}
	if site == c.Origin && site != planned {
		wait += stagger*time.Duration(slices.Index(c.rank, c.self)) - c.waited
	}
	return wait
}

// passOverUnlinked leaves out a site whose link has just been removed. Its connection lasts for a few more seconds, and carries nothing.
func (c *chooser) passOverUnlinked() {
	unlinked := func(o Offer) bool { return c.Regions[c.self].Inbound[o.Site] == 0 }
	if slices.ContainsFunc(c.Offers, unlinked) {
		c.Offers = slices.DeleteFunc(slices.Clone(c.Offers), unlinked)
	}
}
