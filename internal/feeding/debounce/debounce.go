// Package debounce follows a changing value only once it has stopped changing,
// so that an election or a reconnection does not make a node change its mind twice.
package debounce

import "time"

// Value is a debounced value. It starts as the zero T.
type Value[T comparable] struct {
	current T
	// latest is what has been observed without a break since latestSince.
	latest      T
	latestSince time.Duration
}

// Follow takes an observation, and returns the debounced value.
// That becomes the observed one once it has been observed for as long as wait.
func (v *Value[T]) Follow(now time.Duration, observed T, wait time.Duration) T {
	if observed != v.latest {
		v.latest = observed
		v.latestSince = now
	}
	if now-v.latestSince >= wait {
		v.current = observed
	}
	return v.current
}

// Current returns what the last Follow returned.
func (v *Value[T]) Current() T { return v.current }
