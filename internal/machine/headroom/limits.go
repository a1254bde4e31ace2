package headroom

import "math"

// These functions let a plan use the very rules by which nodes stop.

// WarnShare is the least room, as a share of its rows, at which a host or a relay does not warn.
const WarnShare = 0.05

// LimitFor returns the least memory in which a host or a relay can hold some bytes, beside its margin.
func LimitFor(bytes float64) float64 {
	limit := bytes
	for marginOf(pool{total: limit}) > limit-bytes {
		limit = math.Ceil(bytes+marginOf(pool{total: limit})) + 1
	}
	return limit
}

// HeldByOrigin returns how many bytes an origin node with some memory can hold before it is full.
func HeldByOrigin(limit float64) float64 {
	_, bytes := allowanceOf([]pool{{free: limit, total: limit}}, 0, false)
	return bytes
}
