package port

import (
	"context"
	"math"
	"time"

	"google.golang.org/grpc/peer"
)

// kernelTick is the most by which the kernel overstates how long a request has waited.
const kernelTick = 10 * time.Millisecond

// CallerGoneAt returns when the caller of a direct call that has just been read stops waiting, or zero for never.
// timeoutMicros is the request's.
//
// On an overloaded host a request spends most of its time in the socket, where only the kernel sees it.
// A direct connection has one call at a time, so the request came when the socket last received anything.
func CallerGoneAt(call context.Context, timeoutMicros uint64) time.Time {
	from, _ := peer.FromContext(call)
	caller, now := from.AuthInfo.(directCaller), time.Now()
	arrived := now
	// It came after the last call, so a busy connection needs no system call.
	if now.Sub(*caller.lastCall) > kernelTick {
		quiet, hungUp := lastHeard(caller.Conn)
		if hungUp {
			return now
		}
		arrived = now.Add(-max(quiet-kernelTick, 0))
	}
	*caller.lastCall = now
	if timeoutMicros == 0 || timeoutMicros > math.MaxInt64/uint64(time.Microsecond) {
		return time.Time{}
	}
	return arrived.Add(time.Duration(timeoutMicros) * time.Microsecond)
}
