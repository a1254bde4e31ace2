package headroom

import (
	"context"
	"io/fs"
	"math"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/larkfeed/freshet/internal/machine/clock"
)

// reservedShare of a machine's or a container's memory does not count as spare.
const reservedShare = 0.1

// limitLasts is how long a container's limit is believed. It can change under a running process, but finding it means parsing every mount.
const limitLasts = 5 * time.Second

// cachedLimits is the limits on the process's memory, as last read.
type cachedLimits struct {
	read    func() []limit
	limits  []limit
	expires time.Duration
}

func (l *cachedLimits) at(now time.Duration) []limit {
	if now >= l.expires {
		l.limits, l.expires = l.read(), now+limitLasts
	}
	return l.limits
}

// groupLimits is guarded by lastReading.
var groupLimits = cachedLimits{read: readLimits}

// pool is some memory that the process draws on: its machine's, or that of a control group which it is in.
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
	pools := []pool{machinePool(machine, procFiles)}
	limits := groupLimits.at(clock.Now())
	if len(limits) == 0 {
		return pools
	}
	self, err := proc.Self()
	if err != nil {
		return nil
	}
	usage, err := self.Statm()
	if err != nil {
		return nil
	}
	page := float64(os.Getpagesize())
	for _, l := range limits {
		pools = append(pools, l.pool(cgroups, float64(usage.Resident)*page, float64(usage.Shared)*page))
	}
	return pools
}

func machinePool(machine procfs.Meminfo, proc fs.FS) pool {
	total := float64(*machine.MemTotalBytes)
	return pool{free: min(float64(*machine.MemAvailableBytes)+zfsCacheBytes(proc), total), total: total}
}

// WatchSpare passes on [SpareBytes] twice a second until ctx ends, where that is known.
func WatchSpare(ctx context.Context, tell func(bytes int64)) {
	for range clock.Ticks(ctx, adjustEvery) {
		if bytes, known := SpareBytes(); known {
			tell(int64(bytes))
		}
	}
}
