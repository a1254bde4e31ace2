package client

import (
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
)

// Validity is how long an answer is known to be within the staleness bound. The zero value is for ever.
//
// It is counted from before the request was sent, so no delay on the way, in either direction, can extend it.
type Validity struct{ until time.Time }

func validityOf(sent time.Time, goodFor *durationpb.Duration) Validity {
	if goodFor == nil {
		return Validity{}
	}
	return Validity{sent.Add(goodFor.AsDuration())}
}

// Ended reports whether the time is up. It asks the wall clock too, since the monotonic one stops while a machine is suspended.
func (v Validity) Ended() bool {
	now := time.Now()
	return !v.until.IsZero() && !(now.Before(v.until) && now.Round(0).Before(v.until))
}

func (v Validity) endsBefore(other Validity) bool {
	return !v.until.IsZero() && (other.until.IsZero() || v.until.Before(other.until))
}

// check returns a refusal if the time is up.
func (v Validity) check(host string) error {
	if !v.Ended() {
		return nil
	}
	return &NotReadyError{Host: host, Reason: "its answer took so long that it may have passed the staleness bound", late: true}
}

// halfGone reports whether half of the time since a request was sent is up.
func (v Validity) halfGone(sent time.Time) bool {
	return !v.until.IsZero() && time.Since(sent) >= v.until.Sub(sent)/2
}
