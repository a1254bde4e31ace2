package client

import (
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
)

// expiry is when an answer may pass the staleness bound. The zero value is never.
//
// It is counted from before the request was sent, so no delay on the way, in either direction, can extend it.
type expiry struct{ at time.Time }

func expiryOf(sent time.Time, goodFor *durationpb.Duration) expiry {
	if goodFor == nil {
		return expiry{}
	}
	return expiry{sent.Add(goodFor.AsDuration())}
}

// check returns a refusal if the time is up. It asks the wall clock too, since the monotonic one stops while a machine is suspended.
func (e expiry) check(host string) error {
	if now := time.Now(); e.at.IsZero() || now.Before(e.at) && now.Round(0).Before(e.at) {
		return nil
	}
	return &NotReadyError{Host: host, Reason: "its answer took so long that it may have passed the staleness bound", late: true}
}

// halfGone reports whether half of the time since a request was sent is up.
func (e expiry) halfGone(sent time.Time) bool {
	return !e.at.IsZero() && time.Since(sent) >= e.at.Sub(sent)/2
}
