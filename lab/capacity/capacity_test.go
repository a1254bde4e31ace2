package capacity

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkfeed/freshet/lab/tally"
)

// queue serves requests in order of arrival. It is played up to the present whenever it is used.
type queue struct {
	// capacity is the rate at which it serves, given the time and how long its oldest request has waited.
	capacity func(now, waited time.Duration) float64

	start   time.Time
	now     time.Duration
	rate    float64
	waiting []arrival
	flow    tally.Flow
}

type arrival struct {
	due   time.Duration
	count int64
}

func (q *queue) Offer(rate float64) {
	q.play()
	q.rate = rate
}

func (q *queue) Between(from, to time.Time) tally.Span {
	q.play()
	return q.flow.Between(from.Sub(q.start), to.Sub(q.start))
}

func (q *queue) play() {
	const step = 10 * time.Millisecond
	for ; q.now+step <= time.Since(q.start); q.now += step {
		due := arrival{q.now, int64(q.rate * step.Seconds())}
		q.waiting = append(q.waiting, due)
		q.flow.Offer(due.due, due.count)
		for room := int64(q.capacity(q.now, q.now-q.waiting[0].due) * step.Seconds()); room > 0 && len(q.waiting) > 0; {
			first := &q.waiting[0]
			served := min(room, first.count)
			q.flow.Finish(first.due, q.now+step, served)
			q.flow.Serve(q.now+step, served, nil)
			room, first.count = room-served, first.count-served
			if first.count == 0 {
				q.waiting = q.waiting[1:]
			}
		}
	}
}

func search(t *testing.T, first float64, capacity func(now, waited time.Duration) float64) (result Result) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 150*time.Second)
		defer cancel()
		result = Search{
			Load: &queue{capacity: capacity, start: time.Now()}, Limit: time.Second, Settle: tally.Tick, Trial: 6 * time.Second,
			Tried: func(offered float64, sustained bool) { t.Log(offered, sustained) },
		}.Run(ctx, first)
	})
	return result
}

func TestTheSearchFindsACapacityWithinFivePercent(t *testing.T) {
	const capacity = 137_000
	steady := func(_, _ time.Duration) float64 { return capacity }
	for name, test := range map[string]struct {
		first    float64
		capacity func(now, waited time.Duration) float64
	}{
		"from below": {20_000, steady},
		"from above": {400_000, steady},
		"though overload takes two thirds of it": {20_000, func(_, waited time.Duration) float64 {
			if waited > 500*time.Millisecond {
				return capacity / 3
			}
			return capacity
		}},
		"though a stall fails a lower rate": {30_000, func(now, _ time.Duration) float64 {
			if now > 17*time.Second && now < 19*time.Second {
				return 0
			}
			return capacity
		}},
	} {
		t.Run(name, func(t *testing.T) {
			got := search(t, test.first, test.capacity)
			if got.Sustained < 0.95*capacity || got.Sustained > capacity || got.Unsustained <= got.Sustained || got.Unsustained > 1.1*capacity {
				t.Errorf("got %+v for a capacity of %d", got, capacity)
			}
		})
	}
}

func TestTheSearchClaimsNoRateThatItHasNotSeen(t *testing.T) {
	if got := search(t, 1000, func(_, _ time.Duration) float64 { return 0 }); got != (Result{}) {
		t.Errorf("got %+v for a system that serves nothing", got)
	}
	if got := search(t, 1000, func(_, _ time.Duration) float64 { return 1e15 }); got.Sustained == 0 || got.Unsustained != 0 {
		t.Errorf("got %+v for a system that never failed", got)
	}
}
