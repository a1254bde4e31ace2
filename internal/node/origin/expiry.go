package origin

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// A client that is cut off cannot take a request back, but it can wait until that has expired.
//
// The expiry is checked under the lock with which entries join the log. A publish that begins after
// it has passed therefore comes later in this leader's log, or in a later term. No wall clock is
// trusted, and the entry does not change, so members need not agree on anything new.

// clockTrailer names the trailer in which a PublishToGroup stream that fails with errExpired gives the time.
const clockTrailer = "freshet-clock"

var errExpired = errors.New("expires: it has passed, or is of another clock: send the request again, with a time from the trailer " + clockTrailer)

// clockID tells this process's readings from those of other nodes, and of earlier starts. A client that has none sends 0.
var clockID = rand.Uint64() | 1

func readingAt(now time.Duration) *freshetv1.ClockReading {
	return &freshetv1.ClockReading{Clock: clockID, Milliseconds: uint64(now.Milliseconds())}
}

func trailerAt(now time.Duration) string { return fmt.Sprintf("%d %d", clockID, now.Milliseconds()) }

// checkExpiry passes a request that has none.
func checkExpiry(expires *freshetv1.ClockReading, now time.Duration) error {
	if expires != nil && (expires.Clock != clockID || expires.Milliseconds <= uint64(now.Milliseconds())) {
		return errExpired
	}
	return nil
}
