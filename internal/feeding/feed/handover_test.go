package feed

import (
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// takeOver begins a new feed to the region's relay, and hands it the bases of the old feed.
func (r *region) takeOver() *hop {
	successor := r.connect(r.from.NewFeed(Options{Policy: priority.Priority, Delta: true}), r.relay, func(*wire.Subscribe) {})
	for successor.sender.Comparing() {
		successor.turn()
	}
	for handover := r.feed.HandOver(); !handover.Done(); {
		for _, base := range handover.Next(Pace{Bytes: 4 << 10}) {
			successor.sender.feed.Adopt(r.now, base)
		}
	}
	return successor
}

func TestASuccessorCodesAgainstTheBasesThatItIsHanded(t *testing.T) {
	r := newRegion(t)
	r.train(r.from, 0, 2, 0.001)
	r.from.Rows.Advance(2)
	r.takeOver().expectSent(SentRows{Own: deltaRows})
}

// A block with a wrong base would fail the test.
func TestASuccessorIgnoresBasesThatItsReceiverNoLongerHolds(t *testing.T) {
	r := newRegion(t)
	r.train(r.relay, 0, 2, 0.001) // from another sender
	r.train(r.from, 0, 3, 0.001)
	r.from.Rows.Advance(3)
	r.takeOver().drain()
}

func TestASiblingKeepsAnUnbrokenBeginningOfOneLayer(t *testing.T) {
	var partial PartialLayer
	for _, step := range []struct {
		what       string
		version    uint64
		offset     uint32
		data, want string
	}{
		{"the beginning", 1, 0, "ab", "ab"},
		{"a new session's beginning", 1, 0, "a", "ab"},
		{"an overlap", 1, 1, "bc", "abc"},
		{"a gap", 1, 4, "e", "abc"},
		{"the middle of another version", 2, 3, "z", "abc"},
		{"its beginning", 2, 0, "w", "w"},
	} {
		partial.Extend(Context{}, &wire.Piece{Version: step.version, Offset: step.offset, Data: []byte(step.data)})
		if got := string(partial.bytes); got != step.want {
			t.Fatalf("after %s, the sibling has %q and not %q", step.what, got, step.want)
		}
	}
}
