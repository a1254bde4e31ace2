package health

import (
	"math"
	"time"
)

// Slowdown is how many times longer a process's work takes because it waits for a core. It is zero if that is too little to matter.
//
// It tells a node that is starved alone from one of many on machines that are all too busy. Among those, each
// does worse than the others now and then, the one with most work does worst, and moving its work helps nobody.
type Slowdown float32

const (
	leastSlowdown = 1.3
	// Processes on the same busy cores differ by up to about two times.
	muchSlower = 4
)

// SharedWith reports whether this node is short of CPU, and another is too, and not by much less.
// Then evidence against this one counts only if a shortage of CPU cannot explain it.
func (s Slowdown) SharedWith(other Slowdown) bool { return s > 0 && other > 0 && !s.FarExceeds(other) }

// FarExceeds reports whether this node is much shorter of CPU than another.
func (s Slowdown) FarExceeds(other Slowdown) bool { return s >= muchSlower*max(other, 1) }

const (
	// cpuOver is about how far back a wait for a core counts.
	cpuOver = 5 * time.Second
	// A process that is nearly idle waits long for each short run, and is none the worse for it.
	// So idleRunning is added to the threads that run, and idleWaiting is taken from those that wait.
	idleRunning = 0.02
	idleWaiting = 0.05
	// A process that keeps this part of its cores busy has work waiting that the kernel cannot see.
	saturated = 0.85
	// A slowdown is reported anew only when it has changed by this factor, since each change is sent to every peer.
	reportedChange = 1.25
)

// CPUUse works out a process's Slowdown. The zero value is ready to use.
type CPUUse struct {
	observed time.Duration
	started  bool
	// running and waiting are the mean numbers of threads that have lately done so.
	running, waiting float64
	slowdown         Slowdown
}

// Observe takes the time for which the process's threads have run, and have waited for a core,
// since the last call, and the number of cores that it may use. Call it about once a second.
func (u *CPUUse) Observe(now, ran, waited time.Duration, cores int) Slowdown {
	elapsed, started := now-u.observed, u.started
	u.observed, u.started = now, true
	if !started || elapsed <= 0 {
		return u.slowdown
	}
	kept := math.Exp(-float64(elapsed) / float64(cpuOver))
	u.running = kept*u.running + (1-kept)*float64(ran)/float64(elapsed)
	u.waiting = kept*u.waiting + (1-kept)*float64(waited)/float64(elapsed)

	measured := Slowdown(1 + max(u.waiting-idleWaiting, 0)/(u.running+idleRunning))
	if u.running >= saturated*float64(cores) {
		measured = max(measured, 2)
	}
	if measured > u.slowdown*reportedChange || measured < u.slowdown/reportedChange {
		u.slowdown = measured
	}
	if u.slowdown < leastSlowdown {
		u.slowdown = 0
	}
	return u.slowdown
}
