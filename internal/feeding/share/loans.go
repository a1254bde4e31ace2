package share

import (
	"math"
	"sync"
	"time"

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
	mu      sync.Mutex
	lenders Lenders
	voter   voter
}

// NewWitness returns a witness that does not vote yet.
func NewWitness(lenders Lenders) *Witness { return &Witness{lenders: lenders} }

// Hooks joins the witness to a node's connections.
func (w *Witness) Hooks() replica.PeerHooks { return replica.PeerHooks{WriteHeader: w.writeHeader} }

// VoteUntil says that this origin node, and no other, is the witness from now until some time.
func (w *Witness) VoteUntil(now, until time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.voter.voteUntil(now, until)
}

// SetLenders follows a change of relays.
func (w *Witness) SetLenders(lenders Lenders) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for owner, vote := range w.voter.votes {
		if borrowerOf(w.lenders, owner) != borrowerOf(lenders, owner) {
			vote.ChangeBorrower()
		}
	}
	w.lenders = lenders
}

func (w *Witness) writeHeader(peer *replica.Peer, turn mux.Turn, frame *wire.Frame) {
	w.mu.Lock()
	defer w.mu.Unlock()
	lender, lends := w.lenders[peer.Remote.Name]
	if !lends || !w.voter.mayAnswer(peer, turn, frame) {
		return
	}
	own := w.voter.voteOn(peer.Remote.Name).ForOwner(turn.PingArrived)
	borrowed := lender != "" && w.voter.voteOn(lender).ForBorrower(turn.PingArrived)
	if own || borrowed {
		frame.Backing = &wire.Backing{Ping: turn.Ping, Own: own, Borrowed: borrowed}
	}
	if borrowed {
		frame.Backing.Lender = lender
	}
}

// Loans is a relay's part: it holds leases on its own share and on the one that it
// may borrow, and is a voter on the second. It is safe for concurrent use.
type Loans struct {
	self string

	mu sync.Mutex
	// coming is what lenders will be once the change of relays that is under way is over.
	lenders, coming Lenders
	voter           voter
	// The relay is backed until these times for its own share, and for the one that it may borrow.
	ownUntil, borrowedUntil time.Duration
}

// NewLoans returns the loans of the named relay. lenders is as for NewWitness.
func NewLoans(self string, lenders Lenders) *Loans {
	return &Loans{self: self, lenders: lenders, coming: lenders}
}

// SetLenders follows a change of relays; see [Recorded].
func (l *Loans) SetLenders(present, coming Lenders) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if present[l.self] != l.lenders[l.self] {
		l.borrowedUntil = 0
		l.voter.until = 0 // it becomes a voter on another share, and must wait out what the last one promised
	}
	l.lenders, l.coming = present, coming
}

// staysBorrower reports whether one relay may borrow another's share, and still will after the present change.
//
// Only such a relay backs the owner. Otherwise the two could miss the end of the change
// together, and the owner would go on spending while the witness lent its share to the new borrower.
func (l *Loans) staysBorrower(borrower, owner string) bool {
	return l.lenders[borrower] == owner && l.coming[borrower] == owner
}

// Hooks joins the loans to a node's connections.
func (l *Loans) Hooks() replica.PeerHooks {
	return replica.PeerHooks{WriteHeader: l.writeHeader, ReadHeader: l.readHeader}
}

// Kept returns the part of its share that the relay may spend without backing. One that may not import keeps
// none: it needs no more than any node's floor, and relays that cannot hear it may have stopped counting it.
func (l *Loans) Kept() float64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, imports := l.lenders[l.self]; !imports {
		return 0
	}
	return loan.Kept
}

// Shares returns how many relays' shares of its region's budgets this relay may
// spend, beyond what it keeps, and until when. One that is about to lapse is left
// out, so as not to cut the other short.
func (l *Loans) Shares(now time.Duration) (shares float64, until time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.voter.voteUntil(now, math.MaxInt64)
	soon := now + loan.Term/10
	until = now + loan.Term
	if l.ownUntil > soon {
		shares += 1 - loan.Kept
		until = min(until, l.ownUntil)
	}
	if l.borrowedUntil > soon && l.voter.voteOn(l.lenders[l.self]).ForBorrower(now) {
		shares += 1 - loan.Kept
		until = min(until, l.borrowedUntil)
	}
	return shares, until
}

// writeHeader backs the relay whose share this one may borrow, unless it has borrowed it.
func (l *Loans) writeHeader(peer *replica.Peer, turn mux.Turn, frame *wire.Frame) {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, lends := l.lenders[peer.Remote.Name]
	if !lends || l.lenders[l.self] != peer.Remote.Name || !l.voter.mayAnswer(peer, turn, frame) {
		return
	}
	if l.voter.voteOn(peer.Remote.Name).ForOwner(turn.PingArrived) && l.staysBorrower(l.self, peer.Remote.Name) {
		frame.Backing = &wire.Backing{Ping: turn.Ping, Own: true}
	}
}

func (l *Loans) readHeader(_ time.Duration, peer *replica.Peer, frame *wire.Frame) {
	backing := frame.Backing
	if backing.GetPing() == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	fromWitness := peer.Remote.Role == replica.Origin
	fromBorrower := peer.Remote.Role == replica.Relay && l.staysBorrower(peer.Remote.Name, l.self) // a host may go by any name
	until := peer.SentAt(backing.Ping) + loan.Term
	if backing.Own && (fromWitness || fromBorrower) {
		l.ownUntil = max(l.ownUntil, until)
	}
	sameLender := backing.Lender == l.lenders[l.self] || backing.Lender == "" // an earlier release names none
	if backing.Borrowed && fromWitness && sameLender {
		l.borrowedUntil = max(l.borrowedUntil, until)
	}
}
