package freeze

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
)

// A node may have been frozen together with the origin and with every sender between them. No boot clock then shows the
// freeze, so a new mark settles the jump of a caller's clock, while the proofs from before the freeze still look young.
// The node cannot tell that from a caller whose clock is fast, so it takes the safe view of both:
//
// The time that a caller's clock has gained since a proof was made counts as that proof's age, in the answers to that caller.
//
// A caller that is new, or has no name (callers.go), is taken to have agreed with the cluster's clocks until then. Proofs that were made after the
// gain was seen are not touched, so the doubt ends when the frontier has passed that moment.

// baseline follows one clock's offset (see Clock), as it was when the oldest proof in use was made. The zero value has had no reading.
type baseline struct {
	// offset is from before every proof in use.
	offset duration
	// steady says that there is an offset, and no next one.
	steady atomic.Bool

	mu    sync.Mutex
	known bool
	next  change
}

// change is the highest offset that a clock has shown since some time. A delay only lowers what a reading shows.
type change struct {
	pending       bool
	offset, since time.Duration
}

// Doubt takes a reading of a caller's wall clock which has just arrived, and returns what to add to the age of the proofs that
// were made up to the result's SeenAt. A reading of zero is none, and raises no doubt.
func (d *Detector) Doubt(caller *Clock, now, reading time.Duration) Jump {
	if reading == 0 {
		return Jump{}
	}
	return d.follow(&caller.baseline, now, reading-now-d.lost.load())
}

// follow takes a clock's present offset, and returns by how much that is above the baseline.
func (d *Detector) follow(b *baseline, now, offset time.Duration) Jump {
	if b.steady.Load() && (offset-b.offset.load()).Abs() <= d.tolerance {
		return Jump{}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.known {
		d.begin(b, offset)
	}
	if b.next.pending && d.oldestProof.load() > b.next.since {
		b.offset.store(b.next.offset)
		b.next = change{}
	}
	gained := offset - b.offset.load()
	switch {
	case gained.Abs() <= d.tolerance:
		b.next = change{}
	case !b.next.pending || offset > b.next.offset+d.tolerance:
		b.next = change{pending: true, offset: offset, since: now}
	}
	b.steady.Store(!b.next.pending)
	if gained <= d.tolerance {
		return Jump{}
	}
	return Jump{By: min(gained, maxJump), SeenAt: b.next.since}
}

// begin gives a new caller the past of the cluster's clocks, which NTP may have stepped since a freeze. It is called under b's lock.
func (d *Detector) begin(b *baseline, offset time.Duration) {
	b.known = true
	b.offset.store(offset)
	cluster := &d.clusterBaseline
	if b == cluster {
		return
	}
	cluster.mu.Lock()
	defer cluster.mu.Unlock()
	if cluster.known {
		b.offset.store(cluster.offset.load())
		b.next = cluster.next
	}
}

// followCluster takes the faster of the origin's wall clock and the usual one. So a caller whose clock
// is right is doubted only if both are slow. It is called under the detector's lock.
func (d *Detector) followCluster(now time.Duration) {
	d.follow(&d.clusterBaseline, now, max(d.usualOffset.load(), d.originOffset(now)))
}

// originOffset returns the offset of the origin's wall clock, or frontier.Never. If relays disagree about it, the slowest counts.
func (d *Detector) originOffset(now time.Duration) time.Duration {
	if lead := d.Lead(); lead.Known() {
		return d.options.Wall() - lead.Most - now - d.lost.load()
	}
	slowest := frontier.Never
	for _, s := range d.senders {
		if !s.originWall.read || d.longAgo(now, s.heardAt) {
			continue
		}
		if offset := s.originWall.accepted.load(); slowest == frontier.Never || offset < slowest {
			slowest = offset
		}
	}
	return slowest
}
