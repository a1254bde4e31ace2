package client

import (
	"context"
	"slices"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/leader"
)

// A request that has been sent may lie in a buffer, or in a paused node, for any length of time. If the caller were told
// that it had failed, and then had another writer publish the same rows, the old request could still land over those.
//
// So every request expires, on the leader's own clock, and a part's error is held back until every copy of it
// has been answered or has expired. By then it is in the leader's log or never will be, so it can land only ahead of a later publish.
// No copy outlives the caller's deadline, so a deadline costs no wait. A cancellation waits only while the origin does not answer.

// beginCopy notes that a part is about to be sent, and returns when that copy must expire. The lock is held.
func (l *lane) beginCopy(p *part) time.Duration {
	now := leader.Now()
	life := max(laneTimeout, l.timeout, 2*l.roundTrip)
	if deadline, limited := p.ctx.Deadline(); limited {
		life = min(life, time.Until(deadline))
	}
	p.sentAt = now
	if p.isProbe {
		return now + life // it changes no row, however late it lands
	}
	p.earlierCopiesExpire = p.inDoubtUntil
	p.inDoubtUntil = max(p.inDoubtUntil, now+life)
	return now + life
}

// probe queues a publish of no rows behind the parts that were given up while in doubt, as when a change of leader lost
// their answers. No publish lands after a later one of its writer, so the probe's answer ends the wait. The lock is held.
func (l *lane) probe(table string) {
	left := l.doubtAbout(l.lastFailed, l.failedInDoubtUntil) - leader.Now()
	isLaterProbe := func(p *part) bool { return p.isProbe && p.sequence > l.lastFailed }
	if left <= 0 || l.fenced || slices.ContainsFunc(l.parts, isLaterProbe) {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), left)
	own := newSubmission(ctx, 1, []*lane{l})
	stopWatching := own.release
	own.release = func() bool {
		defer cancel()
		return stopWatching()
	}
	l.add(&part{ctx: ctx, batch: own, rows: &freshetv1.Rows{Table: table}, lane: l, isProbe: true})
}

// doubtAbout returns until when copies of a sequence may land, given when they expire. The lock is held.
func (l *lane) doubtAbout(sequence uint64, deadline time.Duration) time.Duration {
	if l.lastAcknowledged >= sequence {
		return 0
	}
	return deadline
}

// lastCopyRefused notes that the newest copy of a part cannot land. The lane's lock is held.
func (p *part) lastCopyRefused() { p.inDoubtUntil = p.earlierCopiesExpire }

// wait returns the part's answer, or else its error once no copy of it can join a log.
func (p *part) wait() (*freshetv1.PublishToGroupResponse, error) {
	p.batch.await(p.batch.parts) // if the context has ended, the lane sees that under its lock, and sends no further copy
	l := p.lane
	l.mu.Lock()
	defer l.mu.Unlock()
	if p.answer == nil {
		l.awaitTime(func() time.Duration { return l.doubtAbout(p.sequence, p.inDoubtUntil) })
	}
	if p.answer == nil && p.err == nil {
		return nil, p.abandoned()
	}
	return p.answer, p.err
}

// stopSending gives up on the parts that are not on the current stream. The others may still get their answers.
func (l *lane) stopSending() {
	l.change(func() { l.closed = true })
}

// settle follows stopSending. It returns once nothing that the lane has sent can join a log.
func (l *lane) settle() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.awaitTime(func() time.Duration {
		latest := l.doubtAbout(l.lastFailed, l.failedInDoubtUntil)
		for _, p := range l.parts {
			latest = max(latest, p.inDoubtUntil)
		}
		return latest
	})
}

// awaitTime releases the lock until a time on leader.Now, which a change may bring forward, or until the lane is fenced.
func (l *lane) awaitTime(until func() time.Duration) {
	for end := until(); !l.fenced && leader.Now() < end; end = until() {
		ctx, cancel := context.WithTimeout(context.Background(), end-leader.Now())
		l.await(ctx, func() bool { return l.fenced || until() != end })
		cancel()
	}
}
