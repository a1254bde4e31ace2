package feed

import (
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// "Not found" is answered with the frontier, so a copy that served before its frontier had caught up could go backward.
func TestAReceiverIsNotRestoredWhileAnOverrideHoldsItsFrontierBack(t *testing.T) {
	p := newDeltaPair(t)
	receiver, request := p.to.Subscribe()
	first := request.Frontier
	p.to.restampedTo = row.Version(first + 10)
	for step, want := range []bool{false, true} {
		progress := &wire.Progress{From: first + 7*uint64(step), Advance: 7, Restored: true}
		if err := receiver.advance(Context{}, progress); err != nil {
			t.Fatal(err)
		}
		if receiver.Restored != want {
			t.Errorf("with the frontier %d, and its sender's at %d, restored is %v", p.to.Rows.Frontier, progress.From+7, receiver.Restored)
		}
	}
}
