// Package chore keeps a host's other work, which is taking in rows and saving
// them, out of the way of its lookups.
//
// Neither Go nor the kernel knows that a lookup is more urgent. A thread that
// never sleeps holds its core for milliseconds while a lookup waits behind it,
// and Go does not look at the network while it has something else to run.
// So chores come in small pieces, and rest between stints while lookups arrive.
package chore

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
)

const (
	// A stint is shorter than a lookup, and a rest is the shortest sleep that Go's timers give.
	stint = 150 * time.Microsecond
	rest  = time.Millisecond
	// A host must keep up, whatever its lookups think of it. So stints grow
	// by their first length for each growEvery in which the chores never ran out.
	growEvery = 10 * time.Second
	// idleAfter is how long after a lookup chores go back to full speed.
	idleAfter = 100 * time.Millisecond
)

// Pacer paces all the chores of one host. It is safe for concurrent use, and a nil Pacer holds nothing back.
type Pacer struct {
	lookedUp atomic.Int64 // when, by clock.Now

	mu    sync.Mutex // held through a rest, so that all chores share it
	shift shift
}

// LookedUp says that a lookup was answered.
func (p *Pacer) LookedUp(now time.Duration) { p.lookedUp.Store(int64(now)) }

// Done follows each piece of work, and may sleep. No lock may be held that a lookup needs.
func (p *Pacer) Done(began time.Duration) {
	if p == nil {
		return
	}
	now := clock.Now()
	if now-time.Duration(p.lookedUp.Load()) > idleAfter {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.shift.work(now, now-began) {
		time.Sleep(rest)
		p.shift.rested = clock.Now()
	}
}

// shift is a run of stints with only rests between them.
type shift struct {
	began time.Duration
	// rested is when the last rest ended, and worked is the work done since.
	rested, worked time.Duration
}

// work counts a piece of work, and reports whether it ends a stint.
func (s *shift) work(now, took time.Duration) bool {
	s.worked += took
	if unused := now - s.rested - s.worked; unused > 2*rest {
		s.began = now
	}
	if s.worked < stint*(1+(now-s.began)/growEvery) {
		return false
	}
	s.worked = 0
	return true
}
