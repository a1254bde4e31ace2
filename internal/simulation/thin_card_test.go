package simulation

import (
	"testing"
	"time"
)

// A few rows of a large table are rewritten all the time, and the host's card carries half of their blocks.
// The relay's log could hold more than a bound of those. But a round of the raw rows takes under a second.
func TestAHostThatLosesGroundInTheLogIsSentItsRowsBeforeTheBound(t *testing.T) {
	t.Parallel()
	w := newForwardingWorld(t, 6)
	w.auditEvery = 0
	train, _ := w.smallSteps(80)
	w.run(target, train)
	w.localRate = w.blockRate(train) / 2
	w.stop(w.named("east-relay-1"))
	host := w.named("east-host-0")
	w.run(time.Minute, train, func() { w.expectReady(host) })
	w.startAllAndConverge()
}
