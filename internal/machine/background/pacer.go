// Package background keeps a host's other work, which is catching up, comparing rows
// and saving them, out of the way of its lookups.
//
// Neither Go nor the kernel knows that a lookup is more urgent. A thread that
// never sleeps holds its core for milliseconds while a lookup waits behind it,
// and Go does not look at the network while it has something else to run.
// So background tasks come in small pieces, and rest between time slices while lookups arrive.
package background

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
)

const (
	// A time slice is shorter than a lookup, and a rest is the shortest sleep that Go's timers give.
	timeSlice = 150 * time.Microsecond
	rest      = time.Millisecond
	// A host must keep up, whatever its lookups think of it. So while the background tasks do not run out, time slices
	// double so many times in a staleness target. They shrink by degrees too: if one idle moment
	// undid the growth, a host under steady load would fall behind again each time that it caught up.
	doublingsPerTarget = 60
	halvingsPerTarget  = 120
	mostDoublings      = 7
	// idleAfter is how long after a lookup background tasks go back to full speed.
	idleAfter = 100 * time.Millisecond
	// allCoresFor is how long one sign of falling behind counts.
	allCoresFor = time.Second
)

// Pacer paces all the background tasks of one host. It is safe for concurrent use, and a nil Pacer holds nothing back.
type Pacer struct {
	lookedUp atomic.Int64 // when, by clock.Now
	// unrested is the time that DoneWithoutRest has counted since the last piece of other work.
	unrested atomic.Int64

	mu    sync.Mutex // held through a rest, so that all tasks share it
	shift shift

	load load

	// cores has an element for each core that is taken; see TakeCore.
	cores atomic.Pointer[chan struct{}]
	// behindUntil is for FallsBehind.
	behindUntil atomic.Int64
}

// NewPacer returns a pacer for a cluster with the given staleness target.
func NewPacer(target time.Duration) *Pacer {
	return &Pacer{shift: shift{target: target}}
}

// Core is the right to keep one core busy. The zero value is none.
type Core struct{ of chan struct{} }

// TakeCore waits, while lookups arrive, until another piece of work would still leave them a core.
// Release the core before waiting for anything but a lock.
func (p *Pacer) TakeCore() Core {
	if p == nil {
		return Core{}
	}
	if now := clock.Now(); !p.serving(now) || int64(now) < p.behindUntil.Load() {
		return Core{}
	}
	cores := p.currentCores()
	cores <- struct{}{}
	return Core{cores}
}

// FallsBehind says that live rows come faster than the node takes them in, or passes them on. It then keeps no core
// for lookups, for a while: a relay that falls behind takes every host of its shard with it.
func (p *Pacer) FallsBehind(now time.Duration) {
	if p != nil {
		p.behindUntil.Store(int64(now + allCoresFor))
	}
}

// WatchNetwork comes before work that is long beside a lookup. It has another thread wait for the network meanwhile.
//
// Go runs a goroutine on the very thread that saw its socket become ready, and wakes none to wait in its place.
// A lookup would go unseen until the work ran out, however many cores were idle. Yielding wakes a thread.
func WatchNetwork() { runtime.Gosched() }

// currentCores returns a semaphore with room for all cores but one. It is replaced when the process gains
// or loses cores, as when its container is resized. Work that holds or awaits the old one finishes on it.
func (p *Pacer) currentCores() chan struct{} {
	room := max(runtime.GOMAXPROCS(0)-1, 1)
	for {
		current := p.cores.Load()
		if current != nil && cap(*current) == room {
			return *current
		}
		replacement := make(chan struct{}, room)
		p.cores.CompareAndSwap(current, &replacement)
	}
}

// Taken reports whether it is a core, which means that lookups are arriving.
func (c Core) Taken() bool { return c.of != nil }

// Release gives the core back. It does nothing the second time.
func (c *Core) Release() {
	if c.of != nil {
		<-c.of
		c.of = nil
	}
}

// LookedUp says that a lookup was answered.
func (p *Pacer) LookedUp(now time.Duration) { p.lookedUp.Store(int64(now)) }

func (p *Pacer) serving(now time.Duration) bool {
	return now-time.Duration(p.lookedUp.Load()) <= idleAfter
}

// Done follows each piece of work, and may sleep. No lock may be held that a lookup needs.
func (p *Pacer) Done(began time.Duration) {
	if p == nil {
		return
	}
	now := clock.Now()
	if !p.serving(now) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.shift.work(now, now-began+time.Duration(p.unrested.Swap(0))) {
		time.Sleep(rest)
		p.shift.rested = clock.Now()
	}
}

// DoneWithoutRest follows a piece of work that must not be delayed. It counts
// towards the time slice, or a host that is busy with such work would seem to have time to spare.
func (p *Pacer) DoneWithoutRest(began time.Duration) {
	if p != nil {
		p.unrested.Add(int64(clock.Now() - began))
	}
}

// shift decides how long time slices are.
type shift struct {
	target    time.Duration
	doublings float64
	// ended is when the last time slice did, and rested the rest after it. worked is the work done since.
	ended, rested, worked time.Duration
}

// work counts a piece of work, and reports whether it ends a time slice.
func (s *shift) work(now, took time.Duration) bool {
	s.worked += took
	if s.worked < timeSlice<<int(s.doublings) {
		return false
	}
	change := float64(doublingsPerTarget)
	if unused := now - s.rested - s.worked; unused > 2*rest {
		change = -halvingsPerTarget
	}
	s.doublings = min(max(s.doublings+change*float64(now-s.ended)/float64(s.target), 0), mostDoublings)
	s.ended, s.worked = now, 0
	return true
}
