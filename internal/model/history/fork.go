package history

import (
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
)

// LastShared returns the last version that two positions are known to have from the same log.
// It is zero if they remember no term in common.
func LastShared(a, b Position) row.Version {
	places := make(map[Term]int, len(b.Terms))
	for j, term := range b.Terms {
		places[term] = j
	}
	for i, term := range slices.Backward(a.Terms) {
		if j, shared := places[term]; shared {
			return min(a.endOfTerm(i), b.endOfTerm(j))
		}
	}
	return 0
}

// endOfTerm returns the last version that the position has of one of its terms.
func (p Position) endOfTerm(i int) row.Version {
	if i+1 < len(p.Terms) {
		return min(p.Terms[i+1].After, p.Highest)
	}
	return p.Highest
}
