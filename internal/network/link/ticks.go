package link

import (
	"context"
	"runtime/debug"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
)

// hungAfter is how long a tick may take. A tick takes every copy's lock, and no call holds one for more than milliseconds.
// So a node whose tick never ends has a lock that will never be free, as after a flipped bit, and only a restart helps.
const hungAfter = 2 * time.Minute

// keepTicking ticks the node until ctx ends. It calls hung from another goroutine if a tick outlasts the limit.
func (x *Exchange) keepTicking(ctx context.Context, limit time.Duration, hung func()) {
	var watchdog clock.Watchdog
	go func() {
		if watchdog.AwaitStop(ctx, limit) {
			hung()
		}
	}()
	for now := range clock.Ticks(ctx, x.tickEvery()) {
		x.tick(now)
		x.ticks.Add(1)
		watchdog.Beat()
	}
}

// pingThroughSlowTicks wakes every session now and then, until ctx ends, as long as the ticks get anywhere.
//
// It is the end of a tick that wakes an idle connection for its ping. On a node that is short of cores, each of the tick's locks
// can take a good part of a second, and its peers would take it for dead. One whose tick hangs must still fall silent.
func (x *Exchange) pingThroughSlowTicks(ctx context.Context) {
	steps, ticks := x.tickSteps(), x.ticks.Load()
	for range clock.Ticks(ctx, silence/8) {
		stepsBefore, ticksBefore := steps, ticks
		if steps, ticks = x.tickSteps(), x.ticks.Load(); ticks != ticksBefore || steps == stepsBefore {
			continue
		}
		x.mu.Lock()
		for _, s := range x.sessions {
			signal(s.wake)
		}
		x.mu.Unlock()
	}
}

// crashAsHung does not try a clean stop, which would wait for the same lock.
func crashAsHung() {
	debug.SetTraceback("all")
	panic("this node has hung for " + hungAfter.String() + ": start it again, check its machine's memory, and report the stacks below")
}
