package simulation

import (
	"testing"
	"time"
)

// The relay's log could hold more than a bound of blocks. But a round of the raw rows takes about a second.
func TestAHostThatLosesGroundInTheLogIsSentItsRowsBeforeTheBound(t *testing.T) {
	t.Parallel()
	rewriteRowsBehindAThinCard(t, 80)
}

// A round takes about a third of the bound, which would be too long once the host had lagged for a target.
func TestAHostThatLosesGroundInTheLogHasTimeForALongRound(t *testing.T) {
	t.Parallel()
	rewriteRowsBehindAThinCard(t, 160)
}

// rewriteRowsBehindAThinCard expects a host to stay ready, though its card carries only half of the blocks of some rows that change all the time.
func rewriteRowsBehindAThinCard(t *testing.T, rows int) {
	w := newForwardingWorld(t, 6)
	w.auditEvery = 0
	train, _ := w.smallSteps(rows)
	w.run(target, train)
	w.localRate = w.blockRate(train) / 2
	w.stop(w.named("east-relay-1"))
	host := w.named("east-host-0")
	w.run(time.Minute, train, func() { w.expectReady(host) })
	w.startAllAndConverge()
}
