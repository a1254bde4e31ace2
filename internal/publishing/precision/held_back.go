package precision

import "slices"

// An origin that holds its trainers back sees fewer writes than they make. Grids that were fitted to those would fill the links
// as soon as it got through more. Its feeds would then keep backlogs, which make each row dearer, and so it would never catch up.
// See journal/overload-and-the-price-of-a-row.md.

const (
	// unseenShare is how much more a node that holds back is taken to be offered. If that is too little, its rate rises, and the next decision adds as much again.
	unseenShare = 1.0 / 3
	// Trainers must have waited at heldDecisions in a row, since a coarser grid leaves cold rows behind on it.
	heldDecisions = 3
)

// heldBack has Settings.HeldBack of the last few decisions, oldest first.
type heldBack [heldDecisions]float64

// offeredOverSeen takes in one decision's Settings.HeldBack, and returns how many times the measured writes the links must have room for.
// It is 1 while all rows are exact, so overload alone never begins to round.
func (h *heldBack) offeredOverSeen(share float64, tables []Table) float64 {
	copy(h[:], h[1:])
	h[len(h)-1] = share
	if !slices.ContainsFunc(tables, func(table Table) bool { return table.Auto && !table.Grid.Exact() }) {
		return 1
	}
	return 1 + unseenShare*slices.Min(h[:])
}
