package share

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/loan"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// A shard's relays own equal shares, but a partition travels whole. If the shard forwards three partitions
// on a link, one relay has two of them. So an owner subleases what it can spare of each link to its borrower.
// A dense layer travels whole too. While the borrower's would be late, an owner that is not busy itself grants all that it may.
//
// A sublease is carved out of the owner's own lease, and needs no agreement on routes or budgets:
//
//   - the owner stops spending a part before it grants it, and until every grant of it has lapsed;
//   - a grant ends no later than the lease that it came from;
//   - an owner that has just started assumes that its last life granted all that it could.
//
// So whatever either relay believes of the other's load, the two spend no more than they could without subleases.

const (
	// mostSubleased is how much of its lease an owner may grant. With the rest and [loan.Kept] it acknowledges
	// what it receives, and begins to feed a new subscriber while it waits for its grants to lapse.
	mostSubleased = 0.75
	// clockMargin shortens a grant, since the tenant times it on a clock that may run slower than the owner's.
	clockMargin = 0.99
)

// linkParts has a fraction of each link's budget, by the site at the far end. It is never changed once made.
type linkParts = map[string]float64

// grant is a sublease, and when it ends on the clock of the relay that holds this record.
type grant struct {
	parts linkParts
	until time.Duration
}

// Load is what a relay has to send on the links out of its region. It is never changed once made.
type Load struct {
	// Partitions is how many it feeds to each site.
	Partitions map[string]uint32
	// LateLayers lists the sites to which its dense layers would be late, and Busy those to which it has a long backlog of any kind.
	LateLayers, Busy []string
}

// onWire returns a grant as the answer to a ping that arrived at some time, or nil if it grants nothing.
func (g grant) onWire(ping uint64, arrived time.Duration, list uint64) *wire.Sublease {
	if len(g.parts) == 0 || g.until <= arrived {
		return nil
	}
	lasts := float64((g.until - arrived).Microseconds()) * clockMargin
	return &wire.Sublease{Ping: ping, LastsUs: uint64(lasts), List: list, Parts: g.parts}
}

// endOf returns when a peer's grant, which cannot last longer than some time, ends on this node's clock.
func endOf(granted *wire.Sublease, peer *replica.Peer, longest time.Duration) time.Duration {
	return peer.SentAt(granted.Ping) + time.Duration(min(granted.LastsUs, uint64(longest.Microseconds())))*time.Microsecond
}

func unlapsed(grants []grant, now time.Duration) []grant {
	return slices.DeleteFunc(grants, func(g grant) bool { return g.until <= now })
}

// greatest returns the most that the holder of some grants may be spending. It holds one at a time, so they do not add up.
func greatest(grants ...grant) linkParts {
	most := linkParts{}
	for _, g := range grants {
		for site, part := range g.parts {
			most[site] = max(most[site], part)
		}
	}
	return most
}

// mostGranted returns how much of each link an owner with some part of them may grant, to all others together.
func mostGranted(ownPart float64) float64 { return mostSubleased * (1 - loan.Kept) * ownPart }

// reservation is the parts of its share that an owner sets aside for one other node.
type reservation struct {
	// spare is what the latest call of setSpare was given, and grantable is what the call before was.
	// Only the second may be granted: the share that leaves out the first may not have reached the limiter yet.
	spare, grantable linkParts
	granted          []grant
}

func (r *reservation) setSpare(now time.Duration, spare linkParts) {
	r.grantable, r.spare = r.spare, spare
	r.granted = unlapsed(r.granted, now)
}

// parts returns what the owner must not spend.
func (r *reservation) parts() linkParts {
	return greatest(append(slices.Clip(r.granted), grant{parts: r.spare}, grant{parts: r.grantable})...)
}

// grant answers a ping, which arrived at some time, with a grant that ends at another.
func (r *reservation) grant(ping uint64, arrived, until time.Duration, list uint64) *wire.Sublease {
	g := grant{parts: r.grantable, until: until}
	sublease := g.onWire(ping, arrived, list)
	if sublease != nil {
		r.granted = append(r.granted, g)
	}
	return sublease
}

// withdraw grants nothing more until the next calls of setSpare.
func (r *reservation) withdraw() { r.spare, r.grantable = nil, nil }

// sublessor is the owner's side.
type sublessor struct {
	// tenantLoad is what the borrower last said of its load, at heardAt.
	tenantLoad Load
	heardAt    time.Duration
	reservation
}

// due returns the parts of its lease that the owner should leave to its borrower. It is given the
// owner's load, and its own and its borrower's parts of the links.
func (s *sublessor) due(now time.Duration, load Load, ownPart, tenantPart float64) linkParts {
	if now > s.heardAt+loan.Term {
		s.tenantLoad = Load{}
	}
	due := linkParts{}
	for site, theirs := range s.tenantLoad.Partitions {
		if theirs == 0 {
			continue
		}
		ours := float64(load.Partitions[site])
		if slices.Contains(s.tenantLoad.LateLayers, site) && !slices.Contains(load.Busy, site) {
			ours = 0
		}
		needed := (ownPart + tenantPart) * ours / (ours + float64(theirs))
		if needed < ownPart {
			due[site] = min(ownPart-needed, mostGranted(ownPart))
		}
	}
	return due
}
