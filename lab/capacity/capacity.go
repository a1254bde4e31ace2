// Package capacity finds the highest rate that a running system sustains, by offering it one rate after another.
// An overload is defined against that rate, so the same scenario overloads any machine and any version alike.
// All times are real.
package capacity

import (
	"context"
	"math"
	"time"

	"github.com/larkfeed/freshet/lab/tally"
)

// Load is an open-loop stream of requests.
type Load interface {
	// Offer sets the requests that are due in a second from now on.
	Offer(rate float64)
	// Between describes the requests that were due from one moment until another.
	Between(from, to time.Time) tally.Span
}

// A rate is sustained if this share of it is served, and at most this share of the requests is late.
const leastServed, mostLate = 0.98, 0.01

const (
	// firstFactor is by how much the rate rises until a trial fails. From then on each trial
	// halves the factor's logarithm, down to leastFactor.
	firstFactor, leastFactor = 2, 1.05
	// restShare is the part of a failed rate that is offered until the system has recovered from it.
	restShare = 0.125
	// lookEvery is how often a trial or a rest is judged while it lasts.
	lookEvery = 250 * time.Millisecond
)

// Search says how to look for the highest rate.
type Search struct {
	Load Load
	// Limit is how long a request may take, and Settle how long a change of rate takes to be in force.
	Limit, Settle time.Duration
	// Trial is the time over which a rate is judged.
	Trial time.Duration
	// Tried is told of each trial.
	Tried func(offered float64, sustained bool)
}

// Result is what a search found.
type Result struct {
	// Sustained is the highest rate that was served in a trial that passed, or zero if none did.
	Sustained float64
	// Unsustained is the lowest rate above that which was offered in a trial that failed, or zero if there is none.
	Unsustained float64
}

// Run tries rates, from a first one on, until the context ends. It never stops early: a trial may have failed
// by accident, and the later ones can climb past it. It leaves the load at whatever rate it had last.
func (s Search) Run(ctx context.Context, rate float64) Result {
	var result Result
	var failed []float64
	for factor := float64(firstFactor); ; {
		span, sustained := s.try(ctx, rate)
		if ctx.Err() != nil {
			break
		}
		s.Tried(span.OfferedRate(), sustained)
		if len(failed) > 0 || !sustained && result.Sustained > 0 {
			factor = max(math.Sqrt(factor), leastFactor)
		}
		if sustained {
			result.Sustained = max(result.Sustained, min(span.ServedRate(), span.OfferedRate()))
			rate *= factor
			continue
		}
		if result.Sustained > 0 {
			failed = append(failed, span.OfferedRate())
		}
		s.Rest(ctx, restShare*rate)
		rate /= factor
	}
	for _, offered := range failed {
		if offered > result.Sustained && (result.Unsustained == 0 || offered < result.Unsustained) {
			result.Unsustained = offered
		}
	}
	return result
}

// try offers a rate for one trial. It gives up once the trial cannot pass, so that there is less to recover from.
func (s Search) try(ctx context.Context, rate float64) (span tally.Span, sustained bool) {
	s.Load.Offer(rate)
	from := time.Now().Add(s.Settle)
	allowed := mostLate * rate * s.Trial.Seconds()
	for judged := lookEvery; judged < s.Trial; judged += lookEvery {
		if span = s.await(ctx, from, judged); float64(span.Late(s.Limit)) > allowed {
			return span, false
		}
	}
	span = s.await(ctx, from, s.Trial)
	return span, s.inTime(span) && float64(span.Served) >= leastServed*float64(span.Offered)
}

// Rest offers a rate until a whole second of it has been served in time, or the context ends.
func (s Search) Rest(ctx context.Context, rate float64) {
	s.Load.Offer(rate)
	for from := time.Now(); ctx.Err() == nil && !s.inTime(s.await(ctx, from, time.Second)); {
		from = from.Add(lookEvery)
	}
}

// await describes a stretch of time, once its last requests have had all the time that they may take.
func (s Search) await(ctx context.Context, from time.Time, length time.Duration) tally.Span {
	to := from.Add(length)
	select {
	case <-time.After(time.Until(to.Add(tally.Tick + s.Limit))):
	case <-ctx.Done():
	}
	return s.Load.Between(from, to)
}

func (s Search) inTime(span tally.Span) bool {
	return span.Offered > 0 && float64(span.Late(s.Limit)) <= mostLate*float64(span.Offered)
}
