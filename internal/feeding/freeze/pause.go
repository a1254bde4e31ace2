package freeze

import "time"

const (
	// leastPause is the shortest gap between two ticks that counts as a pause. Nodes tick several times in it.
	leastPause = 750 * time.Millisecond
	// backlogLasts is how long after a pause the node may still be reading what arrived during it.
	backlogLasts = time.Second
)

// pauses remembers when the process last did not run, while its clock did.
type pauses struct {
	tickedAt duration
	// began and ended are the ticks on either side of the last pause.
	began, ended duration
}

func (p *pauses) tick(now time.Duration) {
	last := p.tickedAt.load()
	if last != 0 && now-last >= leastPause {
		p.began.store(last)
		p.ended.store(now)
	}
	p.tickedAt.store(max(last, now))
}

// unreadSince returns the time since which a call that is read now may have waited for the process.
func (p *pauses) unreadSince(now time.Duration) time.Duration {
	if last := p.tickedAt.load(); last != 0 && now-last >= leastPause {
		return last // the call is read before the first tick after a pause
	}
	if now-p.ended.load() <= backlogLasts {
		return p.began.load()
	}
	return now
}

// waitedForPause reports whether a reading is just what a clock would have shown during a pause that has just ended.
//
// Say that a lookup waits 4 s for a paused host. If the host took its reading for a clock that has gone back, the
// caller's next lookup would show a jump of 4 s. A clock that really has gone back is followed at its first reading after backlogLasts.
func (d *Detector) waitedForPause(c *Clock, now, reading time.Duration) bool {
	since := d.pauses.unreadSince(now)
	if since == now {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	d.expectUsualIfNew(c)
	madeAt := reading - d.lost.load() - c.accepted.load()
	return !c.pending && since-d.tolerance <= madeAt && madeAt <= now
}
