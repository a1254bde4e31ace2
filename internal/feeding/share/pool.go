package share

import (
	"iter"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/feeding/mux"
	"github.com/larkfeed/freshet/internal/feeding/precedence"
)

// An origin node's share of the links follows the partitions of the groups that it leads. That suits rows, which hash evenly.
// But a dense layer is in one group, and on a third of a link it may miss the bound while the rest of the link is idle.
// So a node whose layers would be late borrows from the nodes whose receivers are fresh.
// A node whose receivers are catching up lends its egress too, as far as package precedence asks that for other regions.
//
// Invariant: the nodes' fractions of a link add up to no more than their Raft leases do.
//
//   - A lender stops spending a part before it grants it, and until every grant of it has lapsed.
//   - A grant ends no later than the leases that it came from. So the next leader of a group need not know of it.
//   - A borrower times a grant from when it asked, so a delay only shortens it.
//
// See journal/bugs/83-large-layers.md.

const (
	// A lender keeps one more of keptSteps equal parts of its share for each step by which its stalest receiver has aged, and all of it at
	// half the target. So it comes to keep about what its own rows take. The steps are coarse because a part goes unused for a while each time it moves.
	keptSteps = 4
	// keptFor is how long it goes on keeping a part that it no longer needs.
	keptFor = budget.Window / 2

	// worthBorrowing is about how long a grant takes to be of use. Layers that cross sooner on the node's own share do without.
	worthBorrowing = 2 * time.Second
	// BorrowFor is how long a node goes on borrowing once its layers are no longer late. A layer that is trained soon changes again.
	BorrowFor = budget.Window / 2

	// AskEvery is how often a borrower renews a grant, and RetryEvery how often it asks a node that had nothing to spare.
	AskEvery, RetryEvery = 100 * time.Millisecond, 500 * time.Millisecond
)

// LayersAreLate reports whether the waiting layers would miss the target on half of so many bytes a second. Rows may need the other half.
func LayersAreLate(pressure mux.Pressure, rate float64) bool {
	return float64(pressure.LayerBytes) > rate*worthBorrowing.Seconds() && pressure.LayerRate > rate/2
}

// Link is how a node is doing under one budget: that of a link, or the egress.
type Link struct {
	// Budget is for the whole site, in bits a second.
	Budget float64
	mux.Pressure
}

// Request asks a node for what it can spare.
type Request struct {
	// Borrower is the asker's incarnation. Two processes may go by one name.
	Borrower uint64
	// Links names the sites at their far ends, or is [budget.Egress].
	Links []string
	// Needs has the bytes a second that the asker's serving receivers need, by site. Own is its own fraction of each budget.
	Needs map[string]float64
	Own   float64
}

// Grant answers a Request, and replaces the lender's last one.
type Grant struct {
	// Lender is an incarnation too. Two names may lead to one process, whose grants must not be added up.
	Lender uint64
	// Parts has a fraction of each link.
	Parts map[string]float64
	// Lasts counts from when the request was made.
	Lasts time.Duration
	// FormerHolders is how many nodes have lately held the parts, the lender included.
	FormerHolders int
}

// Pool is one origin node's part in lending and borrowing. It is safe for concurrent use.
type Pool struct {
	self    uint64
	enforce func(budget.Share)
	target  time.Duration

	mu sync.Mutex
	// own is what the node's leases are worth.
	own   budget.Share
	links map[string]*pooledLink
	// borrowers and borrowed are by the other node's incarnation.
	borrowers map[uint64]*borrower
	borrowed  map[uint64]borrowing
}

// pooledLink is what a node has decided about one link.
type pooledLink struct {
	// wantedUntil is when the node stops borrowing the link.
	wantedUntil time.Duration
	// kept is how many of the keptSteps it does not lend. It last needed that many at keptAt.
	kept   int
	keptAt time.Duration
	// slowedUntil is when the node has its whole rate again after lending.
	slowedUntil time.Duration
	// latest is the last observation. need is the greatest of late, which was seen at needAt: a layer's rises and falls as it crosses.
	latest Link
	need   float64
	needAt time.Duration
}

// borrower is a node that has lately asked this one.
type borrower struct {
	links   []string
	askedAt time.Duration
	// grants have not lapsed. The borrower holds one at a time, so they do not add up.
	grants []grant
}

type borrowing struct {
	grant
	formerHolders int
}

// NewPool returns the pool of the node with some incarnation. enforce must put a share in force before it returns, and not call the pool.
func NewPool(self uint64, target time.Duration, enforce func(budget.Share)) *Pool {
	return &Pool{
		self: self, target: target, enforce: enforce,
		links: map[string]*pooledLink{}, borrowers: map[uint64]*borrower{}, borrowed: map[uint64]borrowing{},
	}
}

// SetOwn takes the share that the node's leases are worth, and puts in force what it may spend. Call it at least twice in each [AskEvery].
func (p *Pool) SetOwn(now time.Duration, own budget.Share) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.own = own
	p.forgetLapsed(now)
	p.enforce(p.share(now))
}

// Observe decides which links the node borrows, and how much it keeps of the others.
func (p *Pool) Observe(now time.Duration, links map[string]Link) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for site, link := range links {
		if p.links[site] == nil {
			p.links[site] = &pooledLink{}
		}
		p.links[site].observe(now, link)
		p.links[site].keep(now, int(min(keptSteps, link.Age/max(p.target/2/keptSteps, 1))))
	}
	// Layers need both their link and the egress, whichever of the two is short.
	late := false
	for _, link := range links {
		late = late || LayersAreLate(link.Pressure, p.ownRate(link))
	}
	for site, link := range links {
		if late && link.LayerBytes > 0 {
			p.links[site].wantedUntil = now + BorrowFor
		}
	}
}

func (l *pooledLink) observe(now time.Duration, link Link) {
	l.latest = link
	if link.Need >= l.need || now-l.needAt >= budget.Window {
		l.need, l.needAt = link.Need, now
	}
}

func (l *pooledLink) keep(now time.Duration, needed int) {
	lending := now < l.slowedUntil
	if needed >= l.kept || !lending {
		l.kept, l.keptAt = needed, now
	} else if now-l.keptAt >= keptFor {
		l.kept, l.keptAt = l.kept-1, now
	}
}

// ownRate is about the bytes a second that the node's leases are worth.
func (p *Pool) ownRate(link Link) float64 { return p.own.Fraction * link.Budget / 8 }

// Request returns what to ask of each other node. It has no links while the node borrows nothing.
func (p *Pool) Request(now time.Duration) Request {
	p.mu.Lock()
	defer p.mu.Unlock()
	request := Request{Borrower: p.self, Needs: map[string]float64{}, Own: p.own.Fraction}
	for site, link := range p.links {
		if now < link.wantedUntil {
			request.Links = append(request.Links, site)
		}
		if site != budget.Egress && link.need > 0 {
			request.Needs[site] = min(link.need, link.latest.Budget/8)
		}
	}
	return request
}

// Lend answers another node's request. Those that ask for one link get equal parts of what can be spared.
func (p *Pool) Lend(now time.Duration, request Request) Grant {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.forgetLapsed(now)
	if p.borrowers[request.Borrower] == nil {
		p.borrowers[request.Borrower] = &borrower{}
	}
	asker := p.borrowers[request.Borrower]
	asker.links, asker.askedAt = request.Links, now
	if p.own.Until <= now {
		return Grant{}
	}

	parts := linkParts{}
	for _, site := range request.Links {
		if part := partFor(asker, maps.Values(p.borrowers), site, p.spare(now, site, request)); part > 0 {
			parts[site] = part
			p.links[site].slowedUntil = p.own.Until + budget.Window
		}
	}
	asker.grants = append(asker.grants, grant{parts: parts, until: p.own.Until})
	p.enforce(p.share(now))
	lasts := time.Duration(float64(p.own.Until-now) * clockMargin)
	return Grant{Lender: p.self, Parts: parts, Lasts: lasts, FormerHolders: p.formerLeaders() + 1}
}

func (p *Pool) spare(now time.Duration, site string, request Request) float64 {
	link := p.links[site]
	if link == nil || now < link.wantedUntil {
		return 0
	}
	return p.own.Fraction * float64(keptSteps-max(link.kept, p.keptToCatchUp(site, request))) / keptSteps
}

// keptToCatchUp returns how many steps of a budget the node's catching up keeps from a borrower.
//
// It keeps all of a link, which is its equal part of that region's. Of the egress it keeps what the borrower's needs
// in other regions leave, and one step as its floor.
func (p *Pool) keptToCatchUp(site string, request Request) int {
	link := p.links[site].latest
	if !link.CatchingUp {
		return 0
	}
	need := 0.0
	for other, needed := range request.Needs {
		if site == budget.Egress && p.links[other] != nil && !p.links[other].latest.CatchingUp {
			need += needed
		}
	}
	// What is left of the whole budget is spread over the shares of all nodes but the borrower.
	left := precedence.Left(link.Budget/8, need, 0)
	if left >= 1-request.Own {
		return keptSteps
	}
	return max(int(keptSteps*left/(1-request.Own)), 1)
}

// partFor returns an asker's equal part of what can be spared of a link, as far as the other borrowers do not hold that still.
func partFor(asker *borrower, all iter.Seq[*borrower], site string, spare float64) float64 {
	askers, free := 0, spare
	for b := range all {
		if slices.Contains(b.links, site) {
			askers++
		}
		if b != asker {
			free -= greatest(b.grants...)[site]
		}
	}
	return roundDown(min(spare/float64(askers), free))
}

// Borrow takes a lender's answer to a request that was made at some time. The next SetOwn puts it in force.
//
// A smaller grant need not bind sooner: its lender leaves the last one alone until that has lapsed.
func (p *Pool) Borrow(askedAt time.Duration, granted Grant) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(granted.Parts) > 0 {
		p.borrowed[granted.Lender] = borrowing{grant{parts: granted.Parts, until: askedAt + granted.Lasts}, granted.FormerHolders}
	}
}

// SlowedByLending reports whether the node may be sending less than its share to a site only because it has lent that.
func (p *Pool) SlowedByLending(now time.Duration, site string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	slowed := func(link *pooledLink) bool { return link != nil && now < link.slowedUntil }
	return slowed(p.links[site]) || slowed(p.links[budget.Egress])
}

func (p *Pool) forgetLapsed(now time.Duration) {
	for id, b := range p.borrowers {
		b.grants = unlapsed(b.grants, now)
		if len(b.grants) == 0 && now-b.askedAt > 2*RetryEvery {
			delete(p.borrowers, id)
		}
	}
	// A grant that is about to lapse would take the node's own share with it.
	maps.DeleteFunc(p.borrowed, func(_ uint64, b borrowing) bool { return b.until <= now+AskEvery })
}

func (p *Pool) lent() linkParts {
	sum := linkParts{}
	for _, b := range p.borrowers {
		for site, part := range greatest(b.grants...) {
			sum[site] += part
		}
	}
	return sum
}

func (p *Pool) formerLeaders() int {
	if p.own.SoleHolder {
		return 0
	}
	return max(p.own.FormerHolders, 1)
}

// share returns what the node may spend.
func (p *Pool) share(now time.Duration) budget.Share {
	share := p.own
	share.Subleased, share.Borrowed = linkParts{}, linkParts{}
	for site, part := range p.lent() {
		share.Subleased[site] = -part
	}
	holders := p.formerLeaders()
	for _, link := range p.links {
		if now < link.slowedUntil {
			holders = p.formerLeaders() + 1
		}
	}
	for _, b := range p.borrowed {
		share.Until = min(share.Until, b.until)
		holders = max(holders, b.formerHolders)
		for site, part := range b.parts {
			share.Borrowed[site] += part
		}
	}
	share.FormerHolders, share.SoleHolder = holders, holders == 0
	return share
}

// roundDown makes parts add up exactly, in any order. A sum that wavered in its last bit would look like a rise in rate, and never settle.
func roundDown(part float64) float64 {
	const grain = 1 << 20
	return math.Floor(part*grain) / grain
}
