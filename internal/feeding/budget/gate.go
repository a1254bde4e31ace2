// Package budget decides when a node may put bytes on a link between sites.
//
// The promise is that no sliding [Window] holds more wire bytes than the link's
// budget, summed over all nodes of the sending site. Nodes do not tell each other
// what they have sent. Each holds itself to the [Share] that it is given, and waits
// before it uses a share that it has just gained, as it also does after a start.
// It also leaves room for what the kernel of the share's last holder may still send.
//
// Bytes are charged from TCP's own [Counters], so headers, retransmissions and
// acknowledgements count. A [Flow] writes only in turns that the [Gate] deals.
//
// The package has no clock and no sockets, and is not safe for concurrent use.
package budget

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// Gate is one node's way out of its site.
type Gate struct {
	now    time.Duration
	share  Share
	links  map[string]*limit // by the site at the far end
	egress *limit            // nil if there is no such budget
	flows  []*Flow
	// callers is how many nodes of each site dial this one.
	callers map[string]int
	// reverse has the budget of the link back from each site.
	reverse map[string]float64
}

// limit is a configured budget and this node's account under it.
type limit struct {
	account
	budget  float64 // bits a second, as configured
	inForce float64 // above budget until a lowered budget binds
	bytes   int64
	// A link has so many flows, of which the far end has dialled those that were accepted.
	flows, accepted int
}

// Usage is what a node has sent on one link.
type Usage struct {
	Site   string
	Budget float64 // bits a second for the whole link; binds the windows that start from now on
	Share  float64 // bits a second that this node may use
	Bytes  int64   // on the wire since the node started
}

// NewGate returns a gate that lets nothing through until it has budgets and a share.
func NewGate(now time.Duration) *Gate {
	return &Gate{now: now, links: map[string]*limit{}}
}

// SetBudgets sets the bits a second of each link out of the site, and of all of
// them together. An egress of zero is no limit. A site left out gets nothing.
func (g *Gate) SetBudgets(now time.Duration, links map[string]float64, egress float64) {
	g.advance(now)
	for site := range links {
		if g.links[site] == nil {
			g.links[site] = g.newLimit()
		}
	}
	for site, link := range g.links {
		link.setBudget(links[site])
	}
	g.setEgress(egress)
	g.countUnanswered()
	g.applyShare()
}

func (g *Gate) newLimit() *limit { return &limit{account: account{now: g.now}} }

func (g *Gate) setEgress(budget float64) {
	if budget <= 0 {
		g.egress = nil
		return
	}
	if g.egress == nil {
		g.egress = g.newLimit()
		for _, flow := range g.flows {
			g.egress.atRisk += flow.atRisk
			g.egress.inFlight += flow.inFlight
		}
	}
	g.egress.setBudget(budget)
}

func (l *limit) setBudget(budget float64) {
	if budget < l.budget {
		l.setRate(0, 0) // start afresh: what was earned at the old rate must not be spent
	}
	l.budget, l.inForce = budget, max(l.inForce, budget)
}

// SetShare sets or renews this node's share.
func (g *Gate) SetShare(now time.Duration, share Share) {
	g.advance(now)
	g.share = share
	if share.Until <= g.now {
		g.share.Fraction = 0
	}
	g.applyShare()
}

func (g *Gate) applyShare() {
	own := Share{Senders: g.share.Senders, Kept: g.share.Kept}
	for site, link := range g.links {
		link.formerHolders = g.share.formerHolders()
		link.setRate(g.share.On(site).of(link.budget), own.of(link.budget))
	}
	if g.egress != nil {
		g.egress.formerHolders = g.share.formerHolders()
		g.egress.setRate(g.share.of(g.egress.budget), own.of(g.egress.budget))
	}
}

func (g *Gate) eachLimit(visit func(*limit)) {
	for _, link := range g.links {
		visit(link)
	}
	if g.egress != nil {
		visit(g.egress)
	}
}

func (g *Gate) advance(now time.Duration) {
	if g.share.Fraction > 0 && g.share.Until <= now {
		g.eachLimit(func(l *limit) { l.advance(g.share.Until) })
		g.share.Fraction = 0
		g.applyShare()
	}
	g.now = max(g.now, now)
	g.eachLimit(func(l *limit) {
		l.advance(now)
		if l.rate == l.next && (l.room() >= 0 || l.budget == 0) {
			l.inForce = l.budget // what is left in the sockets fits the new budget
		}
	})
}

// Open returns a flow for one connection to a site.
func (g *Gate) Open(site string) (*Flow, error) {
	link := g.links[site]
	if link == nil || link.budget == 0 {
		return nil, fmt.Errorf("no link to site %q has a budget; add one under links in the configuration", site)
	}
	flow := &Flow{gate: g, site: site, link: link}
	link.flows++
	g.flows = append(g.flows, flow)
	return flow, nil
}

// Deal gives a turn to each waiting flow that the budgets have room for. Call
// it every [Step], and after a flow has asked for a turn or finished one.
//
// The flow that has lately sent least for its weight goes first. So busy flows
// share a link, and the egress, by weight, however long their backlogs are,
// and a flow with only a ping to send is next in line.
func (g *Gate) Deal(now time.Duration, give func(*Flow, Turn)) {
	g.advance(now)
	var waiting []*Flow
	for _, flow := range g.flows {
		if flow.waiting && flow.restUntil <= g.now {
			flow.served.decay(g.now)
			waiting = append(waiting, flow)
		}
	}
	slices.SortStableFunc(waiting, func(a, b *Flow) int { return cmp.Compare(a.rank(), b.rank()) })
	for _, flow := range waiting {
		turn, cost, mayFly := flow.flightTurn()
		if !mayFly || flow.stalled(cost) || !flow.link.allows(cost) {
			continue
		}
		if g.egress != nil && !g.egress.allows(cost) {
			return // or flows with smaller turns could keep this one out for ever
		}
		flow.waiting, flow.turn = false, cost
		flow.turnBytes, flow.writtenBefore = turn.Bytes, flow.meter.written()
		flow.book(0)
		turn.Rate = flow.fairRate() * float64(turn.Bytes) / cost
		give(flow, turn)
	}
}

// Usage lists the links by site.
func (g *Gate) Usage(now time.Duration) []Usage {
	g.advance(now)
	var usage []Usage
	for _, site := range slices.Sorted(maps.Keys(g.links)) {
		if link := g.links[site]; link.inForce > 0 {
			usage = append(usage, Usage{Site: site, Budget: link.inForce, Share: 8 * link.rate, Bytes: link.bytes})
		}
	}
	return usage
}

// Egress returns the egress budget that binds the windows that start from now on, or zero if there is none.
func (g *Gate) Egress(now time.Duration) float64 {
	g.advance(now)
	if g.egress == nil {
		return 0
	}
	return g.egress.inForce
}
