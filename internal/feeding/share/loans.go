package share

import (
	"math"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/feeding/loan"
	"github.com/larkfeed/freshet/internal/feeding/mux"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// Package loan has the rules by which a relay borrows a share, and why no share has two spenders.
// This file carries its votes: each answers a ping, in the header of a frame.

// voter is a node's votes on the relays' shares.
type voter struct {
	// votes is by the share's owner. The node has been a voter since one time, and is until another.
	votes        map[string]*loan.Vote
	since, until time.Duration
}

func (v *voter) voteUntil(now, until time.Duration) {
	if now >= v.until { // another node may have voted meanwhile
		v.votes = map[string]*loan.Vote{}
		v.since = now
	}
	v.until = until
}

// resign ends the voting. If the node votes again, it first waits out all that it has promised, as a new voter does.
func (v *voter) resign() { v.until = 0 }

func (v *voter) voteOn(owner string) *loan.Vote {
	if v.votes[owner] == nil {
		v.votes[owner] = loan.NewVote(v.since)
	}
	return v.votes[owner]
}

// mayAnswer reports whether a frame may carry a vote for a peer. A vote goes
// with a ping of our own, so that it costs no packet, and only to a relay that imports something.
func (v *voter) mayAnswer(peer *replica.Peer, turn mux.Turn, frame *wire.Frame) bool {
	voting := max(turn.Now, turn.PingArrived) < v.until
	return voting && frame.Ping != 0 && turn.Ping != 0 && peer.Remote.Role == replica.Relay && peer.Offered().AtWork()
}

// Witness is an origin node's part in the loans. It is safe for concurrent use.
type Witness struct {
	mu sync.Mutex
	// divisions is by region. For one that is not there yet, first stands in.
	divisions map[string]Division
	first     Division
	voter     voter
	// brokers has one for each of the divisions.
	brokers map[string]*broker
}

// NewWitness returns a witness that does not vote yet. It goes by lenders until it is given a region's division.
func NewWitness(lenders Lenders) *Witness {
	return &Witness{divisions: map[string]Division{}, first: Division{Lenders: lenders}, brokers: map[string]*broker{}}
}

// Hooks joins the witness to a node's connections.
func (w *Witness) Hooks() replica.PeerHooks {
	return replica.PeerHooks{WriteHeader: w.writeHeader, ReadHeader: w.readBrokerage}
}

// VoteUntil says that this origin node, and no other, is the witness from now until some time.
func (w *Witness) VoteUntil(now, until time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.voter.voteUntil(now, until)
}

// SetDivision follows the catalog.
func (w *Witness) SetDivision(region string, division Division) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.brokers[region] == nil {
		w.brokers[region] = newBroker()
	}
	if division.List != w.divisions[region].List {
		w.voter.resign()
		clear(w.brokers[region].releases)
	}
	w.divisions[region] = division
}

func (w *Witness) writeHeader(peer *replica.Peer, turn mux.Turn, frame *wire.Frame) {
	w.mu.Lock()
	defer w.mu.Unlock()
	division, recorded := w.divisions[peer.Remote.Site]
	if !recorded {
		division = w.first
	}
	lender, lends := division.Lenders[peer.Remote.Name]
	if !lends || !w.voter.mayAnswer(peer, turn, frame) {
		return
	}
	own := w.voter.voteOn(peer.Remote.Name).ForOwner(turn.PingArrived)
	borrowed := lender != "" && w.voter.voteOn(lender).ForBorrower(turn.PingArrived)
	if own || borrowed {
		frame.Backing = &wire.Backing{Ping: turn.Ping, Own: own, Borrowed: borrowed, List: division.List}
	}
	w.writeBrokerage(peer, turn, frame)
}

// Loans is a relay's part: it holds leases on its own share and on the one that it
// may borrow, and is a voter on the second. It is safe for concurrent use.
type Loans struct {
	self string

	mu sync.Mutex
	// coming is the division once the change of relays that is under way is over.
	present, coming Division
	voter           voter
	// The relay is backed until these times for its own share, and for the one that it may borrow.
	ownUntil, borrowedUntil time.Duration
	// informants are the connected nodes of other sites that keep the relay's catalog up to date.
	informants map[*replica.Peer]bool
	// informedAt is when the relay sent the last ping that one of them has answered.
	informedAt time.Duration

	load Load
	// sublessor has what the relay grants to its borrower, and rented what its lender has granted to it.
	sublessor sublessor
	rented    grant
	brokered  brokered
	// earlierSubleasesEnd and earlierReleasesEnd are when all that the relay's last life granted has lapsed. They are zero until the first call of Share.
	earlierSubleasesEnd, earlierReleasesEnd time.Duration
}

// NewLoans returns the loans of the named relay. It goes by lenders until it is given a division.
func NewLoans(self string, lenders Lenders) *Loans {
	first := Division{Lenders: lenders}
	return &Loans{self: self, present: first, coming: first, informants: map[*replica.Peer]bool{}}
}

// SetDivision follows the catalog; see [Divide].
func (l *Loans) SetDivision(present, coming Division) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if present.List != l.present.List || present.Lenders[l.self] != l.present.Lenders[l.self] {
		l.ownUntil, l.borrowedUntil = 0, 0
		l.rented, l.brokered.rented = grant{}, grant{}
		l.sublessor.withdraw()
		l.brokered.released.withdraw()
		l.voter.resign()
	}
	l.present, l.coming = present, coming
}

// SetLoad says what the relay has to send to other sites.
func (l *Loans) SetLoad(load Load) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.load = load
}

// mayBack reports whether a borrower's word is enough for the owner of a share. It is
// not if the change that is under way will give that share another size or another borrower.
// The two could miss the end of the change together, and go on spending what the witness has divided anew.
func (l *Loans) mayBack(borrower, owner string) bool {
	unchanged := l.coming.Lenders[borrower] == owner && l.coming.Parts[owner] == l.present.Parts[owner]
	return l.present.Lenders[borrower] == owner && unchanged
}

// Hooks joins the loans to a node's connections.
func (l *Loans) Hooks() replica.PeerHooks {
	return replica.PeerHooks{WriteHeader: l.writeHeader, ReadHeader: l.readHeader, Disconnected: l.disconnected}
}

// Share returns what the relay may spend of its region's budgets, if the region has so many senders.
// A lease that is about to lapse is left out, so as not to cut the other short.
// The caller must put each share in force before it asks for the next.
func (l *Loans) Share(now time.Duration, senders int) budget.Share {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.voter.voteUntil(now, math.MaxInt64)
	share := budget.Share{Senders: senders, Until: now + loan.Term}
	lender, imports := l.present.Lenders[l.self]
	// A relay that has been removed, or may have been without knowing it, is perhaps no longer counted
	// by the others. It imports nothing, so it can do with the floor that every sender has.
	if imports && len(l.informants) > 0 {
		share.Kept = loan.Kept / float64(senders)
	}
	soon := now + loan.Term/10
	lease, reserved := l.ownLease(now, senders)
	share.Subleased = map[string]float64{}
	if l.ownUntil > soon {
		share.Fraction += lease
		share.Until = min(share.Until, l.ownUntil)
		for site, part := range reserved {
			share.Subleased[site] -= min(part, lease)
		}
	}
	addRented := func(rented grant, most float64) {
		if rented.until <= soon {
			return
		}
		share.Until = min(share.Until, rented.until)
		for site, part := range rented.parts {
			if part > 0 { // and so not NaN
				share.Subleased[site] += min(part, most)
			}
		}
	}
	addRented(l.rented, l.present.part(lender, senders))
	addRented(l.brokered.rented, 1)
	if l.brokered.rented.until > now || len(l.brokered.released.granted) > 0 {
		l.brokered.movedUntil = now + budget.Window
	}
	if now < l.brokered.movedUntil {
		share.FormerHolders = brokeredHolders
	}
	if l.borrowedUntil > soon && l.voter.voteOn(lender).ForBorrower(now) {
		share.Fraction += (1 - loan.Kept) * l.present.part(lender, senders)
		share.Until = min(share.Until, l.borrowedUntil)
	}
	return share
}

// ownLease returns the fraction that backing for its own share gives the relay, and what it must leave of that to others.
func (l *Loans) ownLease(now time.Duration, senders int) (lease float64, reserved linkParts) {
	if l.earlierSubleasesEnd == 0 {
		l.earlierSubleasesEnd, l.earlierReleasesEnd = now+loan.Bond, now+releaseTerm
	}
	ownPart := l.present.part(l.self, senders)
	lease = (1 - loan.Kept) * ownPart
	if now < l.earlierSubleasesEnd || now < l.earlierReleasesEnd && l.present.needsBroker() {
		return lease * (1 - mostSubleased), nil
	}
	tenantPart := l.present.part(l.present.borrowerOf(l.self), senders)
	// Subleases and releases together stay within what a restarted relay assumes. The borrower comes first, once releases have lapsed.
	most, due := mostGranted(ownPart), l.sublessor.due(now, l.load, ownPart, tenantPart)
	spare, released := linkParts{}, l.brokered.released.parts()
	for site, part := range due {
		if part = min(part, most-released[site]); part > 0 {
			spare[site] = part
		}
	}
	l.sublessor.setSpare(now, spare)
	reserved = l.sublessor.parts()
	l.brokered.released.setSpare(now, l.brokered.toRelease(now, l.load, most, func(site string) float64 { return max(due[site], reserved[site]) }))
	for site, part := range l.brokered.released.parts() {
		reserved[site] += part
	}
	return lease, reserved
}

func (l *Loans) writeHeader(peer *replica.Peer, turn mux.Turn, frame *wire.Frame) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writeBacking(peer, turn, frame)
	l.writeSublease(peer, turn, frame)
	l.writeBrokerage(peer, turn, frame)
}

// writeSublease tells the relay's lender of its load, and grants its borrower what it can spare.
func (l *Loans) writeSublease(peer *replica.Peer, turn mux.Turn, frame *wire.Frame) {
	if l.present.Parts == nil || frame.Ping == 0 || peer.Remote.Role != replica.Relay {
		return
	}
	if l.present.Lenders[l.self] == peer.Remote.Name {
		frame.Forwarding = &wire.Forwarding{Partitions: l.load.Partitions, LateLayers: l.load.LateLayers}
	}
	if l.present.Lenders[peer.Remote.Name] == l.self && turn.Ping != 0 {
		frame.Sublease = l.sublessor.grant(turn.Ping, turn.PingArrived, l.ownUntil, l.present.List)
	}
}

// readSublease is the other end of writeSublease.
func (l *Loans) readSublease(now time.Duration, peer *replica.Peer, frame *wire.Frame) {
	if l.present.Parts == nil {
		return
	}
	if frame.Forwarding != nil && l.present.Lenders[peer.Remote.Name] == l.self {
		l.sublessor.tenantLoad = Load{Partitions: frame.Forwarding.Partitions, LateLayers: frame.Forwarding.LateLayers}
		l.sublessor.heardAt = now
	}
	sublease := frame.Sublease
	if sublease.GetPing() != 0 && sublease.List == l.present.List && l.present.Lenders[l.self] == peer.Remote.Name {
		l.rented = grant{parts: sublease.Parts, until: endOf(sublease, peer, loan.Term)}
	}
}

// writeBacking backs the relay whose share this one may borrow, unless it has borrowed it.
func (l *Loans) writeBacking(peer *replica.Peer, turn mux.Turn, frame *wire.Frame) {
	owner := peer.Remote.Name
	if l.present.Lenders[l.self] != owner || !l.voter.mayAnswer(peer, turn, frame) {
		return
	}
	if l.voter.voteOn(owner).ForOwner(turn.PingArrived) && l.mayBack(l.self, owner) {
		frame.Backing = &wire.Backing{Ping: turn.Ping, Own: true, List: l.present.List}
	}
}

func (l *Loans) readHeader(now time.Duration, peer *replica.Peer, frame *wire.Frame) {
	if peer.Remote.Role == replica.Host { // it may go by any name
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !peer.Local() && !peer.Closed() && (peer.Remote.Role == replica.Origin || frame.Catalog != nil) {
		l.informants[peer] = true
	}
	if l.informants[peer] && frame.Echo != 0 {
		l.informedAt = max(l.informedAt, peer.SentAt(frame.Echo))
	}
	l.readSublease(now, peer, frame)
	l.readBrokerage(now, peer, frame)
	backing := frame.Backing
	if backing.GetPing() == 0 || backing.List != l.present.List {
		return
	}
	until := peer.SentAt(backing.Ping) + loan.Term
	fromWitness := peer.Remote.Role == replica.Origin
	if !fromWitness && l.present.Parts != nil {
		// Two relays that are cut off together could back each other under a list that was replaced long ago.
		until = min(until, l.informedAt+loan.Term)
	}
	if backing.Own && (fromWitness || l.mayBack(peer.Remote.Name, l.self)) {
		l.ownUntil = max(l.ownUntil, until)
	}
	if backing.Borrowed && fromWitness {
		l.borrowedUntil = max(l.borrowedUntil, until)
	}
}

func (l *Loans) disconnected(peer *replica.Peer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.informants, peer)
}
