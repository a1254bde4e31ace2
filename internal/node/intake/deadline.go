package intake

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/metadata"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/leader"
)

// A client that is cut off cannot take a request back, but it can wait until that has expired.
//
// The deadline is checked under the lock with which entries join the log. A publish that begins after
// it has passed therefore comes later in this leader's log, or in a later term. No wall clock is
// trusted, and the entry does not change, so members need not agree on anything new.

var (
	errPastDeadline = errors.New("expires: it has passed, or is of another clock: send the request again, with a time from the trailer " + leader.ClockTrailer)
	errNoStamp      = errors.New("stamp: it is missing, so a repeat could overwrite a newer value: " +
		"call OpenWriter, and give each publish that writer and epoch, and a rising sequence (see docs/api.md)")
	errNoDeadline = errors.New("expires: it is missing, so a late request could overwrite a newer value: " +
		"upgrade your Freshet client, or add your timeout to the `now` of this node's last answer (see docs/api.md)")
)

var (
	firstClockID = rand.Uint64() | 1
	// ClockRenewals counts the times that this process has found its clock to have stood still.
	ClockRenewals atomic.Uint64
)

// A caller that gives no lifetime_ms does not say when it sent its request. But it cannot have done so before it got the reading that its
// expiry rests on. So its readings are *dated*: their clock is the clock's id plus their milliseconds, and comes back unchanged in the expiry.

// clockSpan is the distance between a process's ids, which leaves room for 500 years of dates.
const clockSpan = 1 << 44

// clockID tells this process's readings from those of other nodes, of earlier starts, and from before a freeze. A client that has none sends 0.
func clockID() uint64 { return firstClockID + clockSpan*ClockRenewals.Load() }

// dateOf returns when this clock gave the reading that an expiry rests on, or zero if that is not dated. It reports false for another clock's.
func dateOf(expires *freshetv1.ClockReading, now time.Duration) (date time.Duration, isOurs bool) {
	milliseconds := expires.GetClock() - clockID()
	return time.Duration(milliseconds) * time.Millisecond, milliseconds <= uint64(now.Milliseconds())
}

func readingAt(now time.Duration) *freshetv1.ClockReading {
	return &freshetv1.ClockReading{Clock: clockID(), Milliseconds: uint64(now.Milliseconds())}
}

func datedReadingAt(now time.Duration) *freshetv1.ClockReading {
	reading := readingAt(now)
	reading.Clock += reading.Milliseconds
	return reading
}

// readingFor returns the reading for an answer on a stream. A client that gives lifetimes can tell by the clock whether the leader is the same.
func readingFor(result published, now time.Duration) *freshetv1.ClockReading {
	if result.lacksLifetime {
		return datedReadingAt(now)
	}
	return readingAt(now)
}

// sentAt returns the earliest time on this node's clock at which a request may have been sent. Its expiry must be of this clock.
func sentAt(expires *freshetv1.ClockReading, lifetimeMs uint64, now time.Duration) time.Duration {
	if expires == nil {
		return 0
	}
	if lifetimeMs == 0 {
		date, _ := dateOf(expires, now)
		return date
	}
	return time.Duration(min(expires.Milliseconds-min(lifetimeMs, expires.Milliseconds), uint64(now.Milliseconds()))) * time.Millisecond
}

// clockTrailer goes with errPastDeadline.
func clockTrailer(reading *freshetv1.ClockReading) metadata.MD {
	return metadata.Pairs(leader.ClockTrailer, fmt.Sprintf("%d %d", reading.Clock, reading.Milliseconds))
}

// checkOrdered refuses rows that could land twice, or late. A batch of no rows only takes a sequence, and need not expire.
func checkOrdered(rows *freshetv1.Rows, stamp *freshetv1.Stamp, expires *freshetv1.ClockReading) error {
	if stamp.GetWriter() == "" {
		return errNoStamp
	}
	if expires == nil && len(rows.Ids)+len(rows.Deletes) > 0 {
		return errNoDeadline
	}
	return nil
}

// forwardDeadline returns until when, on this node's clock, the rows of a request may be passed on to their leaders.
func forwardDeadline(expires *freshetv1.ClockReading, now time.Duration) time.Duration {
	latest := uint64((now + ForwardTimeout).Milliseconds())
	if expires != nil {
		latest = min(latest, expires.Milliseconds)
	}
	return time.Duration(latest) * time.Millisecond
}

// CheckDeadline passes a request that has none.
func CheckDeadline(expires *freshetv1.ClockReading, now time.Duration) error {
	if _, isOurs := dateOf(expires, now); expires != nil && (!isOurs || expires.Milliseconds <= uint64(now.Milliseconds())) {
		return errPastDeadline
	}
	return nil
}
