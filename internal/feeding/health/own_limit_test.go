package health

import (
	"testing"
	"time"
)

// TCP lets one connection drain while the other starves. Taking the second's rows from the first too would fill the network for good.
func TestNoRelayIsStuckForSlownessAfterRowsHavePiledUpAtTwoAtOnce(t *testing.T) {
	for _, both := range []bool{false, true} {
		view := NewNeighbourhood(target)
		for now := time.Duration(0); now < target; now += tick {
			a := Peer{Name: "a", Report: &Report{}, PilingUp: true, FallingBehind: true}
			b := Peer{Name: "b", Report: &Report{}, PilingUp: both && now < time.Second}
			view.Observe(now, []string{"a", "b"}, []Peer{a, b})
		}
		if stuck := len(view.Stuck()) > 0; stuck == both {
			t.Errorf("rows piled up at both: %v; stuck: %v", both, view.Stuck())
		}
	}
}
