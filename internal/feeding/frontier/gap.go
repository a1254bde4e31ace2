package frontier

import (
	"cmp"
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Gap says that a group's log issued no version between two that it did. A copy that
// has reached a version inside one has followed another log. Package lineage has the reasoning.
type Gap struct{ After, Before row.Version }

// Gaps is in rising order.
type Gaps []Gap

// Hold reports whether a version lies inside one of the gaps.
func (gaps Gaps) Hold(version row.Version) bool {
	return slices.ContainsFunc(gaps, func(g Gap) bool { return g.After < version && version < g.Before })
}

// travellingGaps is how many of the newest gaps go down the feeds. Each costs about ten bytes at the start of every session.
const travellingGaps = 8

// With returns the newest few of both lists. A gap stays true, so any sender's can be added.
func (gaps Gaps) With(more Gaps) Gaps {
	all := slices.DeleteFunc(slices.Concat(gaps, more), func(g Gap) bool { return g.Before <= g.After })
	slices.SortFunc(all, func(a, b Gap) int { return cmp.Or(cmp.Compare(a.After, b.After), cmp.Compare(a.Before, b.Before)) })
	all = slices.Compact(all)
	return all[max(0, len(all)-travellingGaps):]
}

// Encode returns the ends of the gaps in turn, each less the one before.
func (gaps Gaps) Encode() (steps []uint64) {
	var last row.Version
	for _, g := range gaps {
		steps = append(steps, uint64(g.After-last), uint64(g.Before-g.After))
		last = g.Before
	}
	return steps
}

// DecodeGaps is the inverse of Encode, for as many gaps as travel.
func DecodeGaps(steps []uint64) (gaps Gaps) {
	var last row.Version
	for ; len(steps) >= 2 && len(gaps) < travellingGaps; steps = steps[2:] {
		after := last + row.Version(steps[0])
		last = after + row.Version(steps[1])
		gaps = append(gaps, Gap{After: after, Before: last})
	}
	return gaps
}
