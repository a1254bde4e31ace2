package share

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/placement"
)

// Lenders names, for each relay that may be backed, the relay whose share it may borrow. That is "" if there is none.
type Lenders = map[string]string

// Division is how one list of relays divides the links out of its region.
//
// A share follows the partitions for which its relay is preferred. So a relay that is still
// joining, or that stands by for new shards, takes nothing from those that do the work.
//
// Backing counts only between nodes that go by the same list, and a voter that changes lists first
// waits until all that it has promised has lapsed. So two divisions of one link are never spent together.
type Division struct {
	// List identifies the list. It is zero until a region's importers first change.
	List    uint64
	Lenders Lenders
	// Parts has each relay's part of the links. They add up to 1. If it is nil, all of the site's senders have equal parts.
	Parts map[string]float64
}

// Divide returns the division among a region's importers, and that which will follow the change that is under way.
func Divide(membership placement.Membership, shape partition.Shape) (present, coming Division) {
	present, coming = divide(membership.Relays, shape), divide(membership.Goal(), shape)
	if membership.Stage == placement.Leaving || membership.TookOver != 0 {
		var text []byte
		for _, relay := range membership.Relays {
			text = fmt.Appendln(text, relay.Name, relay.Shard)
		}
		present.List = xxh3.Hash(text) | 1
	}
	return present, coming
}

func divide(relays placement.List, shape partition.Shape) Division {
	division := Division{Lenders: relays.Predecessors(), Parts: map[string]float64{}}
	for _, holders := range relays.Holders(shape) {
		if len(holders) > 0 {
			division.Parts[holders[0].Name] += 1 / float64(shape.Partitions)
		}
	}
	return division
}

// borrowerOf returns the relay that may borrow an owner's share, or "".
func (d Division) borrowerOf(owner string) string {
	for borrower, lender := range d.Lenders {
		if lender == owner {
			return borrower
		}
	}
	return ""
}

// needsBroker reports whether some relay that owns a part of the links is neither the lender nor the borrower of another; see broker.go.
func (d Division) needsBroker() bool { return len(d.Parts) > 2 }

// part returns a relay's part of the links, in a site that has so many senders.
func (d Division) part(relay string, senders int) float64 {
	if d.Parts == nil {
		return 1 / float64(senders)
	}
	return d.Parts[relay]
}
