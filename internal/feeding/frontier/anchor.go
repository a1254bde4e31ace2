package frontier

import "time"

// Marks cross a connection as ages, because two nodes share no clock. The
// receiver sends a ping and notes the time. The sender says how old each mark
// was when that ping arrived. The ping left before it arrived, so counting
// back from its departure can only make a mark look older than it is.

// driftParts bounds how far two clocks' rates differ: one part in this many.
const driftParts = 1000

// Drift returns the most by which two clocks can drift apart in some time.
func Drift(elapsed time.Duration) time.Duration { return elapsed / driftParts }

// Age returns how old a mark was when a ping arrived, in milliseconds, rounded up.
func Age(mark Mark, pingArrived time.Duration) uint64 {
	return uint64((max(0, pingArrived-mark.AsOf) + time.Millisecond - 1) / time.Millisecond)
}

// Anchor turns an Age back into a time, on the clock of the ping's sender.
func Anchor(milliseconds uint64, pingSent time.Duration) time.Duration {
	if milliseconds > uint64(-Never/2/time.Millisecond) {
		return Never
	}
	age := time.Duration(milliseconds) * time.Millisecond
	return pingSent - age - age/driftParts
}
