package link

import (
	"io"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/feeding/precedence"
	"github.com/larkfeed/freshet/internal/machine/clock"
)

func TestACallerFromASiteWithNoLinkIsKeptWaiting(t *testing.T) {
	t.Parallel()
	e, began := start(t, "a", "us", anyPort), time.Now()
	_, _ = io.ReadAll(greet(t, e, "ap")) // until the reset
	if waited := time.Since(began); waited < 3*time.Second {
		t.Errorf("it could call again after %v", waited)
	}
}

func TestCallersFromASiteWithNoLinkAreChargedToTheEgress(t *testing.T) {
	t.Parallel()
	// The egress takes 12,500 bytes a second. Nothing but a debt can keep a flow from its turn.
	e := start(t, "a", "us", anyPort, func(e *end) { e.SetBudgets(map[string]float64{"eu": 8e6}, 100e3) })
	getsATurn := func() (given bool) {
		e.throttle.with(func(_ time.Duration, limiter *budget.Limiter) {
			flow := must(limiter.Open("eu"))
			defer flow.Close()
			flow.Ask(precedence.Claim{Weight: 1})
			limiter.Deal(clock.Now(), func(*budget.Flow, budget.Turn) { given = true })
		})
		return given
	}
	eventually(t, "a turn on the idle egress", getsATurn)
	eventually(t, "an egress that the callers have used up", func() bool {
		greet(t, e, "ap")
		return !getsATurn()
	})
}
