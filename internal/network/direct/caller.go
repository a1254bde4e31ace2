package direct

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// Copies of a process that are restored from one snapshot have one name and different uptimes, which a host would take for a freeze
// at every call. A restore shows as a step of the wall clock beyond the uptime, so a process then takes a new name.
const leastRestoreMicros = 1_000_000

// callerName names a process's uptime to every host.
type callerName struct {
	// id is never zero.
	id uint64
	// lead is how far the wall clock was ahead of the uptime when the name was taken.
	lead int64
}

type caller struct{ name atomic.Pointer[callerName] }

// This process's uptime is counted from started.
var (
	thisProcess caller
	started     = time.Now()
)

func (c *caller) idAt(wall, uptime int64) uint64 {
	for {
		name := c.name.Load()
		if name != nil && wall-uptime < name.lead+leastRestoreMicros {
			return name.id
		}
		// The snapshot has the state of the random numbers too.
		c.name.CompareAndSwap(name, &callerName{id: (rand.Uint64() ^ uint64(wall)<<1) | 1, lead: wall - uptime})
	}
}

// CallerClocks returns a request's caller_time_us, caller_id and caller_uptime_us. They show a host that it has been frozen.
func CallerClocks(now time.Time) (wall int64, id uint64, uptime int64) {
	wall, uptime = now.UnixMicro(), now.Sub(started).Microseconds()
	return wall, thisProcess.idAt(wall, uptime), uptime
}

// SetCallerClocks puts them in a request.
func SetCallerClocks(request *freshetv1.LookupManyRequest, now time.Time) {
	request.CallerTimeUs, request.CallerId, request.CallerUptimeUs = CallerClocks(now)
}
