package feed

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/priority"
)

// A feed may share blocks while it still has a backlog, which then drains beside them. Under `auto` a link has about
// 6% to spare, so a backlog of one second lasts for sixteen. If sharing had to wait for that, every row of those
// sixteen seconds would be tracked and coded for each region, by cores that were sized for shared blocks.
//
// Invariant: no row is in the backlog of a sharing session and also among the log's uncoded changes.
//
//   - A change to a row that is in such a backlog stays out of the log. Every feed records it.
//   - The log is coded before a feed joins, and before a sharing feed sends from its backlog. So if a change in
//     a batch replaces a version from the time of that batch, the change that made the version is in it too.
//   - A backlog waits for the blocks that were coded before the last join, since those may hold its bases.

const (
	// optimism allows for the errors in a session's rate and in its rows' sizes.
	optimism = 1.25
	// A backlog has one drainParts-th of the time that is left until its oldest row misses the target.
	drainParts = 4
	// longestProbesPerTarget bounds the time between two attempts to share.
	longestProbesPerTarget = 4
)

// inflow estimates what a feed's changes would take of the link if none were merged, as in shared blocks.
type inflow struct {
	since   time.Duration
	changes int
	// sized is the changes to rows that were not pending, and bytes their size. The others are measured from an older base.
	sized, bytes int
}

func (i inflow) bytesPerSecond(now time.Duration) float64 {
	return float64(i.changes) * float64(i.bytes) / float64(max(i.sized, 1)) / (now - i.since).Seconds()
}

// drain is the schedule by which a sharing feed empties its backlog: evenly, from so many rows at began to none at ends.
// The zero value allows no rows.
type drain struct {
	rows        int
	began, ends time.Duration
}

// allows returns how many rows may still be pending.
func (d drain) allows(now time.Duration) int {
	if now >= d.ends {
		return 0
	}
	return int(float64(d.rows) * float64(d.ends-now) / float64(d.ends-d.began))
}

// planDrain returns a schedule for the backlog, if the link seems to have room for that beside shared blocks.
// It looks only once in a probe interval, over which it measures the inflow.
func (f *Feed) planDrain(now time.Duration, pace Pace) (plan drain, feasible bool) {
	target, measured := f.partition.planner.Target(), f.order.inflow
	if measured.since == 0 {
		f.order.inflow = inflow{since: now}
		return drain{}, false
	}
	if now-measured.since < max(f.shared.probeInterval, f.partition.ageLimit()) {
		return drain{}, false
	}
	f.order.inflow = inflow{since: now}
	oldest := f.PendingSince()
	if f.order.policy != priority.Priority || f.order.queuing.Running() || oldest == frontier.Never {
		return drain{}, false
	}
	if f.shared.hurried != 0 && oldest <= f.shared.hurried {
		return drain{}, false // hosts refuse lookups until those rows have come
	}
	if f.backlog.Overflowed() > 0 {
		return drain{}, false // the inflow has missed those rows
	}
	length := (oldest + target - now) / drainParts
	if length <= 0 || measured.sized == 0 {
		return drain{}, false
	}
	needed := measured.bytesPerSecond(now) + float64(f.backlog.Bytes())/length.Seconds()
	room := pace.BytesPerSecond
	if f.isHeldUp() {
		room *= optimism
	}
	return drain{rows: f.pendingRows(), began: now, ends: now + length}, needed <= room
}

// backOff follows an attempt to share that the link had no room for.
func (f *Feed) backOff() {
	doubled := 2 * max(f.shared.probeInterval, f.partition.ageLimit())
	f.shared.probeInterval = min(doubled, f.partition.planner.Target()/longestProbesPerTarget)
}

// backlogGoesFirst reports whether a sharing feed's backlog is behind its schedule. Otherwise it gets what the blocks leave.
func (f *Feed) backlogGoesFirst(now time.Duration) bool {
	return f.shared.active && f.pendingRows() > f.shared.drain.allows(now) && f.shared.cursor.HasReached(f.partition.lastJoin)
}

// bypassesLog reports whether a change to a row must stay out of the shared log.
// A follower codes nothing, and its backlogs are a note behind its leader's, so it logs every change.
func (p *Partition) bypassesLog(ref priority.Ref) bool {
	for _, f := range p.feeds {
		if f.shared.active && f.sender != nil && f.hasPendingRows() && f.backlog.Has(ref) {
			return true
		}
	}
	return false
}
