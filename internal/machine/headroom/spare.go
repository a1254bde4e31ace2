package headroom

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/larkfeed/freshet/internal/machine/clock"
)

// reservedShare of a machine's or a container's memory does not count as spare.
const reservedShare = 0.1

// limitLasts is how long a container's limit is believed. It can change under a running process, but finding it means parsing every mount.
const limitLasts = 5 * time.Second

// cachedLimit is a container's memory limit, as last read.
type cachedLimit struct {
	read    func() (uint64, error)
	bytes   uint64
	err     error
	expires time.Duration
}

func (l *cachedLimit) at(now time.Duration) (uint64, error) {
	if now >= l.expires {
		l.bytes, l.err = l.read()
		l.expires = now + limitLasts
	}
	return l.bytes, l.err
}

// containerLimit is guarded by lastReading.
var containerLimit = cachedLimit{read: readContainerLimit}

// pool is some memory that the process draws on: its machine's, or its container's.
type pool struct{ free, total float64 }

// lastReading is shared by the callers of one tick, since a reading takes an idle node as long as the rest of that tick.
var lastReading struct {
	sync.Mutex
	pools []pool
	at    time.Duration
}

const readingLasts = 100 * time.Millisecond

// SpareBytes returns how much more memory the process can safely take. That is known only on Linux.
func SpareBytes() (bytes float64, known bool) {
	pools := poolsWithin(readingLasts)
	if len(pools) == 0 {
		return 0, false
	}
	bytes = math.Inf(1)
	for _, p := range pools {
		bytes = min(bytes, p.free-reservedShare*p.total)
	}
	return max(bytes, 0), true
}

// poolsWithin returns a reading that is less than some time old. It is empty if the system does not tell.
func poolsWithin(age time.Duration) []pool {
	lastReading.Lock()
	defer lastReading.Unlock()
	if now := clock.Now(); lastReading.pools == nil || now-lastReading.at >= age {
		lastReading.pools, lastReading.at = readPools(), now
	}
	return lastReading.pools
}

func readPools() []pool {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil
	}
	machine, err := proc.Meminfo()
	if err != nil || machine.MemAvailableBytes == nil || machine.MemTotalBytes == nil {
		return nil
	}
	pools := []pool{{free: float64(*machine.MemAvailableBytes), total: float64(*machine.MemTotalBytes)}}
	limit, err := containerLimit.at(clock.Now())
	if err != nil {
		return pools
	}
	self, err := proc.Self()
	if err != nil {
		return nil
	}
	usage, err := self.Stat()
	if err != nil {
		return nil
	}
	return append(pools, pool{free: float64(limit) - float64(usage.ResidentMemory()), total: float64(limit)})
}

// WatchSpare passes on [SpareBytes] twice a second until ctx ends, where that is known.
func WatchSpare(ctx context.Context, tell func(bytes int64)) {
	for range clock.Ticks(ctx, adjustEvery) {
		if bytes, known := SpareBytes(); known {
			tell(int64(bytes))
		}
	}
}
