package fanout

import "maps"

// trailLength is how many of a branch's positions a copy remembers. A block that comes a second time,
// and more than so many blocks late, is not recognised. That costs a failed run and no row.
const trailLength = 8192

// trails is the positions that a copy has lately held, so that it can tell a block that it has had from one that only has its index.
type trails map[Branch]*trail

// trail has the sum of each position at its distance from the first, modulo trailLength. It grows as it fills.
type trail struct {
	first uint32
	sums  []uint32
}

func (t *trail) slot(p Position) int { return int((p.Index - t.first) % trailLength) }

// add remembers a position. Branches of which the copy no longer holds any are forgotten.
func (ts trails) add(p Position, held Held) {
	t := ts[p.Branch]
	if t == nil {
		maps.DeleteFunc(ts, func(branch Branch, _ *trail) bool {
			_, kept := held.in(branch)
			return !kept
		})
		t = &trail{first: p.Index}
		ts[p.Branch] = t
	}
	if p.Index < t.first {
		return
	}
	if lacking := t.slot(p) + 1 - len(t.sums); lacking > 0 {
		t.sums = append(t.sums, make([]uint32, lacking)...)
	}
	t.sums[t.slot(p)] = p.Sum
}

// has is right but for one chance in 2^32 that the slot has another position with the same sum.
func (ts trails) has(p Position) bool {
	t := ts[p.Branch]
	return t != nil && t.slot(p) < len(t.sums) && t.sums[t.slot(p)] == p.Sum
}
