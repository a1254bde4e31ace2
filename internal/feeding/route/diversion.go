package route

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/debounce"
)

// minSlowPathTimeout is how long timeouts and elections can make a sound link look slow, however short the target.
const minSlowPathTimeout = 6 * time.Second

// SlowPathTimeout is how long a path must look slow before it is left. A move costs the sender's bases and read rates.
func SlowPathTimeout(target time.Duration) time.Duration { return max(target/10, minSlowPathTimeout) }

// DiversionTime is how long a partition stays away from its planned link.
// That link is then tried again, since only load shows whether it is still slow.
func DiversionTime(target time.Duration) time.Duration { return 3 * target }

// Import is how one partition is arriving.
type Import struct {
	// Sender is the node that feeds it, or "".
	Sender string
	Age    time.Duration // of the frontier
	// Comparing says that the session is still finding out what the relay lacks.
	Comparing bool
	// Congested says that a connection on its path is carrying much less than its budget just now.
	Congested bool
	// Advised says that Plan.Choose has named an alternative.
	Advised bool
}

// Diversion is one partition's way round a slow link. It watches the import, to
// tell Plan.Choose what a single view cannot show, and says when to take its advice.
// The zero value follows the plan.
type Diversion struct {
	// site is where the partition was moved to, until some time. It is "" while the plan is followed.
	site  string
	until time.Duration

	advised        debounce.Value[bool]
	congestedUntil time.Duration

	// sender has fed the partition since senderSince.
	sender      string
	senderSince time.Duration
	// stalling compares the frontier's age with lastAge, which was taken at lastAgeAt.
	stalling           bool
	lastAge, lastAgeAt time.Duration
}

// Site is View.Diverted.
func (d *Diversion) Site() string { return d.site }

// Stalling is View.Stalling.
func (d *Diversion) Stalling() bool { return d.stalling }

// Congested is View.Congested.
func (d *Diversion) Congested(now time.Duration) bool { return now < d.congestedUntil }

// Step takes in how the partition is arriving, and reports whether it is time to move to the alternative.
func (d *Diversion) Step(now, target time.Duration, seen Import) (due bool) {
	d.watchAge(now, target, seen)
	if seen.Congested {
		// This bridges the gaps in a noisy reading, but one short stall is over before the timeout.
		d.congestedUntil = now + minSlowPathTimeout/2
	}
	// A move would begin the comparison again, so one that took longer than a diversion would never end.
	if seen.Comparing {
		d.until = now + DiversionTime(target)
	}
	if now >= d.until {
		d.End()
	}
	advised := seen.Advised && !seen.Comparing
	return d.advised.Follow(now, advised, SlowPathTimeout(target)) && advised
}

func (d *Diversion) watchAge(now, target time.Duration, seen Import) {
	if seen.Sender != d.sender {
		d.sender = seen.Sender
		d.senderSince = now
		d.stalling = false
	}
	elapsed := now - d.lastAgeAt
	if elapsed < SlowPathTimeout(target) {
		return
	}
	// A sender that is new, or back after a cut, begins with a backlog that is all due at once.
	// The frontier then stands still for a while, though the link is sound.
	settled := now-d.senderSince > target*6/10
	d.stalling = settled && seen.Age-d.lastAge > elapsed/2
	d.lastAge = seen.Age
	d.lastAgeAt = now
}

// Begin moves the partition to a site.
func (d *Diversion) Begin(now, target time.Duration, site string) {
	d.site = site
	d.until = now + DiversionTime(target)
	d.advised = debounce.Value[bool]{}
}

// End goes back to the plan.
func (d *Diversion) End() { d.site = "" }
