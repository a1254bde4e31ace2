package group

import (
	"testing"
	"time"
)

// Tombstones go only once a checkpoint covers them, and a large node's round takes minutes.
func TestASlowRoundPutsTheNextOffOnlySoFar(t *testing.T) {
	for took, rest := range map[time.Duration]time.Duration{
		time.Millisecond: idleRest, time.Second: 100 * time.Second, 5 * time.Minute: 30 * time.Minute,
	} {
		r := rounds{ended: took}
		if r.rested(took+rest, 30*time.Minute) || !r.rested(took+rest+1, 30*time.Minute) {
			t.Errorf("after a round of %v, the rest is not %v", took, rest)
		}
	}
}
