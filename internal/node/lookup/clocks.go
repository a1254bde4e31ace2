package lookup

import (
	"context"
	"fmt"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/freeze"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/network/admission"
	"github.com/larkfeed/freshet/internal/network/port"
)

// pollForMarkEvery is how often a call that waits for a fresh proof looks for it.
const pollForMarkEvery = 20 * time.Millisecond

// callClock is the node's clock as one call must read it: ahead by any jump that has not been settled; see package freeze.
type callClock struct{ jump time.Duration }

func (c callClock) now() time.Duration { return clock.Now() + c.jump }

// clockFor compares the node's clock with that of a call which has just arrived.
// If a jump alone would make the node refuse, the call first waits for the next mark from the origin.
func (s *Service) clockFor(ctx context.Context, arrived time.Duration, callerMicros int64) (callClock, error) {
	held := s.rows.Load()
	if held == nil {
		return callClock{}, s.Refuse(s.waiting())
	}
	freezes := held.Node.Replica.Freezes()
	jump := freezes.ForCaller(port.CallerClock(ctx), arrived, freeze.Micros(callerMicros))
	if jump.By == 0 || !held.staleOnlyBy(jump.By, arrived) {
		return callClock{jump.By}, nil
	}
	for !freezes.Settled(jump) {
		if jump.Overdue(clock.Now()) || !clock.Sleep(ctx, pollForMarkEvery) {
			return callClock{}, s.Refuse(fmt.Errorf("the caller's clock or another has jumped %v ahead, so the host may have been frozen, "+
				"and it has not heard from the origin since: check the link to the origin, and the machines' clocks", jump.By.Round(time.Second)))
		}
	}
	admission.From(ctx).Requeue()
	return callClock{}, nil
}

// staleOnlyBy reports whether some copy is ready, and would not be if a jump were lost time.
func (r *shardRows) staleOnlyBy(jump, now time.Duration) bool {
	jump -= r.Node.Replica.Freezes().ForReadiness() // Ready adds that much itself
	for _, p := range r.holds {
		if r.copies[p].Ready(now+jump) != nil && r.copies[p].Ready(now) == nil {
			return true
		}
	}
	return false
}
