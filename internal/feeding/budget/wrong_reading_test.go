package budget_test

import (
	"math"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/feeding/precedence"
)

// Whatever one reading of a connection's counters says, the link is back to its full rate three windows later.
func TestNoReadingOfACounterStopsALink(t *testing.T) {
	const bitsPerSecond = 1e6
	for name, spoil := range map[string]func(*budget.Counters){
		"a fifth too many bytes": func(c *budget.Counters) { c.Sent += c.Sent / 5 },
		"all zero":               func(c *budget.Counters) { *c = budget.Counters{} },
		"far too many bytes":     func(c *budget.Counters) { c.Sent = math.MaxUint64 },
		"segments that go back":  func(c *budget.Counters) { c.Segments -= 10 },
	} {
		limiter := budget.NewLimiter(0)
		limiter.SetBudgets(0, map[string]float64{"eu": bitsPerSecond}, 0)
		limiter.SetShare(0, budget.Share{Senders: 1, Kept: 1})
		flow, err := limiter.Open("eu")
		if err != nil {
			t.Fatal(err)
		}
		var now time.Duration
		counters := budget.Counters{Segment: 1460, Header: 54}
		// send keeps the link full for a time, and returns the part of the budget that it used.
		send := func(length time.Duration) float64 {
			before := counters.Sent
			for end := now + length; now < end; now += budget.Step {
				flow.Ask(precedence.Claim{Weight: 1})
				limiter.Deal(now, func(_ *budget.Flow, turn budget.Turn) {
					counters.Sent += uint64(turn.Bytes)
					counters.Segments += uint32(turn.Bytes / turn.Unit)
				})
				flow.Observe(now, counters)
				flow.Finish()
			}
			return 8 * float64(counters.Sent-before) / length.Seconds() / bitsPerSecond
		}
		send(2 * budget.Window)
		usual := send(budget.Window)

		wrong := counters
		spoil(&wrong)
		flow.Observe(now, wrong)
		send(3 * budget.Window)
		if used := send(budget.Window); used < 0.99*usual || used > 1 {
			t.Errorf("after a reading with %s the link uses %.3f of its budget, and not %.3f", name, used, usual)
		}
	}
}
