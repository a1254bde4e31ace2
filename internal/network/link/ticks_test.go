package link

import (
	"context"
	"sync/atomic"
	"testing"
	"time"
)

func TestANodeIsHungOnlyOnceATickNeverEnds(t *testing.T) {
	t.Parallel()
	const limit = time.Second
	ctx, stop := context.WithTimeout(t.Context(), 30*limit)
	defer stop()
	began, hungAt := time.Now(), make(chan time.Duration, 1)
	x := &Exchange{tickEvery: func() time.Duration { return 10 * time.Millisecond }}
	x.tick = func(time.Duration) {
		if time.Since(began) > 2*limit {
			<-ctx.Done()
		}
	}
	x.keepTicking(ctx, limit, func() {
		hungAt <- time.Since(began)
		stop()
	})
	select {
	case after := <-hungAt:
		if after < 2*limit {
			t.Errorf("it was found hung after %v, while it was still ticking", after)
		}
	default:
		t.Error("it was never found hung")
	}
}

// Each of a busy relay's locks may take a while to get, and a tick needs them all.
func TestANodeKeepsPingingThroughASlowTickButNotThroughOneThatHangs(t *testing.T) {
	t.Parallel()
	var steps atomic.Uint64
	var hangs atomic.Bool
	release := make(chan struct{})
	defer close(release)
	slow := start(t, "a", "eu", anyPort, func(e *end) {
		e.tick = func(time.Duration) { <-release }
		e.tickSteps = func() uint64 {
			if hangs.Load() {
				return steps.Load()
			}
			return steps.Add(1)
		}
	})
	other := start(t, "b", "eu", anyPort)
	other.SetPeers([]Remote{slow.remote})
	const pingBytes, pings = 8, 3
	eventually(t, "pings on one connection", func() bool { return other.received.Load() > pings*pingBytes*other.opened.Load() })
	hangs.Store(true)
	eventually(t, "a silence", func() bool { return other.logged(errSilent.Error()) })
}
