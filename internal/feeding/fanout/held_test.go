package fanout

import (
	"slices"
	"testing"
)

func TestPositionsWithAFlippedBitCoverNothing(t *testing.T) {
	held, wanted := HeldOf(Position{1, 5}, Position{2, 7}), HeldOf(Position{2, 7})
	if !held.CoversAny(wanted) || held.CoversAny(HeldOf(Position{2, 8}, Position{3, 0})) {
		t.Fatal("sound positions cover the wrong ones")
	}
	for bit := range 8 * len(held) {
		flipped := slices.Clone(held)
		flipped[bit/8] ^= 1 << (bit % 8)
		if flipped.CoversAny(wanted) || held.CoversAny(flipped) || Held(nil).With(flipped) != nil {
			t.Errorf("bit %d goes unnoticed", bit)
		}
	}
	for length := range len(held) {
		if held[:length].CoversAny(held) {
			t.Errorf("the first %d bytes are taken for positions", length)
		}
	}
}

func TestTheEpochLongestUnheardOfIsForgotten(t *testing.T) {
	var held Held
	for epoch := range Epoch(3 * mostHeld) {
		held = held.With(HeldOf(Position{100, 1})).With(HeldOf(Position{epoch, 1}))
	}
	if count := len(slices.Collect(held.All())); count != mostHeld {
		t.Errorf("%d positions are kept", count)
	}
	if !held.CoversAny(HeldOf(Position{100, 1})) || held.CoversAny(HeldOf(Position{0, 1})) {
		t.Error("the wrong epoch was forgotten")
	}
}
