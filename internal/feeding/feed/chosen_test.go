package feed

import (
	"math"
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// A sender that coded one row and removed the entry of another would let the frontier pass that one.
func TestABitThatFlipsInAChosenRowRemovesNoOtherEntry(t *testing.T) {
	for name, flip := range map[string]func(*chosenRow){
		"control": func(*chosenRow) {},
		"slot":    func(chosen *chosenRow) { chosen.Slot ^= 32 },
		"ticket":  func(chosen *chosenRow) { chosen.ticket ^= 32 },
	} {
		p, scratch := newDeltaPair(t), new(Scratch)
		p.publish(0, 64)
		sender := p.feed.Open(0, &wire.Subscribe{})
		chosen := p.feed.order.choose(0, Pace{Bytes: 1, BytesPerSecond: math.Inf(1)}, scratch)
		flip(&chosen[0])
		sent := sender.pack(0, chosen, scratch).GetRows() != nil
		if sound := name == "control"; sent != sound || p.from.Rows.Damaged() == sound || (p.feed.backlog.Len() < 64) != sound {
			t.Errorf("%s: sent is %v, damaged is %v, and %d rows are pending", name, sent, p.from.Rows.Damaged(), p.feed.backlog.Len())
		}
	}
}
