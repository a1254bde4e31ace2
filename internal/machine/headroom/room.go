package headroom

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Rows leave a pool marginShare and marginBytes free, for lookups, garbage and the kernel's own tables.
	// That is less than what feeds leave, so feeds alone never make memory short, unless the pool is tiny.
	marginShare, marginBytes = 0.03, 32 << 20
	// A shortage ends only once this part of the margin is free as well, so that garbage does not end it at each collection.
	recoveredShare = 0.25
	// Memory is measured again once rows have taken 1/stepsToFull of the room, or leastStep.
	stepsToFull, leastStep = 4, 256 << 10
	// unknownStep spaces out the attempts on a system that does not tell.
	unknownStep = 64 << 20
)

// Room says whether a process has memory for more rows. It is safe for concurrent use.
//
// A fill can take a small margin between two ticks of any clock. So growth itself brings the next measurement on.
type Room struct {
	read func(age time.Duration) []pool

	short atomic.Bool
	// step is how many more bytes rows may take before the next measurement.
	step      atomic.Int64
	measuring sync.Mutex
}

// NewRoom returns the room of this process. Where the system does not tell, it is never short.
func NewRoom() *Room { return &Room{read: poolsWithin} }

// Short reports whether the last measurement found no room.
func (r *Room) Short() bool { return r.short.Load() }

// Take says that rows have grown by some bytes.
func (r *Room) Take(bytes int64) {
	if r.step.Add(-bytes) < 0 {
		r.measure(0)
	}
}

// Measure returns how many more bytes rows may take, which is infinite if that is not known. Call it now and then, or no shortage ends.
func (r *Room) Measure() (bytes float64) { return r.measure(readingLasts) }

func (r *Room) measure(age time.Duration) (bytes float64) {
	r.measuring.Lock()
	defer r.measuring.Unlock()
	pools := r.read(age)
	if len(pools) == 0 {
		r.step.Store(unknownStep)
		return math.Inf(1)
	}
	bytes = math.Inf(1)
	for _, p := range pools {
		margin := min(marginShare*p.total+marginBytes, p.total/4)
		if r.Short() {
			margin *= 1 + recoveredShare
		}
		bytes = min(bytes, p.free-margin)
	}
	r.short.Store(bytes <= 0)
	r.step.Store(max(int64(bytes/stepsToFull), leastStep))
	return max(bytes, 0)
}
