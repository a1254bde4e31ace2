// Package window checks a link's byte counter against its budget, in every
// sliding window of ten real seconds.
//
// A counter is read at moments that are known only to an interval, so the
// busiest window is known only to an interval too. The check works out both
// ends: it accuses on the lower one, and refuses to vouch when the upper one is
// far over the budget.
package window

import (
	"fmt"
	"math"
	"time"
)

// Length is the length of a window, in real time at any speed.
const Length = 10 * time.Second

// mostDoubt is the largest window, over its budget, that gaps between samples
// may leave possible before the budget counts as not checked.
const mostDoubt = 1.2

// Sample says that the counter showed Bytes at some moment from Before to After.
// Samples are in order.
type Sample struct {
	Before, After time.Duration
	Bytes         uint64
}

func (s Sample) middle() time.Duration { return s.Before + (s.After-s.Before)/2 }

// Budget is in force from From until the next one's From, and the first also
// before its From. A raised budget starts when it was asked for, and a lowered
// one when it was reported as in force. +Inf lifts it.
type Budget struct {
	From          time.Duration
	BitsPerSecond float64
}

// Busiest gives the busiest window's bytes over its budget.
type Busiest struct {
	// Peak is the best estimate: it takes bytes to flow evenly between samples.
	Peak float64
	// AtLeast and AtMost hold whenever the bytes flowed and the counter was read.
	AtLeast, AtMost float64
	// At is the start of the window that AtLeast was found in.
	At time.Duration
	// Samples counts the samples, and LongestGap is the most time between two.
	Samples    int
	LongestGap time.Duration
}

// Err returns nil if the samples show that the budget was kept.
func (b Busiest) Err() error {
	switch {
	case b.AtLeast > 1:
		return fmt.Errorf("the window from %v carried at least %.4f of its budget", b.At.Round(time.Millisecond), b.AtLeast)
	case b.Samples < 2:
		return fmt.Errorf("the budget was not checked: the counter was read %d times", b.Samples)
	case b.AtMost > mostDoubt:
		return fmt.Errorf("the budget was not checked: with gaps of up to %v between samples, a window may have carried %.2f of it",
			b.LongestGap.Round(time.Millisecond), b.AtMost)
	}
	return nil
}

// Check finds the busiest window between the first sample and the last.
func Check(samples []Sample, budgets []Budget) Busiest {
	b := Busiest{Samples: len(samples)}
	// These only move forward, so the check takes linear time.
	var inside, near, beyond int
	last := len(samples) - 1
	for i := range last {
		first, next := samples[i], samples[i+1]
		b.LongestGap = max(b.LongestGap, next.middle()-first.middle())
		since := func(j int) float64 { return float64(samples[j].Bytes - first.Bytes) }

		// All bytes from first to inside flowed in the window that starts at first.Before.
		for inside = max(inside, i); inside < last && samples[inside+1].After <= first.Before+Length; {
			inside++
		}
		if load := since(inside) / allowance(budgets, first.Before); load > b.AtLeast {
			b.AtLeast, b.At = load, first.Before
		}

		// A window that starts between first and next has ended by beyond.
		for beyond < last && samples[beyond].Before < next.After+Length {
			beyond++
		}
		b.AtMost = max(b.AtMost, since(beyond)/max(allowance(budgets, first.Before), allowance(budgets, next.After)))

		end := first.middle() + Length
		for near < last && samples[near+1].middle() <= end {
			near++
		}
		b.Peak = max(b.Peak, (since(near)+partAfter(samples[near:], end))/allowance(budgets, first.Before))
	}
	b.AtMost = max(b.AtMost, b.AtLeast)
	b.Peak = min(max(b.Peak, b.AtLeast), b.AtMost)
	return b
}

// partAfter estimates the bytes from the first sample until end, which is before the second.
func partAfter(samples []Sample, end time.Duration) float64 {
	if len(samples) < 2 {
		return 0
	}
	from, to := samples[0], samples[1]
	return float64(to.Bytes-from.Bytes) * float64(end-from.middle()) / float64(to.middle()-from.middle())
}

// allowance returns the bytes that a window may carry: those of the highest
// budget in force during it. With no budget it may carry none.
func allowance(budgets []Budget, start time.Duration) float64 {
	highest := 0.0
	for i, budget := range budgets {
		begun := i == 0 || budget.From < start+Length
		ended := i+1 < len(budgets) && budgets[i+1].From <= start
		if begun && !ended {
			highest = max(highest, budget.BitsPerSecond)
		}
	}
	// One byte, rather than none, keeps the ratios finite.
	return math.Max(highest/8*Length.Seconds(), 1)
}
