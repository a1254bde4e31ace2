package share

import (
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/loan"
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

// sublessor is the owner's side.
type sublessor struct {
	// tenantLoad is what the borrower last said of its load, at heardAt.
	tenantLoad Load
	heardAt    time.Duration

	// spare is what the latest call of reserve found to spare, and grantable is what the call before did.
	// Only the second may be granted: the share that leaves out the first may not have reached the limiter yet.
	spare, grantable linkParts
	granted          []grant
}

// reserve returns the parts of its lease that the owner must not spend. It is given the
// owner's load, and its own and its borrower's parts of the links.
func (s *sublessor) reserve(now time.Duration, load Load, ownPart, tenantPart float64) linkParts {
	if now > s.heardAt+loan.Term {
		s.tenantLoad = Load{}
	}
	s.grantable, s.spare = s.spare, linkParts{}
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
			s.spare[site] = min(ownPart-needed, mostSubleased*(1-loan.Kept)*ownPart)
		}
	}
	s.granted = slices.DeleteFunc(s.granted, func(g grant) bool { return g.until <= now })
	reserved := maps.Clone(s.spare)
	for _, g := range append(slices.Clip(s.granted), grant{parts: s.grantable}) {
		for site, part := range g.parts { // the tenant holds one grant at a time, so they do not add up
			reserved[site] = max(reserved[site], part)
		}
	}
	return reserved
}

// grant answers a ping of the tenant's, which arrived at some time, out of a lease that ends at another.
func (s *sublessor) grant(ping uint64, arrived, leaseEnd time.Duration, list uint64) *wire.Sublease {
	if len(s.grantable) == 0 || leaseEnd <= arrived {
		return nil
	}
	s.granted = append(s.granted, grant{parts: s.grantable, until: leaseEnd})
	lasts := float64((leaseEnd - arrived).Microseconds()) * clockMargin
	return &wire.Sublease{Ping: ping, LastsUs: uint64(lasts), List: list, Parts: s.grantable}
}
