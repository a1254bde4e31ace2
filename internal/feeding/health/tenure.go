package health

import "time"

// While a region catches up, rows may come faster than its nodes take them in. Whichever relay imports is then
// complained of, and its idle sibling is not. Each move begins the region's comparisons again, and so brings the
// next complaint. If moves came at a steady pace, work that takes longer than that would never end.
//
// So from the second such move on, a relay keeps the work for twice as long as its sibling did. That holds only
// against a witness that is not ready. One that is would otherwise go stale for a real fault.

// tenure is the time for which a relay that took over is not blamed for complaints inside its region.
type tenure struct {
	// began is zero if it never took over.
	began, until time.Duration
}

// next returns the tenure of the sibling that takes the work now. If this one is long over, the move counts as a first.
func (t tenure) next(now, memory time.Duration) tenure {
	if t.began == 0 || now-t.until > 2*memory {
		return tenure{began: now, until: now}
	}
	return tenure{began: now, until: now + 2*(now-t.began)}
}

// keepsWork reports whether a relay's tenure outweighs the complaints of its region.
// Work can make any relay slow, but it makes one look cut off only if that one is short of CPU.
func (r *record) keepsWork(now time.Duration, witness *record, evidence Evidence) bool {
	return now < r.tenure.until && !witness.connection.Report.Ready && (!evidence.Total || r.slowdown() > 0)
}
