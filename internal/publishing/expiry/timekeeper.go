package expiry

import "time"

// TickEvery returns how often a clock is advanced while its table is trained.
func TickEvery(ttl time.Duration) time.Duration {
	return min(max(ttl/128, 250*time.Millisecond), time.Minute)
}

// longestPause returns the longest time between two publishes that still counts as training.
func longestPause(ttl time.Duration) time.Duration { return max(ttl/10, 3*time.Second) }

// Timekeeper measures the training of one table for one group's leader, on that node's monotonic clock.
//
// Time counts once a publish has ended it, so a trainer that dies adds none. Whatever is in doubt
// is left out, such as the time of an election. That can only make rows live longer.
type Timekeeper struct {
	// The clock has had seenTicks at least since seenAt.
	seenTicks uint64
	seenAt    time.Duration
	// lastPublish is the latest that it has heard of, if heard is set.
	lastPublish time.Duration
	heard       bool
	// unlogged is training that no tick has carried yet.
	unlogged time.Duration
}

// NotePublish takes the time at which any origin node last acknowledged a trainer's rows of the table.
func (k *Timekeeper) NotePublish(at, ttl time.Duration) {
	pause := at - k.lastPublish
	if k.heard && pause <= 0 {
		return
	}
	if k.heard && pause <= longestPause(ttl) {
		k.unlogged += pause
	}
	k.lastPublish, k.heard = at, true
}

// Pause says that the time since the last publish is not training, however soon the next one comes.
func (k *Timekeeper) Pause() { k.heard = false }

// Next returns the tick to propose, if one is due. The clock must have been read before now.
func (k *Timekeeper) Next(now time.Duration, clock Clock, ttl time.Duration) (_ Tick, due bool) {
	if clock.Ticks != k.seenTicks {
		k.seenTicks, k.seenAt = clock.Ticks, now
	}
	tick := Tick{After: clock.Ticks, TTL: ttl}
	if ttl != clock.TTL {
		return tick, true
	}
	every := TickEvery(ttl)
	// A tick carries no more than has passed since the one before it was applied. So between any two markers, the clock is no faster than real time.
	tick.Trained = min(k.unlogged, now-k.seenAt)
	if ttl == 0 || tick.Trained < every {
		return Tick{}, false
	}
	k.unlogged = min(k.unlogged-tick.Trained, every)
	return tick, true
}
