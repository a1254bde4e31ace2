package intake

import (
	"math"
	"sync/atomic"
	"time"
)

// Feeds that fall behind make every row dearer, and turns.go cannot help them where threads wait in the kernel's queue.
// So while they lack CPU, the node takes rows at a rate that falls, and afterwards at one that rises again.
//
// It moves slowly. The feeds take a second to show any relief, and a node that rushed to make up for a pause would overfill its links.

const (
	// In each second the rate falls by throttleFalls times. It rises by throttleRises, and by that again
	// for each second for which it has been rising, so that one bad moment is made up for within seconds.
	throttleFalls, throttleRises = 1.4, 1.15
	// The feeds must have lacked CPU for throttleAfter, unless the rate has fallen within settlingTime. It does not fall
	// for as long after the node has gained a group, whose feeds have a moment's work to do, and whose rows its recent rate leaves out.
	throttleAfter, settlingTime = time.Second, 5 * time.Second
	// leastRate, in bytes a second, is about what a third of a core does. Trainers are slowed, and never stopped.
	leastRate = 8 << 20
	// throttleBurst is how much unused time may be made up for, and unthrottled the room of a throttle that limits nothing.
	throttleBurst = 100 * time.Millisecond
	unthrottled   = 1 << 50
)

// throttle is a token bucket for the bytes of messages with rows.
type throttle struct {
	room *room
	// liftedAt is when a group was gained, or zero once adjust has acted on that.
	liftedAt atomic.Int64
	// These belong to adjust. rate is in bytes a second, or +Inf. It last fell at slowedAt.
	rate                 float64
	adjustedAt, slowedAt time.Duration
	// slowFrom is the earliest time at which it may fall.
	slowFrom time.Duration
}

func newThrottle() *throttle { return &throttle{room: newRoom(unthrottled), rate: math.Inf(1)} }

// adjust is called by one goroutine, at each tick. recentRate is how many bytes a second the node has lately got through.
func (t *throttle) adjust(now time.Duration, recentRate float64, feedsLackCPU bool) {
	if liftedAt := time.Duration(t.liftedAt.Swap(0)); liftedAt != 0 {
		t.rate, t.slowFrom = math.Inf(1), liftedAt+settlingTime
	}
	if hasLatelySlowed := t.slowedAt > 0 && now-t.slowedAt < settlingTime; !feedsLackCPU && !hasLatelySlowed {
		t.slowFrom = max(t.slowFrom, now+throttleAfter)
	}
	mustSlow := feedsLackCPU && now >= t.slowFrom
	elapsed, wasSlowing := (now - t.adjustedAt).Seconds(), t.slowedAt == t.adjustedAt
	t.adjustedAt = now
	switch {
	case mustSlow && wasSlowing && !math.IsInf(t.rate, 1):
		t.rate, t.slowedAt = max(t.rate/math.Pow(throttleFalls, elapsed), leastRate), now
	case mustSlow:
		t.rate, t.slowedAt = max(min(t.rate, recentRate), leastRate), now
	case t.room.waiters.Load() == 0 && t.rate > 2*recentRate:
		t.rate = math.Inf(1) // it holds nobody back
	default:
		t.rate *= math.Pow(throttleRises, elapsed*(1+(now-t.slowedAt).Seconds()))
	}
	free := float64(t.room.free.Load())
	most := min(max(t.rate*throttleBurst.Seconds(), mostCharged), unthrottled)
	if !math.IsInf(t.rate, 1) {
		most = min(most, free+t.rate*elapsed)
	}
	t.room.give(int64(most - free))
}

// lift follows the gain of a group. Any goroutine may call it.
func (t *throttle) lift(now time.Duration) { t.liftedAt.Store(int64(max(now, 1))) }
