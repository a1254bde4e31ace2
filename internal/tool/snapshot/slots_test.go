package snapshot

import (
	"math"
	"slices"
	"testing"
)

func TestEachIDGetsItsSlotAndEachRankItsSharedRow(t *testing.T) {
	rawIDs, slotOf := []uint64{70, 90, freeSlot, 1 << 62, freeSlot, freeSlot}, []uint64{1, 0, 2, 4, 3, 5}
	slots, ids, err := usedSlots(6, rawIDs, slotOf, []uint64{0, 3, 6, math.MaxUint64})
	if err != nil || !slices.Equal(slots, []int64{0, 1, 2, 4, 5}) || !slices.Equal(ids, []uint64{90, 70, freeSlot, 1 << 62, freeSlot - 1}) {
		t.Errorf("got the slots %v and the ids %v: %v", slots, ids, err)
	}
	for name, c := range map[string]struct{ slotOf, bounds []uint64 }{
		"a slot twice":         {[]uint64{1, 1, 2, 4, 3, 5}, []uint64{0, 6}},
		"a slot beyond":        {[]uint64{1, 9, 2, 4, 3, 5}, []uint64{0, 6}},
		"a missing rank":       {slotOf, []uint64{0, 3, 6, 9}},
		"a shared slot in use": {slotOf, []uint64{0, 2, 6}},
	} {
		if _, _, err := usedSlots(6, rawIDs, c.slotOf, c.bounds); err == nil {
			t.Errorf("a map with %s was taken", name)
		}
	}
}
