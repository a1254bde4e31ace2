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

// The work itself can also stall whichever relay has it: one that is short of CPU falls seconds behind on the digests of a
// comparison, while its idle sibling takes padding well. The sign of that is a stall that follows the work from one relay to the other.
// A relay that was well for a while after it took over has a fault of its own, and its tenure does not protect it.

// inheritedStall reports whether a relay's connection has been failing ever since it took the work from a sibling whose connection failed.
func (j *Judge) inheritedStall(r *record) bool {
	return r.stallTenure.began != 0 && r.lastWell-r.stallTenure.began < j.probeLength()
}

// passStallTenure follows a verdict that rows do not get to one relay, and so moves the work to another.
func (j *Judge) passStallTenure(now time.Duration, from, to *record) {
	if !j.inheritedStall(from) {
		from.stallTenure = tenure{}
	}
	from.stallTenure, to.stallTenure = tenure{}, from.stallTenure.next(now, j.trialLength())
}

// keepsStalledWork reports whether a relay is being given time to get through work on which its sibling stalled too.
func (j *Judge) keepsStalledWork(now time.Duration, r *record) bool {
	return now < r.stallTenure.until && j.inheritedStall(r)
}
