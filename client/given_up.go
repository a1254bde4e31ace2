package client

import (
	"context"
	"time"
)

// A caller that allows less time than the hedge delay ends its lookup before any other host is asked. So a Reader also learns
// from the calls that are given up, by a deadline or a cancel. Their host is avoided, and then it is *on trial*: until it answers,
// its calls are hedged in half of the time that the caller had. python/src/freshet/given_up.py is the same.
const (
	// trialLasts ends a trial in any case, so that a host which is only further away than the others gets its share again.
	trialLasts = time.Minute
	// leastHedge is the shortest wait before another host is asked.
	leastHedge = time.Millisecond
)

// givenUp is a call for which a caller would wait no longer.
type givenUp struct {
	at time.Time
	// waited is divided by the call's heft.
	waited time.Duration
}

// noteGivenUp counts an unanswered call against its host, if the caller has ended the lookup.
// That says nothing if the call has had less time than is usual, unless it has had the Reader's usual timeout.
func (l *lookup) noteGivenUp(ctx context.Context, r *request, now time.Time) {
	timedOut := !l.deadline.IsZero() && !now.Before(l.deadline) // The context may not know yet.
	if l.unanswered == 0 || !timedOut && ctx.Err() == nil {
		return
	}
	waited := now.Sub(r.sent) / max(r.heft, 1)
	if waited > time.Duration(l.hedgeDelay.usual.Load()) || timedOut && !l.isHasty && !r.isHedge() {
		r.host().avoid(now)
		r.host().givenUp.Store(&givenUp{at: now, waited: waited})
	}
}

// trialPatience returns how long a request may take before it counts as slow, if its host is on trial.
func (l *lookup) trialPatience(r *request) (_ time.Duration, onTrial bool) {
	last := r.host().givenUp.Load()
	if last == nil || r.sent.Sub(last.at) > trialLasts {
		return 0, false
	}
	return r.heft * max(last.waited/2, slowAfter*time.Duration(l.hedgeDelay.usual.Load()), leastHedge), true
}

func (r *request) isHedge() bool { return len(r.asked) > 1 }
