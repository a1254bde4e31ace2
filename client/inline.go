package client

import (
	"context"
	"time"
)

// A host answers a small request in microseconds. A goroutine for each call, and the timer and context that
// they need, would take several times as long, since each wakes a thread. So the calling goroutine makes the first
// calls of a small lookup itself: it sends them all, and then reads each answer. They are *inline*.
// A call gets a goroutine only if its answer is late, and from then on it is like any other.

const (
	// maxInlineBytes is the size of values up to which one goroutine reads all answers sooner than several would.
	maxInlineBytes = 256 << 10
	// maxInlineWait is how long a lookup may be deaf to its context, and to its other hosts.
	maxInlineWait = 5 * time.Millisecond
)

// isSmall reports whether a lookup's first calls should be inline.
func (all results) isSmall() bool {
	bytes := 0
	for _, rows := range all {
		if rows.Table.Dimension == 0 {
			return false
		}
		bytes += len(rows.IDs) * rows.Table.Width()
	}
	return bytes <= maxInlineBytes
}

// awaitInline takes the inline calls' answers, and gives goroutines to those that are late.
// It stops well before the hedge delay and the deadline, or one stalled host would make those after it seem slow too.
func (l *lookup) awaitInline(ctx context.Context) {
	patience := min(l.hedgeDelay.wait()/4, maxInlineWait)
	if !l.deadline.IsZero() && len(l.inline) > 0 {
		patience = min(patience, l.deadline.Sub(l.inline[0].sent)/2)
	}
	for _, r := range l.inline {
		if !r.call.Await(r.sent.Add(patience/2), r.sent.Add(patience)) {
			l.inBackground(ctx, r, r.call.finish)
			continue
		}
		r.answer, r.err = r.call.finishDirect(ctx)
		l.finish(ctx, r)
	}
}

// inBackground has a goroutine wait for a request's answer, until the lookup ends.
func (l *lookup) inBackground(ctx context.Context, r *request, await func(context.Context) (hostAnswer, error)) {
	if l.background == nil {
		l.background, l.endBackground = context.WithCancel(ctx)
		l.finished = make(chan *request)
	}
	background, finished := l.background, l.finished
	go func() {
		r.answer, r.err = await(background)
		select {
		case finished <- r:
		case <-background.Done():
		}
	}()
}
