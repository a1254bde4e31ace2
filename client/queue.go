package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/network/leader"
)

// Every batch has rows for every group. If Submit blocked as soon as one group's window was full, one slow node would
// hold up all rows. So further parts wait in their lanes, and each node's stream takes from the lanes of its own groups.
// All lanes share one allowance for that. A lone slow node has the whole of it, and a slow origin costs no more.

const (
	// overflowBytes bounds the parts of a publisher that have found their lanes' windows full.
	overflowBytes = 64 << 20
	// partOverhead is about what a part takes besides its rows.
	partOverhead = 1 << 10
)

// submission follows the parts of one batch. It does not refer to them, so a part that waits keeps no other in memory.
type submission struct {
	ctx   context.Context
	parts int
	// deadline is that of ctx, on leader.Now, and timeout is how far off it was at first. Both are zero if there is none.
	deadline, timeout time.Duration
	// fate is for window.go.
	fate atomic.Int32
	// release stops watching ctx.
	release func() bool

	mu sync.Mutex
	// finished has the numbers of the parts that have an answer or an error, in the order in which they got it.
	finished []int
	// changed, unless nil, is closed once wakeAt parts have finished.
	changed chan struct{}
	wakeAt  int
}

// newSubmission has the lanes drop what they have not sent, if ctx ends first.
func newSubmission(ctx context.Context, parts int, lanes []*lane) *submission {
	s := &submission{ctx: ctx, parts: parts, finished: make([]int, 0, parts)}
	if deadline, limited := ctx.Deadline(); limited {
		s.timeout = max(time.Until(deadline), 1)
		s.deadline = leader.Now() + s.timeout
	}
	if parts > 0 {
		s.release = context.AfterFunc(ctx, func() {
			for _, l := range lanes {
				l.change(func() {})
			}
		})
	}
	return s
}

func (s *submission) finish(number int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.finished = append(s.finished, number)
	if s.changed != nil && len(s.finished) >= s.wakeAt {
		close(s.changed)
		s.changed = nil
	}
	if len(s.finished) == s.parts {
		s.release()
	}
}

// await returns the parts that have finished, once there are so many or the context has ended.
func (s *submission) await(count int) []int {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.finished) < count && s.ctx.Err() == nil {
		if s.changed == nil {
			s.changed, s.wakeAt = make(chan struct{}), count
		}
		s.wakeAt = min(s.wakeAt, count)
		changed := s.changed
		s.mu.Unlock()
		select {
		case <-changed:
		case <-s.ctx.Done():
		}
		s.mu.Lock()
	}
	return s.finished
}

// offers has the calls to which a batch has given parts. They are flushed together, so that each node gets one message.
type offers []*leader.Call

func (o *offers) flush() {
	for _, call := range *o {
		call.Flush()
	}
	*o = (*o)[:0]
}

// push queues a part once there is room, or else finishes it with an error. The caller must flush unsent afterwards.
func (l *lane) push(p *part, way *passage, unsent *offers) {
	l.mu.Lock()
	defer l.mu.Unlock()
	p.lane = l
	switch {
	case !l.awaitEntry(p, way, unsent):
		p.finish(nil, p.abandoned())
	case l.closed:
		p.finish(nil, errClosed)
	default:
		if err := way.enter(p); err != nil {
			p.finish(nil, err)
			return
		}
		l.add(p)
		if l.offer() {
			*unsent = append(*unsent, l.call)
		}
	}
}

// add gives a part the next sequence. The lock is held.
func (l *lane) add(p *part) {
	if len(l.parts) == 0 {
		l.owedSince = leader.Now()
	}
	l.sequence++
	p.sequence = l.sequence
	l.parts = append(l.parts, p)
	l.bytes += len(p.rows.Values)
	l.announce()
}

// offer tells the current call, if there is one, of any part that may be sent. It reports whether that call needs a flush.
func (l *lane) offer() bool {
	if l.call == nil || !l.maySend() {
		return false
	}
	l.call.Offer()
	return true
}

// awaitEntry releases the lock until a part may enter, or the lane is closed. It reports false if the part's context ends first.
//
// A load's rows may not wait behind a full window: they would use the room that is kept for training, and cross the links long after their grant.
func (l *lane) awaitEntry(p *part, way *passage, unsent *offers) bool {
	for p.ctx.Err() == nil {
		var freed <-chan struct{}
		switch {
		case l.closed:
			return true
		case !way.isClear():
		case l.hasRoom():
			return true
		case !p.rows.Bulk:
			if freed = l.allowance.take(p.size()); freed == nil {
				p.allowed = p.size()
				return true
			}
		}
		unsent.flush() // the parts for other nodes need not wait for this one
		l.awaitChange(p.ctx, freed)
	}
	return false
}

// size is about what a part takes in memory.
func (p *part) size() int64 {
	return int64(partOverhead + 8*p.batch.parts + len(p.rows.Values) + 8*(len(p.rows.Ids)+len(p.rows.Deletes)) + 4*len(p.rows.Importance))
}
