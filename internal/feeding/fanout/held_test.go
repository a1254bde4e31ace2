package fanout

import (
	"slices"
	"testing"
)

func TestPositionsWithAFlippedBitCoverNothing(t *testing.T) {
	held, wanted := HeldOf(Position{1, 5, 9}, Position{2, 7, 9}), HeldOf(Position{2, 7, 9})
	if !held.hasAny(wanted) || held.hasAny(HeldOf(Position{2, 8, 9}, Position{1, 5, 8}, Position{3, 0, 9})) {
		t.Fatal("sound positions cover the wrong ones")
	}
	for bit := range 8 * len(held) {
		flipped := slices.Clone(held)
		flipped[bit/8] ^= 1 << (bit % 8)
		if flipped.hasAny(wanted) || held.hasAny(flipped) || Held(nil).With(flipped) != nil {
			t.Errorf("bit %d goes unnoticed", bit)
		}
	}
	for length := range len(held) {
		if held[:length].hasAny(held) {
			t.Errorf("the first %d bytes are taken for positions", length)
		}
	}
}

func TestTheEpochLongestUnheardOfIsForgotten(t *testing.T) {
	var held Held
	for branch := range Branch(3 * mostHeld) {
		held = held.With(HeldOf(Position{100, 1, 9})).With(HeldOf(Position{branch, 1, 9}))
	}
	if count := len(slices.Collect(held.All())); count != mostHeld {
		t.Errorf("%d positions are kept", count)
	}
	if !held.hasAny(HeldOf(Position{100, 1, 9})) || held.hasAny(HeldOf(Position{0, 1, 9})) {
		t.Error("the wrong branch was forgotten")
	}
}
