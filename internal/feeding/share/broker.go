package share

import (
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/loan"
	"github.com/larkfeed/freshet/internal/feeding/mux"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// A dense layer is in one shard, whose relays own only that shard's part of a link. The relays of other shards have
// no connection to them, but all have one to the witness. So the witness is their broker:
//
//  1. a relay tells it of the links on which its layers would be late;
//  2. it tells the region's other relays that those links are wanted;
//  3. each that is not busy there *releases* most of its share: it stops spending that, and then promises not to for a while;
//  4. the witness rents out what has been released.
//
// Invariant: a part of a link has one spender.
//
//   - A rental ends no later than the releases that it came from, and those that are in force add up to no more than the releases.
//   - To rent a part out is to back its owner. So the owner's borrower does not get it, from this witness or the next, until the rental has ended.
//
// See journal/bugs/1266-a-region-refuses-beside-idle-bandwidth.md.

const (
	// releaseTerm spans two exchanges of pings, where a lease spans one.
	releaseTerm = 2 * loan.Term
	// releaseIsNews is for how long a release is rented out. A dead owner's borrower waits that much longer for its share.
	releaseIsNews = loan.Term * 3 / 4
	// brokeredHolders is how many others may lately have held a part that has been released: its owner, and an earlier tenant.
	brokeredHolders = 2
)

// broker is the witness's books for one region.
type broker struct {
	// releases has each owner's latest, by its name.
	releases map[string]release
	// tenants is by connection, since two processes may go by one name.
	tenants map[*replica.Peer]*borrower
}

type release struct {
	grant
	heardAt time.Duration
}

func newBroker() *broker {
	return &broker{releases: map[string]release{}, tenants: map[*replica.Peer]*borrower{}}
}

// readBrokerage takes in what a relay wants, and what it releases.
func (w *Witness) readBrokerage(now time.Duration, peer *replica.Peer, frame *wire.Frame) {
	if frame.Brokerage == nil || peer.Remote.Role != replica.Relay {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	division, b := w.divisions[peer.Remote.Site], w.brokers[peer.Remote.Site]
	if !division.needsBroker() || !peer.Offered().AtWork() {
		return
	}
	b.forgetLapsed(now)
	var wanted []string
	released, parts := frame.Brokerage.Sublease, linkParts{}
	for site := range w.divisions {
		if slices.Contains(frame.Brokerage.Wanted, site) {
			wanted = append(wanted, site)
		}
		if part := released.GetParts()[site]; part > 0 { // and so not NaN
			parts[site] = roundDown(min(part, mostGranted(division.Parts[peer.Remote.Name])))
		}
	}
	if len(wanted) > 0 {
		if b.tenants[peer] == nil {
			b.tenants[peer] = &borrower{}
		}
		b.tenants[peer].links, b.tenants[peer].askedAt = wanted, now
	}
	if released.GetPing() != 0 && released.List == division.List {
		b.releases[peer.Remote.Name] = release{grant{parts: parts, until: endOf(released, peer, releaseTerm)}, now}
	}
}

// writeBrokerage answers a relay's ping. The witness's lock is held, and it may vote.
func (w *Witness) writeBrokerage(peer *replica.Peer, turn mux.Turn, frame *wire.Frame) {
	division, b := w.divisions[peer.Remote.Site], w.brokers[peer.Remote.Site]
	if !division.needsBroker() {
		return
	}
	b.forgetLapsed(turn.Now)
	if len(b.tenants) == 0 {
		return
	}
	frame.Brokerage = &wire.Brokerage{Wanted: b.wanted(peer)}
	if tenant := b.tenants[peer]; tenant != nil && len(tenant.links) > 0 {
		rental := b.rentOut(tenant, turn, func(owner string) bool { return w.voter.voteOn(owner).ForOwner(turn.PingArrived) })
		frame.Brokerage.Sublease = rental.onWire(turn.Ping, turn.PingArrived, division.List)
	}
}

// wanted lists the links that relays other than one are asking for.
func (b *broker) wanted(except *replica.Peer) (sites []string) {
	for peer, tenant := range b.tenants {
		if peer != except {
			sites = append(sites, tenant.links...)
		}
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

// rentOut gives a tenant an equal part of what has been released by the owners that the witness backs.
func (b *broker) rentOut(tenant *borrower, turn mux.Turn, backs func(owner string) bool) grant {
	released, rental := linkParts{}, grant{parts: linkParts{}, until: turn.PingArrived + loan.Term}
	for owner, r := range b.releases {
		if backs(owner) {
			rental.until = min(rental.until, r.until)
			for site, part := range r.parts {
				released[site] += part
			}
		}
	}
	for _, site := range tenant.links {
		if part := partFor(tenant, maps.Values(b.tenants), site, released[site]); part > 0 {
			rental.parts[site] = part
		}
	}
	tenant.grants = append(tenant.grants, rental)
	return rental
}

func (b *broker) forgetLapsed(now time.Duration) {
	// A release that is about to lapse would cut the whole rental short.
	maps.DeleteFunc(b.releases, func(_ string, r release) bool { return now > r.heardAt+releaseIsNews || r.until < now+loan.Term/2 })
	maps.DeleteFunc(b.tenants, func(_ *replica.Peer, tenant *borrower) bool {
		if now > tenant.askedAt+loan.Term {
			tenant.links = nil
		}
		tenant.grants = unlapsed(tenant.grants, now)
		return len(tenant.links) == 0 && len(tenant.grants) == 0
	})
}

// brokered is a relay's side.
type brokered struct {
	// wanted is the links that broker last asked the relay for, at wantedAt.
	wanted   []string
	wantedAt time.Duration
	broker   *replica.Peer
	released reservation
	rented   grant
	// movedUntil is a Window after the relay last had a part released or rented.
	movedUntil time.Duration
}

// toRelease returns what the relay can release, if it may grant so much of each link in all and keeps some of that for its borrower.
func (b *brokered) toRelease(now time.Duration, load Load, most float64, forBorrower func(site string) float64) linkParts {
	parts := linkParts{}
	for _, site := range b.wanted {
		if part := roundDown(most - forBorrower(site)); part > 0 && now <= b.wantedAt+loan.Term && !slices.Contains(load.Busy, site) {
			parts[site] = part
		}
	}
	return parts
}

// writeBrokerage tells every origin node of the relay's late layers, since any may be the witness, and answers the one that is.
func (l *Loans) writeBrokerage(peer *replica.Peer, turn mux.Turn, frame *wire.Frame) {
	if !l.present.needsBroker() || frame.Ping == 0 || peer.Remote.Role != replica.Origin {
		return
	}
	said := &wire.Brokerage{Wanted: l.load.LateLayers}
	if peer == l.brokered.broker && turn.Ping != 0 {
		said.Sublease = l.brokered.released.grant(turn.Ping, turn.PingArrived, turn.PingArrived+releaseTerm, l.present.List)
	}
	if len(said.Wanted) > 0 || said.Sublease != nil {
		frame.Brokerage = said
	}
}

// readBrokerage is the other end of the witness's writeBrokerage.
func (l *Loans) readBrokerage(now time.Duration, peer *replica.Peer, frame *wire.Frame) {
	if frame.Brokerage == nil || peer.Remote.Role != replica.Origin {
		return
	}
	b := &l.brokered
	b.wanted, b.wantedAt, b.broker = frame.Brokerage.Wanted, now, peer
	if rental := frame.Brokerage.Sublease; rental.GetPing() != 0 && rental.List == l.present.List {
		b.rented = grant{parts: rental.Parts, until: endOf(rental, peer, loan.Term)}
	}
}
