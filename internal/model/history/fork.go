package history

import (
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
)

// LastShared returns the last version that two positions are known to have from the same log.
// It is zero if they remember no term in common.
//
// If one leader seems to have gone on from there in both, then it was rolled back while it ran, to some time in their last common term.
func LastShared(a, b Position) row.Version {
	places := make(map[Term]int, len(b.Terms))
	for j, term := range b.Terms {
		places[term] = j
	}
	for i, term := range slices.Backward(a.Terms) {
		if j, shared := places[term]; shared {
			last := min(a.endOfTerm(i), b.endOfTerm(j))
			if last < min(a.Highest, b.Highest) && areOfOneLeader(a.TermOf(last+1), b.TermOf(last+1)) {
				return term.After
			}
			return last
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
