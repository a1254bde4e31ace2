package client

import (
	"time"

	"golang.org/x/sync/semaphore"
)

// callsInFlight is how many of one lookup's calls a host has at a time. It would refuse more full ones as overload.
const callsInFlight = 2

// hostTurns has the calls of a lookup that does not fit in one. It is kept by host, and not by request,
// because the calls of a host that has failed are passed on one by one.
type hostTurns map[*server]*turns

type turns struct {
	*semaphore.Weighted
	// heft is that of all the rows that the host has been asked for.
	heft time.Duration
}

// join puts a request behind the earlier ones of its host. It then counts as slow only when they too have had their time.
func (all hostTurns) join(r *request) {
	own := all[r.host()]
	if own == nil {
		own = &turns{Weighted: semaphore.NewWeighted(callsInFlight)}
		all[r.host()] = own
	}
	own.heft += r.heft
	r.turns, r.heft = own.Weighted, own.heft
}
