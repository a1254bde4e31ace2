package direct

import (
	"math/rand/v2"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// callerID names this process's uptime, which is counted from started, to every host. It is never zero.
var callerID, started = rand.Uint64() | 1, time.Now()

// CallerClocks returns a request's caller_time_us, caller_id and caller_uptime_us. They show a host that it has been frozen.
func CallerClocks(now time.Time) (wall int64, id uint64, uptime int64) {
	return now.UnixMicro(), callerID, now.Sub(started).Microseconds()
}

// SetCallerClocks puts them in a request.
func SetCallerClocks(request *freshetv1.LookupManyRequest, now time.Time) {
	request.CallerTimeUs, request.CallerId, request.CallerUptimeUs = CallerClocks(now)
}
