package pacing

import (
	"slices"
	"testing"
)

const largeGrant = 600

// spreadAfterGrants returns how much more one of three groups gets than another, if every third grant is large.
func spreadAfterGrants(turns *Turns) int {
	got := make([]int, 3)
	for _, bytes := range slices.Repeat([]int{largeGrant, 40, 40}, 20) {
		group := turns.Next()
		got[group] += bytes
		turns.Wait(group, bytes)
	}
	return slices.Max(got) - slices.Min(got)
}

func TestGroupsStayLevelThoughGrantsDifferInSize(t *testing.T) {
	turns := NewTurns(3, largeGrant)
	for group := range 3 {
		turns.Wait(group, 0)
	}
	if spread := spreadAfterGrants(turns); spread > largeGrant {
		t.Errorf("one group got %d bytes more than another", spread)
	}
}

func TestAGroupThatWasAwayDoesNotGetEveryGrant(t *testing.T) {
	turns := NewTurns(3, largeGrant)
	turns.Wait(0, 0)
	turns.Wait(1, 0)
	spreadAfterGrants(turns)
	turns.Wait(2, 0)
	if spread := spreadAfterGrants(turns); spread > 3*largeGrant {
		t.Errorf("one group got %d bytes more than another", spread)
	}
}
