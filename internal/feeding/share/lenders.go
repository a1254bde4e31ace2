package share

import (
	"maps"

	"github.com/larkfeed/freshet/internal/model/catalog"
)

// Lenders names, for each relay that needs backing to spend its share, the relay whose share it may borrow.
// That is "" for a relay that may borrow none.
type Lenders = map[string]string

// Recorded returns who may borrow from whom in some regions: now, and once their changes of relays are over.
// A relay that may not import now is not in the first, and gets no backing.
func Recorded(recorded *catalog.Catalog, regions []string) (present, coming Lenders) {
	present, coming = Lenders{}, Lenders{}
	for _, region := range regions {
		membership, _ := recorded.Membership(region)
		maps.Copy(present, membership.Relays.Predecessors())
		maps.Copy(coming, membership.Goal().Predecessors())
	}
	return present, coming
}

// borrowerOf returns the relay that may borrow an owner's share, or "".
func borrowerOf(lenders Lenders, owner string) string {
	for borrower, lender := range lenders {
		if lender == owner {
			return borrower
		}
	}
	return ""
}
