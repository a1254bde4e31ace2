package e2e

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/larkfeed/freshet/client"
)

// Each refusal ends the group's stream. A publisher that paused before it opened the next would get seven a second.
func TestEveryOpenCallGetsItsRefusal(t *testing.T) {
	c := start(t, withUserLimits("max_norm: 100"))
	publisher := c.publisher("trainer")
	c.publishNorm(publisher, 7, 8, 10)
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
	defer cancel()
	receipts := make([]*client.Receipt, 100)
	for i := range receipts {
		var err error
		receipts[i], err = publisher.Submit(ctx, usersOfNorm(7, 8, 60000))
		c.must(err)
	}
	timedOut := 0
	for _, receipt := range receipts {
		_, err := receipt.Wait()
		if errors.Is(err, context.DeadlineExceeded) {
			timedOut++
		} else if _, isRefusal := errors.AsType[*client.GuardError](err); !isRefusal {
			t.Fatalf("got %v, want a guard's refusal", err)
		}
	}
	if timedOut > 0 {
		t.Errorf("%d of %d calls timed out before their refusal", timedOut, len(receipts))
	}
}
