package headroom

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"runtime/metrics"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
)

const (
	// A process that goes on working when it is full keeps workingShare and workingBytes free beyond the margin,
	// or mostWorkingShare if that is less. They are for what is in flight, and for rows that arrive before others have heard.
	workingShare, workingBytes, mostWorkingShare = 0.01, 256 << 20, 0.125
	// Memory is measured before growth of fastestGrowth bytes a second could take the room, but at most every leastPause.
	fastestGrowth, leastPause = 4 << 30, 20 * time.Millisecond
	// Work in flight may take dipInFlight of the margin. Beyond that more of it waits, but still passes at leastRate bytes a second.
	dipInFlight, leastRate, lookEvery = 0.25, 16 << 20, 2 * time.Millisecond
)

// Allowance is how much more memory a process may take.
type Allowance struct {
	// Full says that it must take no more rows.
	Full bool
	// Near says that work in flight could fill it before the next measurement, and so should call AwaitMargin.
	Near bool
	// ForFeeds is less than what rows may take, so that feeds alone never make it full. If it is negative, they should give that back.
	ForFeeds int64
	// ForRows is what rows may take before it is Full. AtMost is what it can take at all, and go on working. Both can be negative.
	ForRows, AtMost int64
}

// WatchAllowance passes on each measurement, and keeps garbage within the memory, until ctx ends. It says nothing where the system does not tell.
func WatchAllowance(ctx context.Context, tell func(Allowance)) {
	room := NewRoom()
	var last Allowance
	lacksMemory := make(chan struct{})
	go recountLive(ctx, lacksMemory)
	for pause := time.Duration(0); clock.Sleep(ctx, pause); {
		pause = adjustEvery
		if pools := poolsWithin(leastPause); len(pools) > 0 {
			var forRows float64
			last, forRows = allowanceOf(pools, reclaimableBytes(), last.Full)
			tell(last)
			if last.AtMost < -last.ForRows { // so about half of the working memory is taken
				select {
				case lacksMemory <- struct{}{}:
				default:
				}
			}
			pause = max(time.Duration(min(math.Abs(forRows)/fastestGrowth, math.Abs(float64(last.AtMost))/fastestGrowth, adjustEvery.Seconds())*float64(time.Second)), leastPause)
		}
		room.Measure()
	}
}

// recountLive collects when asked, in a small part of the time. What was in flight at the last collection counts
// as alive until the next, and a process whose writes wait for memory would not make the garbage that brings that on.
func recountLive(ctx context.Context, asked <-chan struct{}) {
	const leastBetween, partOfTime = time.Second, 50
	for {
		select {
		case <-ctx.Done():
			return
		case <-asked:
		}
		began := clock.Now()
		runtime.GC()
		clock.Sleep(ctx, max(leastBetween, partOfTime*(clock.Now()-began)))
	}
}

// AwaitMargin holds back work that takes some bytes for a short time, until the work before it has given that back.
// The wait is bounded, since it may be rows that have taken the margin, and this work that deletes them.
func AwaitMargin(bytes int) {
	isTaken := func(p pool) bool { return p.free < (1-dipInFlight)*marginOf(p) }
	end := clock.Now() + time.Duration(bytes)*time.Second/leastRate
	for clock.Now()+lookEvery < end && slices.ContainsFunc(poolsWithin(lookEvery), isTaken) {
		time.Sleep(lookEvery)
	}
}

func allowanceOf(pools []pool, reclaimable float64, wasFull bool) (a Allowance, forRows float64) {
	forRows, forFeeds, atMost := math.Inf(1), math.Inf(1), math.Inf(1)
	for _, p := range pools {
		working := workingOf(p)
		left := p.free + reclaimable - marginOf(p) - working
		forFeeds = min(forFeeds, left-working/2, max(p.free-reservedShare*p.total, 0))
		atMost = min(atMost, left+working+dipInFlight*marginOf(p))
		if wasFull {
			left -= recoveredShare * working
		}
		forRows = min(forRows, left)
	}
	return Allowance{
		Full: forRows <= 0, Near: forRows < fastestGrowth*adjustEvery.Seconds(),
		ForFeeds: int64(forFeeds), ForRows: int64(forRows), AtMost: int64(atMost),
	}, forRows
}

// reclaimableBytes is the part of the heap that the last collection did not find alive. The collector gives it up as memory fills.
func reclaimableBytes() float64 {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	value := func(i int) float64 { return float64(samples[i].Value.Uint64()) }
	return max(value(0)+value(1)-value(2), 0)
}

func marginOf(p pool) float64 { return min(marginShare*p.total+marginBytes, p.total/4) }

func workingOf(p pool) float64 {
	return min(workingShare*p.total+workingBytes, mostWorkingShare*p.total)
}

// WorkingBytes returns how much a full process can have in flight, or zero where the system does not tell.
func WorkingBytes() int64 {
	pools := poolsWithin(readingLasts)
	if len(pools) == 0 {
		return 0
	}
	least := slices.MinFunc(pools, func(a, b pool) int { return cmp.Compare(a.total, b.total) })
	return int64(workingOf(least) + marginOf(least)/2)
}
