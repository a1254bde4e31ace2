package leader

import (
	"math/rand/v2"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	firstPause = 25 * time.Millisecond
	// Most failures end with an election, so the pause stays short unless the node says that it is overloaded.
	longestPause           = 200 * time.Millisecond
	longestOverloadedPause = 2 * time.Second
	// longestRedialPause is also how long a node that is back may go unnoticed.
	longestRedialPause = 500 * time.Millisecond
	// calmAfter is how long after a failure the next one counts as the first.
	calmAfter = 5 * time.Second
)

// IsOvertaken reports whether an error is the refusal that begins with OvertakenPrefix. Its leader expects the request again at once.
func IsOvertaken(err error) bool {
	refusal := status.Convert(err)
	return refusal.Code() == codes.Aborted && strings.HasPrefix(refusal.Message(), OvertakenPrefix)
}

// backoff is exponential, with jitter, so that callers which failed together do not come back together.
type backoff struct {
	ceiling, failedAt time.Duration
	// mayLackClock says that the leader has yet to refuse a call.
	mayLackClock bool
}

// meetLeader forgets the failures of another leader.
func (b *backoff) meetLeader() { *b = backoff{mayLackClock: true} }

// pause returns how long to wait after a call has failed.
func (b *backoff) pause(now time.Duration, err error) time.Duration {
	// A new leader refuses rows that are dated by the last one's clock, and gives its own with that refusal.
	lackedClock := b.mayLackClock && status.Code(err) == codes.Aborted
	b.mayLackClock = false
	if lackedClock || IsOvertaken(err) {
		return 0
	}
	if status.Code(err) == codes.ResourceExhausted {
		return b.pauseUpTo(now, longestOverloadedPause)
	}
	return b.pauseUpTo(now, longestPause)
}

// redialPause returns how long to wait after a connection has ended, or could not be made.
func (b *backoff) redialPause(now time.Duration) time.Duration {
	return b.pauseUpTo(now, longestRedialPause)
}

func (b *backoff) pauseUpTo(now, longest time.Duration) time.Duration {
	if now-b.failedAt > calmAfter {
		b.ceiling = 0
	}
	b.failedAt = now
	b.ceiling = min(max(2*b.ceiling, firstPause), longest)
	return b.ceiling/2 + rand.N(b.ceiling/2)
}
