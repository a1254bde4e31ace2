package client

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// A lookup with no deadline, or a later one, counts as having longestTimeout.
	longestTimeout = 10 * time.Second
	// Each lookup moves the usual timeout toward its own by one part in timeoutStep, which makes that about the median.
	timeoutStep = 16
)

// usualTimeout is about how much time most of a Reader's lookups have. It is safe for concurrent use, and a lost update does no harm.
//
// A lookup with under half of that is *hasty*, as when it gets what is left of a request's time. It may run out of time
// at an idle host, so that must not limit the calls of the others. A Python Reader needs none, since its lookups have one timeout.
type usualTimeout struct{ nanoseconds atomic.Int64 }

// isHasty learns from a lookup that is about to begin.
func (u *usualTimeout) isHasty(ctx context.Context) bool {
	given := longestTimeout
	if deadline, limited := ctx.Deadline(); limited {
		given = min(max(time.Until(deadline), fairWait), longestTimeout)
	}
	usual := time.Duration(u.nanoseconds.Load())
	switch step := usual / timeoutStep; {
	case usual == 0:
		u.nanoseconds.Store(int64(given))
	case given > usual+step:
		u.nanoseconds.Store(int64(usual + step))
	case given < usual-step:
		u.nanoseconds.Store(int64(usual - step))
	}
	return given < usual/2
}
