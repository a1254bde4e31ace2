package link

import (
	"context"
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
