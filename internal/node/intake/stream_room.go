package intake

import (
	"context"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
)

// A stream of PublishToNode is not read while nodeStreamBytes of its requests are unanswered, which slows a trainer without a refusal.
// But a few groups that are stuck would then stop the stream for all the others. So a request counts only until it is overdue.
// From then on its group's share alone bounds it, until it has an answer that waits to be sent.

const (
	nodeStreamBytes = 64 << 20
	overdueAfter    = windowTime
	// overlookEvery is how often a stream that is full looks for overdue requests.
	overlookEvery = 100 * time.Millisecond
)

// streamWeight is what a request counts for in its stream's room. A larger one leaves half, so it never waits for overdue requests' overhead.
func (r *nodeRequest) streamWeight() int64 { return min(r.weight, nodeStreamBytes/2) }

// awaitRoom takes room in the stream for its next request.
func (s *nodeStream) awaitRoom(weight int64) error {
	for !s.room.tryTake(weight) {
		if now := clock.Now(); now-s.overlookedAt >= overlookEvery {
			s.overlookedAt = now
			s.overlookOverdue(now)
		}
		brief, cancel := context.WithTimeout(s.ctx, overlookEvery)
		err := s.room.take(brief, noModel, weight)
		cancel()
		if err == nil || s.ctx.Err() != nil {
			return err
		}
	}
	return nil
}

// overlookOverdue leaves each request its overhead, which bounds their number.
func (s *nodeStream) overlookOverdue(now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, call := range s.calls {
		for _, r := range call.unanswered {
			if r.overlooked == 0 && now-r.joinedAt >= overdueAfter {
				r.overlooked = r.streamWeight() - requestOverhead
				s.room.give(r.overlooked)
			}
		}
	}
}

// countAgain is for a request whose answer is ready to be sent, so that a trainer which reads no answers is still stopped. The lock is held.
func (s *nodeStream) countAgain(r *nodeRequest) {
	if r.overlooked > 0 {
		s.room.free.Add(-r.overlooked)
	}
}
