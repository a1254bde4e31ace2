package budget_test

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/feeding/precedence"
)

func TestProgressTellsAFullLinkFromAStalledOne(t *testing.T) {
	for name, c := range map[string]struct {
		// step is what the kernel counts in each Step.
		step             func(*budget.Counters)
		wantsTurn        bool
		waiting, stalled time.Duration
	}{
		"idle":                  {func(c *budget.Counters) { c.Received++ }, false, 0, 0},
		"keeping up":            {func(c *budget.Counters) { c.Received++; c.Acked++; c.Unacked = 100 }, false, 0, 0},
		"waiting for budget":    {func(c *budget.Counters) { c.Received++; c.Acked++ }, true, time.Second, 0},
		"nothing acknowledged":  {func(c *budget.Counters) { c.Received++; c.Unacked = 100 }, false, time.Second, time.Second},
		"the far end is silent": {func(*budget.Counters) {}, false, time.Second, time.Second},
		"the socket is full":    {func(c *budget.Counters) { c.Received++; c.Acked++; c.Unsent = 1 << 20 }, false, time.Second, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			now := time.Hour
			limiter := budget.NewLimiter(now)
			limiter.SetBudgets(now, map[string]float64{"eu": mbit}, 0)
			flow, err := limiter.Open("eu")
			if err != nil {
				t.Fatal(err)
			}
			if c.wantsTurn {
				flow.Ask(precedence.Claim{Weight: 1})
			}
			var counters budget.Counters
			run := func(span time.Duration) budget.Progress {
				for range span / budget.Step {
					now += budget.Step
					c.step(&counters)
					flow.Observe(now, counters)
				}
				return flow.TakeProgress()
			}
			run(2 * time.Second)
			before, unused := counters.Acked, flow.Unused()
			got := run(time.Second)
			want := budget.Progress{Open: time.Second, Delivered: counters.Acked - before, Waiting: c.waiting, Stalled: c.stalled}
			if got != want {
				t.Errorf("got %+v, want %+v", got, want)
			}
			if unused = flow.Unused() - unused; unused != time.Second-c.waiting {
				t.Errorf("the process left the connection unused for %v", unused)
			}
		})
	}
}
