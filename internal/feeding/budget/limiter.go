// Package budget decides when a node may put bytes on a link between sites.
//
// The promise is that no sliding [Window] holds more wire bytes than the link's
// budget, summed over all nodes of the sending site. Nodes do not tell each other
// what they have sent. Each holds itself to the [Share] that it is given, and waits
// before it uses a share that it has just gained, as it also does after a start.
// It also leaves room for what the kernel of the share's last holder may still send.
//
// Bytes are charged from TCP's own [Counters], so headers, retransmissions and
// acknowledgements count. A [Flow] writes only in turns that the [Limiter] deals.
//
// The package has no clock and no sockets, and is not safe for concurrent use.
package budget

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/precedence"
)

// Limiter is one node's way out of its site.
type Limiter struct {
	now    time.Duration
	share  Share
	links  map[string]*limit // by the site at the far end
	egress *limit            // nil if there is no such budget
	flows  []*Flow
	// callers is how many nodes of each site dial this one.
	callers map[string]int
	// reverse has the budget of the link back from each site.
	reverse map[string]float64
	tunnel  Tunnel
}

// limit is a configured budget and this node's account under it.
type limit struct {
	account
	budget  float64 // bits a second, as configured
	inForce float64 // above budget until a lowered budget binds
	bytes   int64
	// A link has so many flows, of which the far end has dialled those that were accepted.
	flows, accepted int
	// greatestWeight is that of the link's heaviest flow, as of the last Deal.
	greatestWeight float64
	// claims is the sum of a link's flows' claims, and discount what their catching up is weighed by. Both are as of the last Deal.
	claims   precedence.Claim
	discount float64
}

// Usage is what a node has sent on one link.
type Usage struct {
	Site   string
	Budget float64 // bits a second for the whole link; binds the windows that start from now on
	Share  float64 // bits a second that this node may use
	Bytes  int64   // on the wire since the node started
}

// NewLimiter returns a limiter that lets nothing through until it has budgets and a share.
func NewLimiter(now time.Duration) *Limiter {
	return &Limiter{now: now, links: map[string]*limit{}}
}

// SetBudgets sets the bits a second of each link out of the site, and of all of
// them together. An egress of zero is no limit. A site left out gets nothing.
func (lim *Limiter) SetBudgets(now time.Duration, links map[string]float64, egress float64) {
	lim.advance(now)
	for site := range links {
		if lim.links[site] == nil {
			lim.links[site] = lim.newLimit()
		}
	}
	for site, link := range lim.links {
		link.setBudget(links[site])
	}
	lim.setEgress(egress)
	lim.countUnanswered()
	lim.applyShare()
}

func (lim *Limiter) newLimit() *limit { return &limit{account: account{now: lim.now}, discount: 1} }

func (lim *Limiter) setEgress(budget float64) {
	if budget <= 0 {
		lim.egress = nil
		return
	}
	if lim.egress == nil {
		lim.egress = lim.newLimit()
		for _, flow := range lim.flows {
			lim.egress.atRisk += flow.atRisk
			lim.egress.inFlight += flow.inFlight
		}
	}
	lim.egress.setBudget(budget)
}

func (l *limit) setBudget(budget float64) {
	if budget < l.budget {
		l.setRate(0, 0) // start afresh: what was earned at the old rate must not be spent
	}
	l.budget, l.inForce = budget, max(l.inForce, budget)
}

// SetShare sets or renews this node's share.
func (lim *Limiter) SetShare(now time.Duration, share Share) {
	lim.advance(now)
	lim.share = share
	if share.Until <= lim.now {
		lim.share.Fraction = 0
	}
	lim.applyShare()
}

func (lim *Limiter) applyShare() {
	lim.share.tunnel = lim.tunnel
	for site, link := range lim.links {
		link.setShare(lim.share, site)
	}
	if lim.egress != nil {
		lim.egress.setShare(lim.share, Egress)
	}
}

func (l *limit) setShare(share Share, site string) {
	own := Share{Senders: share.Senders, Kept: share.Kept, WayBack: share.WayBack, tunnel: share.tunnel}.On(site)
	l.formerHolders = share.formerHolders()
	l.setRate(share.On(site).of(l.budget), own.of(l.budget))
	share.Borrowed = nil
	l.unborrowed = share.On(site).of(l.budget)
}

func (lim *Limiter) eachLimit(visit func(*limit)) {
	for _, link := range lim.links {
		visit(link)
	}
	if lim.egress != nil {
		visit(lim.egress)
	}
}

func (lim *Limiter) advance(now time.Duration) {
	if lim.share.Fraction > 0 && lim.share.Until <= now {
		lim.eachLimit(func(l *limit) { l.advance(lim.share.Until) })
		lim.share.Fraction = 0
		lim.applyShare()
	}
	lim.now = max(lim.now, now)
	lim.eachLimit(func(l *limit) {
		l.advance(now)
		if l.rate == l.next && (l.room() >= 0 || l.budget == 0) {
			l.inForce = l.budget // what is left in the sockets fits the new budget
		}
	})
}

// Open returns a flow for one connection to a site.
func (lim *Limiter) Open(site string) (*Flow, error) {
	link := lim.links[site]
	if link == nil || link.budget == 0 {
		return nil, fmt.Errorf("no link to site %q has a budget; add one under links in the configuration", site)
	}
	return lim.open(site, link), nil
}

func (lim *Limiter) open(site string, link *limit) *Flow {
	flow := &Flow{limiter: lim, site: site, link: link, meter: meter{tunnel: lim.tunnel}}
	link.flows++
	lim.flows = append(lim.flows, flow)
	return flow
}

// Deal gives a turn to each waiting flow that the budgets have room for. Call
// it every [Step], and after a flow has asked for a turn or finished one.
//
// The flow that has lately sent least for its weight goes first. So busy flows
// share a link, and the egress, by weight, however long their backlogs are,
// and a flow with only a ping to send is next in line. Catching up weighs less while those who serve need that.
func (lim *Limiter) Deal(now time.Duration, give func(*Flow, Turn)) {
	lim.advance(now)
	lim.applyPrecedence()
	for _, flow := range lim.flows {
		flow.link.greatestWeight = 0
	}
	var waiting []*Flow
	for _, flow := range lim.flows {
		flow.link.greatestWeight = max(flow.link.greatestWeight, flow.claim.Weight)
		if flow.waiting && flow.restUntil <= lim.now {
			flow.served.decay(lim.now)
			waiting = append(waiting, flow)
		}
	}
	slices.SortStableFunc(waiting, func(a, b *Flow) int { return cmp.Compare(a.rank(), b.rank()) })
	for _, flow := range waiting {
		turn, cost, mayFly := flow.flightTurn()
		if !mayFly || flow.stalled(cost) || !flow.link.allows(cost) {
			continue
		}
		if lim.egress != nil && !lim.egress.allows(cost) {
			return // or flows with smaller turns could keep this one out for ever
		}
		flow.waiting, flow.turn = false, cost
		flow.turnBytes, flow.writtenBefore = turn.Bytes, flow.meter.written()
		flow.book(0)
		turn.Rate = flow.FairRate() * float64(turn.Bytes) / cost
		give(flow, turn)
	}
}

// Usage lists the links by site.
func (lim *Limiter) Usage(now time.Duration) []Usage {
	lim.advance(now)
	var usage []Usage
	for _, site := range slices.Sorted(maps.Keys(lim.links)) {
		if link := lim.links[site]; link.inForce > 0 {
			usage = append(usage, Usage{Site: site, Budget: link.inForce, Share: 8 * link.rate, Bytes: link.bytes})
		}
	}
	return usage
}

// Egress returns the egress budget that binds the windows that start from now on, or zero if there is none.
func (lim *Limiter) Egress(now time.Duration) float64 {
	lim.advance(now)
	if lim.egress == nil {
		return 0
	}
	return lim.egress.inForce
}
