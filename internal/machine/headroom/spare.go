package headroom

import (
	"context"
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

// lastReading is shared by the callers of one tick, since a reading takes an idle node as long as the rest of that tick.
var lastReading struct {
	sync.Mutex
	bytes   float64
	known   bool
	expires time.Duration
}

const readingLasts = 100 * time.Millisecond

// SpareBytes returns how much more memory the process can safely take. That is known only on Linux.
func SpareBytes() (bytes float64, known bool) {
	lastReading.Lock()
	defer lastReading.Unlock()
	if now := clock.Now(); now >= lastReading.expires {
		lastReading.bytes, lastReading.known = readSpareBytes()
		lastReading.expires = now + readingLasts
	}
	return lastReading.bytes, lastReading.known
}

func readSpareBytes() (bytes float64, known bool) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, false
	}
	machine, err := proc.Meminfo()
	if err != nil || machine.MemAvailableBytes == nil || machine.MemTotalBytes == nil {
		return 0, false
	}
	bytes = float64(*machine.MemAvailableBytes) - reservedShare*float64(*machine.MemTotalBytes)
	if limit, err := containerLimit.at(clock.Now()); err == nil {
		self, err := proc.Self()
		if err != nil {
			return 0, false
		}
		usage, err := self.Stat()
		if err != nil {
			return 0, false
		}
		bytes = min(bytes, (1-reservedShare)*float64(limit)-float64(usage.ResidentMemory()))
	}
	return max(bytes, 0), true
}

// WatchSpare passes on [SpareBytes] twice a second until ctx ends, where that is known.
func WatchSpare(ctx context.Context, tell func(bytes int64)) {
	for range clock.Ticks(ctx, adjustEvery) {
		if bytes, known := SpareBytes(); known {
			tell(int64(bytes))
		}
	}
}
