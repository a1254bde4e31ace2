package health

import (
	"math"
	"slices"
	"time"
)

// Slowdown is how many times longer a process's work takes because it waits for a core. It is zero if that is too little to matter.
//
// It tells a node that is starved alone from one of many on machines that are all too busy. Among those, each
// does worse than the others now and then, the one with most work does worst, and moving its work helps nobody.
type Slowdown float32

const (
	leastSlowdown = 1.3
	severe        = 2
	// Processes on the same busy cores differ by up to about two times.
	muchSlower = 4
)

// SharedWith reports whether this node is short of CPU, and another is too, and not by much less.
// Then evidence against this one counts only if a shortage of CPU cannot explain it.
func (s Slowdown) SharedWith(other Slowdown) bool { return s > 0 && other > 0 && !s.FarExceeds(other) }

// IsSevere reports whether the process's cores are full, or it waits for them as long as it runs. A virtual machine that is a third idle has a milder one.
func (s Slowdown) IsSevere() bool { return s >= severe }

// FarExceeds reports whether this node is much shorter of CPU than another.
func (s Slowdown) FarExceeds(other Slowdown) bool { return s >= muchSlower*max(other, 1) }

// BusyBeside reports whether a relay is short of CPU though it gets as much as a sibling uses. It is then only busy.
// Nothing shows that the sibling would get any more, so moving the work would only begin its comparisons again.
//
// One whose machine starves it gets less than its sibling, or waits for a core far longer than its own work could make it.
func (p Process) BusyBeside(sibling Process) bool {
	return p.Slowdown > 0 && p.Cores > 0 && p.Cores*reportedCoresChange >= sibling.Cores && !p.Slowdown.FarExceeds(sibling.Slowdown)
}

// Told returns what a relay reports of its process, given its connections to its siblings.
func (p Process) Told(siblings []Peer) Process {
	isShort := func(peer Peer) bool { return peer.Report != nil && peer.Report.Process.Slowdown > 0 }
	if p.Slowdown == 0 && !slices.ContainsFunc(siblings, isShort) {
		p.Cores = 0
	}
	p.Supply = p.Supply.told(siblings)
	return p
}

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
	// So are the cores that it keeps busy.
	reportedCoresChange = 1.1
)

// CPUUse works out a process's Slowdown. The zero value is ready to use.
type CPUUse struct {
	observed time.Duration
	started  bool
	// running and waiting are the mean numbers of threads that have lately done so.
	running, waiting float64
	slowdown         Slowdown
	cores            float32
}

// Cores returns about how many cores the process has lately kept busy.
func (u *CPUUse) Cores() float32 { return u.cores }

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

	if running := float32(u.running); running > u.cores*reportedCoresChange || running < u.cores/reportedCoresChange {
		u.cores = running
	}
	measured := Slowdown(1 + max(u.waiting-idleWaiting, 0)/(u.running+idleRunning))
	if u.running >= saturated*float64(cores) {
		measured = max(measured, severe)
	}
	if measured > u.slowdown*reportedChange || measured < u.slowdown/reportedChange || measured.IsSevere() && !u.slowdown.IsSevere() {
		u.slowdown = measured
	}
	if u.slowdown < leastSlowdown {
		u.slowdown = 0
	}
	return u.slowdown
}
