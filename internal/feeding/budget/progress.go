package budget

import "time"

// quietLimit is how long a sound connection can go with no acknowledgement of
// what it has sent, or with nothing from the far end, which pings twice a second.
const quietLimit = time.Second

// Progress is what one connection has achieved in some span of time.
type Progress struct {
	// Peer names the far end. A [Flow] does not know that, and leaves it to its caller.
	Peer string
	// RemoteHeld says that the far end has lately waited for its own budget, and so reads slowly; see [Flow.Read]. That too is left to the caller.
	RemoteHeld bool
	// Open is the part of the span for which the connection existed.
	Open time.Duration
	// Delivered is the payload bytes that the far end acknowledged. It leaves out those sent while nothing came
	// back but acknowledgements: without the receiver's pings, no row can be shown to be fresh.
	Delivered uint64
	// Segments counts those sent with a payload, and Resent those of them that were retransmissions.
	Segments, Resent uint32
	// Waiting is how long it had more to send, whatever held that up: the budget, the process or the network.
	Waiting time.Duration
	// Stalled is the part of Waiting in which the network, or the far end, took no more.
	Stalled time.Duration
}

// progressWatch adds up a flow's Progress from one reading of its counters to the next.
type progressWatch struct {
	Progress
	started    bool
	observedAt time.Duration
	// ackedAt is the last reading that found a new acknowledgement or nothing in flight,
	// and heardAt the last that found new bytes from the far end.
	ackedAt, heardAt time.Duration
	// held is for [Flow.Held], and unused for [Flow.Unused].
	held, unused time.Duration
}

// TakeProgress returns what the flow has achieved since the last call.
func (f *Flow) TakeProgress() Progress {
	progress := f.watch.Progress
	f.watch.Progress = Progress{}
	return progress
}

// Held returns for how long in all the flow has waited for its budget, while the network
// would have taken more, and about how many bytes of that budget it has spent on retransmissions.
func (f *Flow) Held() (held time.Duration, resentBytes int64) {
	return f.watch.held, int64(f.meter.last.Resent) * int64(f.meter.segment())
}

// Unused returns for how long in all the network would have taken more, and the flow's own process neither gave it any nor asked to.
func (f *Flow) Unused() time.Duration { return f.watch.unused }

// noteProgress must see the counters before the meter does. It takes the flow
// to have been in its present state since the last reading.
func (f *Flow) noteProgress(counters Counters) {
	watch, before, now := &f.watch, f.meter.last, f.limiter.now
	if !watch.started {
		*watch = progressWatch{started: true, observedAt: now, ackedAt: now, heardAt: now}
	}
	if counters.Acked != before.Acked || counters.Unacked+counters.Unsent == 0 {
		watch.ackedAt = now
	}
	if counters.Received != before.Received {
		watch.heardAt = now
	}
	elapsed := now - watch.observedAt
	watch.observedAt = now
	watch.Open += elapsed
	if now-watch.heardAt <= quietLimit {
		watch.Delivered += rise(before.Acked, counters.Acked)
	}
	watch.Segments += counters.Data - before.Data
	watch.Resent += counters.Resent - before.Resent

	_, cost := f.nextTurn()
	blocked := f.stalled(cost) || f.inFlight > float64(f.lifeline()) && !f.mayFly()
	stalled := blocked || now-min(watch.ackedAt, watch.heardAt) > quietLimit
	if f.waiting && !blocked && now-watch.ackedAt <= quietLimit {
		watch.held += elapsed
	}
	if !stalled && !f.waiting && before.Unsent == 0 {
		watch.unused += elapsed
	}
	if stalled {
		watch.Stalled += elapsed
	}
	if stalled || f.waiting || f.turn > 0 || counters.Unsent > 0 {
		watch.Waiting += elapsed
	}
}
