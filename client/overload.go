package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// This file is how a lookup keeps to its hosts' limits and budgets; see [hostLoad].

// leastHold is how soon a request that found its host full looks again.
const leastHold = 2 * time.Millisecond

var errHeldBack = status.Error(codes.ResourceExhausted,
	"overloaded: calls have lately timed out or been refused, and this one found no room in half of its time: give the shard more hosts, or lookups more time")

// callIfRoom makes a request's call, or holds it back while its host is full.
//
// A held request looks again after as long as it has waited, so room goes mostly to the newest, whose callers can still use an answer.
func (l *lookup) callIfRoom(ctx context.Context, r *request, now time.Time) {
	r.held = !r.host().load.begin(now)
	if r.held {
		r.dueAt = now.Add(max(leastHold, min(now.Sub(r.sent), l.hedgeDelay.wait(), DefaultHedge)))
		return
	}
	r.sent = now
	patience := l.patience(r, now)
	shorter, onTrial := l.trialPatience(r)
	if onTrial {
		patience = min(patience, shorter)
	}
	r.dueAt = now.Add(patience)
	l.call(ctx, r, l.sendsInline && !onTrial)
}

// reviewHeld sends a held request if there is room by now, or gives it up once half of its time is gone.
func (l *lookup) reviewHeld(ctx context.Context, r *request, now time.Time) {
	switch {
	case !slices.ContainsFunc(r.positions, l.wants):
		l.stopWaiting(r)
	case !l.inGoodTime(r, now):
		l.stopWaiting(r)
		l.failures = append(l.failures, fmt.Errorf("host %s: %w", addressOf(r.host().connection), errHeldBack))
	case now.Sub(r.sent) >= l.patience(r, r.sent) && !r.hedged && l.mayAskOthers(r, now):
		l.passOn(ctx, r) // the calls that fill its host may have stalled
	default:
		l.callIfRoom(ctx, r, now)
	}
}

// mayAskOthers reports whether the budget allows a hedge or a retry of a request. It does if no other host is left, since then none is made.
func (l *lookup) mayAskOthers(r *request, now time.Time) bool {
	hasOther := false
	seen := make([]bool, len(l.routes.holders))
	for _, i := range r.positions {
		p := l.partitions[i]
		if seen[p] || !l.wants(i) {
			continue
		}
		seen[p] = true
		if other := l.choose(now, p, r.asked); other != nil {
			if other.load.spareness(now) == roomSpare {
				return true
			}
			hasOther = true
		}
	}
	return !hasOther
}

// sparest picks by turn among those of the hosts that can take most.
func (l *lookup) sparest(hosts []*server, now time.Time) (best *server) {
	most := full - 1
	for i := 0; i < len(hosts) && most < roomSpare; i++ {
		host := hosts[(l.turn%len(hosts)+i)%len(hosts)]
		if has := host.load.spareness(now); has > most {
			best, most = host, has
		}
	}
	return best
}

// inGoodTime reports whether half of the time is left that a request had.
func (l *lookup) inGoodTime(r *request, now time.Time) bool {
	return l.deadline.IsZero() || now.Sub(r.sent) <= l.deadline.Sub(now)
}

// isOverload reports whether a call's error says only that its host has too much to do.
func isOverload(err error) bool {
	code := status.Code(err)
	return code == codes.ResourceExhausted || code == codes.DeadlineExceeded
}

// noteLoad records what the end of a call says of its host's load.
func (l *lookup) noteLoad(ctx context.Context, r *request, now time.Time) {
	switch {
	case r.err == nil:
		r.host().load.noteAnswer(l.inGoodTime(r, now))
	case status.Code(r.err) == codes.ResourceExhausted:
		r.host().load.noteOverload(r.sent, now)
	default:
		l.noteTimeout(r, now)
		l.noteGivenUp(ctx, r, now)
	}
}

// noteTimeout counts an unanswered call against its host, if the lookup's time has run out.
func (l *lookup) noteTimeout(r *request, now time.Time) {
	if !l.isHasty && !l.deadline.IsZero() && !now.Before(l.deadline) && l.deadline.Sub(r.sent) >= fairWait {
		r.host().load.noteOverload(r.sent, now)
	}
}

func (l *lookup) stopWaiting(r *request) {
	if at := slices.Index(l.waiting, r); at >= 0 {
		l.waiting = slices.Delete(l.waiting, at, at+1)
		if !r.held {
			r.host().load.end()
		}
	}
}

// abandon ends the calls that the lookup no longer waits for.
func (l *lookup) abandon(ctx context.Context) {
	if l.background != nil {
		l.endBackground()
	}
	for len(l.waiting) > 0 {
		r := l.waiting[0]
		if !r.held {
			now := time.Now()
			l.noteTimeout(r, now)
			l.noteGivenUp(ctx, r, now)
		}
		l.stopWaiting(r)
	}
}
