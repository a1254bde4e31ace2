package client

import (
	"sync/atomic"
	"time"
)

const (
	// A request is slow once it has taken slowAfter times as long as is usual.
	slowAfter = 3
	// usualOver is about how many requests make up what is usual.
	usualOver = 32
	// denseHedge lengthens the wait for dense layers, which are slow by being large.
	denseHedge = 100
	// rowsForEachWait lengthens it for a host that is asked for many rows.
	rowsForEachWait = 4096
)

// hedgeDelay decides how long a Reader waits for a host before it also asks another.
// It learns only from answers, so a stalled host does not lengthen it, and an overloaded region does.
type hedgeDelay struct{ least, usual atomic.Int64 }

// heft is how many times longer than a small request one for these positions may take.
func (all results) heft(positions []int) time.Duration {
	heft := time.Duration(1 + len(positions)/rowsForEachWait)
	for part := range all.byQuery(positions) {
		if part.rows.Table.Dimension == 0 {
			return max(heft, denseHedge)
		}
	}
	return heft
}

// wait is for a small lookup.
func (p *hedgeDelay) wait() time.Duration {
	return time.Duration(max(p.least.Load(), slowAfter*p.usual.Load()))
}

// waitWithin gives a heavy lookup longer, but not so much of the time left that no other copy could answer.
func (p *hedgeDelay) waitWithin(heft, left time.Duration) time.Duration {
	light := p.wait()
	return max(light, heft*min(light, left/3/heft))
}

// learn may lose an update to another goroutine, which an average can afford.
func (p *hedgeDelay) learn(took, heft time.Duration) {
	usual := p.usual.Load()
	p.usual.Store(usual + (int64(took/heft)-usual)/usualOver)
}
