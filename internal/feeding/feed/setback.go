package feed

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/fanout"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
)

// A session stops forwarding in one of two ways. Neither touches a row, so either may happen while a block is being taken in.

// A session whose receiver could not decode a block waits before it sends another. The wait doubles after a run that was shorter
// than the wait before it, and otherwise halves. So a receiver that cannot decode the blocks costs little more than raw rows do.
const (
	shortestBackoff = 50 * time.Millisecond
	longestBackoff  = 5 * time.Second
)

// resendRaw follows a block that the receiver could not decode. That block and those after it become a tail, unless they are many.
func (s *Sender) resendRaw(now time.Duration) {
	p, first := s.feed.partition, s.cursor.Unacknowledged
	if now-s.cursor.beganAt > s.backoff {
		s.backoff = max(s.backoff/2, shortestBackoff)
	} else {
		s.backoff = min(max(2*s.backoff, shortestBackoff), longestBackoff)
	}
	s.retryAt = now + s.backoff
	if s.leaveLog(blockFailed); p.log.SizeFrom(first).Memory <= p.tailLimit() {
		s.beginTail(now, fanout.Cursor{Began: first, Unacknowledged: first, Next: first})
		s.cursor.failed = true
	}
}

// leaveLog leaves all that the receiver has not acknowledged to a round. The session must be reading the log.
func (s *Sender) leaveLog(why Setback) {
	p := s.feed.partition
	s.setbacks, s.lastSetback, s.outpaced = s.setbacks+1, why, why == rowsAreShorter || why == tailTooLong
	s.leaveJointAudit()
	s.missed = p.fromNowOn()
	if first := s.cursor.Unacknowledged; first < p.log.End() {
		s.missed = missed{epoch: p.log.At(first).Epoch, floor: p.log.At(first).Floor}
	}
	if s.forwarding == forwarding {
		s.heldUpTo = frontier.NewFloor(s.missed.floor.Version())
	}
	s.forwarding = offTheLog
	s.dropRecoded()
	p.log.release(s)
}
