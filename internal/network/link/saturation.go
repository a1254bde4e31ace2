package link

import "time"

// saturation tells whether live rows come faster than a connection's reader takes them in. It is so
// if the reader has spent nearly all of a window on them, whether it was working, or waiting for a core or a lock.
type saturation struct{ windowBegan, spent time.Duration }

// add counts the time from began to now as spent on live rows, and reports whether that ends a saturated window.
func (s *saturation) add(began, now time.Duration) bool {
	s.spent += now - began
	window := now - s.windowBegan
	if window < loadWindow {
		return false
	}
	saturated := s.spent > window*3/4
	*s = saturation{windowBegan: now}
	return saturated
}
