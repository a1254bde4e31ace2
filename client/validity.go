package client

import (
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
)

// validity is how long an answer is known to be within the staleness bound. The zero value is for ever.
//
// It is counted from before the request was sent, so no delay on the way, in either direction, can extend it.
type validity struct{ until time.Time }

func validityOf(sent time.Time, goodFor *durationpb.Duration) validity {
	if goodFor == nil {
		return validity{}
	}
	return validity{sent.Add(goodFor.AsDuration())}
}

// check returns a refusal if the time is up. It asks the wall clock too, since the monotonic one stops while a machine is suspended.
func (v validity) check(host string) error {
	if now := time.Now(); v.until.IsZero() || now.Before(v.until) && now.Round(0).Before(v.until) {
		return nil
	}
	return &NotReadyError{Host: host, Reason: "its answer took so long that it may have passed the staleness bound", late: true}
}

// halfGone reports whether half of the time since a request was sent is up.
func (v validity) halfGone(sent time.Time) bool {
	return !v.until.IsZero() && time.Since(sent) >= v.until.Sub(sent)/2
}
