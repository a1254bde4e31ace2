package headroom

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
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

// Room says whether a process has memory for more rows, and reserves it for larger things (reserve.go). It is safe for concurrent use.
//
// A fill can take a small margin between two ticks of any clock. So growth itself brings the next measurement on.
type Room struct {
	read func(age time.Duration) []pool
	// clock and collector may be nil in tests.
	clock     func() time.Duration
	collector *collector

	short, exhausted atomic.Bool
	// step is how many more bytes rows may take before the next measurement.
	step      atomic.Int64
	measuring sync.Mutex

	// reserved is what has been granted, and may not be resident yet.
	reserved  atomic.Int64
	reserving sync.Mutex
	line      line
}

// space is the result of a measurement, in bytes. Each field is that of the pool which allows least.
type space struct {
	// forRows, beyondMargin and beyondDip are what rows, large claims and small claims may take. They can be negative.
	forRows, beyondMargin, beyondDip float64
	// dip is the size of the largest small claim, and aside that of one beside slower transfers.
	dip, aside float64
	underWay   Transfers
}

// NewRoom returns the room of this process. Where the system does not tell, it is never short.
func NewRoom() *Room { return &Room{read: poolsWithin, clock: clock.Now, collector: new(collector)} }

func (r *Room) now() time.Duration {
	if r.clock == nil {
		return 0
	}
	return r.clock()
}

// Short reports whether the last measurement found no room.
func (r *Room) Short() bool { return r.short.Load() }

// Exhausted is Short for rows that are being loaded. They may use the dip, so that a node which had stopped can load what it held, and hear of deletes.
func (r *Room) Exhausted() bool { return r.exhausted.Load() }

// Take says that rows have grown by some bytes.
func (r *Room) Take(bytes int64) {
	if r.step.Add(-bytes) < 0 {
		r.measure(0)
	}
}

// Measure returns how many more bytes rows may take, which is infinite if that is not known.
// One goroutine must call it now and then, or no shortage ends, and no claim gets its turn.
func (r *Room) Measure() (bytes float64) {
	left := r.measure(readingLasts)
	if anyWaits := r.line.deal(r.now(), left); r.collector != nil {
		if anyWaits {
			r.collector.reclaim()
			left = r.measure(0)
			r.line.deal(r.now(), left)
		}
		r.collector.confine(left.beyondMargin)
	}
	return max(left.forRows, 0)
}

func (r *Room) measure(age time.Duration) space {
	r.measuring.Lock()
	defer r.measuring.Unlock()
	reserved := float64(r.reserved.Load()) // before the reading, so that what settles meanwhile counts twice and not never
	r.line.Lock()
	underWay := r.line.underWay
	r.line.Unlock()
	pools := r.read(age)
	unknown := math.Inf(1)
	left := space{unknown, unknown, unknown, unknown, unknown, underWay}
	if len(pools) == 0 {
		r.step.Store(unknownStep)
		return left
	}
	for _, p := range pools {
		free, margin := p.free-reserved, marginOf(p)
		left.beyondMargin = min(left.beyondMargin, free-margin)
		left.beyondDip = min(left.beyondDip, free-(1-dipShare)*margin)
		// The dip goes to layers while few are under way. Otherwise it is lent to rows, which have that room once the layers have arrived.
		lent := min(float64(underWay.upTo(math.MaxInt64)), dipShare*margin)
		left.dip = min(left.dip, max(dipShare*margin-lent, tinyShare*margin))
		left.aside = min(left.aside, asideShare*margin)
		if r.Short() {
			margin *= 1 + recoveredShare
		}
		left.forRows = min(left.forRows, free-margin+lent)
	}
	r.short.Store(left.forRows <= 0)
	r.exhausted.Store(left.beyondDip <= 0)
	r.step.Store(max(int64(min(left.forRows, left.beyondMargin)/stepsToFull), leastStep))
	return left
}
