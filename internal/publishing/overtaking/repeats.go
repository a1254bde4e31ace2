package overtaking

// A plain Publish is sent again whole if any group has refused its part. The parts that were published must then pass
// as repeats. Otherwise each could be overtaken in its turn, and the call could take a copy for every group.

import (
	"maps"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

// lastLogged has each writer's last request that joined the log with no ticket.
type lastLogged map[writerInEpoch]*loggedRequest

type loggedRequest struct {
	sequence, fingerprint uint64
	at                    time.Duration
	isPublished           atomic.Bool
}

// note returns the function that takes the request's result. That is nil within a pipeline, which repeats only what it has no answer to.
func (l lastLogged) note(now time.Duration, r request) func(row.Version, error) {
	if r.After != 0 {
		return nil
	}
	logged := &loggedRequest{sequence: r.Sequence, fingerprint: r.Fingerprint, at: now}
	l[r.writer] = logged
	return func(_ row.Version, err error) { logged.isPublished.Store(err == nil) }
}

func (l lastLogged) wasPublished(r request) bool {
	logged := l[r.writer]
	return logged != nil && logged.sequence == r.Sequence && logged.fingerprint == r.Fingerprint && logged.isPublished.Load()
}

func (l lastLogged) forget(now time.Duration) {
	maps.DeleteFunc(l, func(_ writerInEpoch, logged *loggedRequest) bool { return now > logged.at+keepNamesFor })
}
