package health

import (
	"math"
	"time"
)

const (
	// shortestPause is more than a busy scheduler delays a goroutine.
	shortestPause = 200 * time.Millisecond
	// pausesOver is about how far back pauses count.
	pausesOver = 5 * time.Second
)

// Pauses measures the share of recent time in which a process did not run. The zero value is ready to use.
type Pauses struct {
	lastRan time.Duration
	started bool
	share   float64
	// The last pause that was longer than a second had this length, and ended at this time.
	longPause, longPauseEnd time.Duration
}

// Ran says that the process is running. Call it at least ten times a second, from a goroutine that waits for nothing else.
// One pause counts for a second at most, however long it was: a process that stopped once, and now runs, is not sick.
// But if it has stopped again before it had run for twice as long, the second pause counts for as much as the first lasted.
func (p *Pauses) Ran(now time.Duration) {
	if p.started {
		gap, limit := now-p.lastRan, longestObservation
		if p.lastRan-p.longPauseEnd < 2*p.longPause {
			limit = p.longPause
		}
		if gap > longestObservation {
			p.longPause, p.longPauseEnd = gap, now
		}
		gap = min(gap, limit)
		kept := math.Exp(-float64(gap) / float64(pausesOver))
		p.share *= kept
		if gap >= shortestPause {
			p.share += 1 - kept
		}
	}
	p.lastRan, p.started = now, true
}

// Share returns a number from 0 to 1.
func (p *Pauses) Share() float64 { return p.share }
