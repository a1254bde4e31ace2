package leader

import (
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/metadata"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// ClockTrailer names the trailer in which a node that refuses an expired request gives its clock's id, a space, and its milliseconds.
const ClockTrailer = "freshet-clock"

// slowestClock is the least that a leader's clock advances in a second of this machine's.
const slowestClock = 0.99

// usualDelay is how much longer one answer may take than the next, and be no surprise.
const usualDelay = 250 * time.Millisecond

var processStart = time.Now()

// Now is the caller's clock, on which every deadline in this package is given. It stands still while
// the machine is suspended. That only makes a request expire sooner, and its caller wait longer.
func Now() time.Duration { return time.Since(processStart) }

// Clock is what a caller knows of the monotonic clock of one group's leader. It is safe for concurrent use.
//
// The leader's clock was at least at the last reading when that arrived here. If the reading 5,000 ms
// arrived 2 s ago, then in another 8 s the clock will have passed 5,000 + 0.99 * 10,000 ms.
// A reading that was slow to arrive only makes requests expire sooner. No wall clock is read.
type Clock struct {
	mu          sync.Mutex
	reading     *freshetv1.ClockReading
	heardAt     time.Duration
	surprisedAt time.Duration
}

// Clock returns what is known of the clock of a group's leader.
func (f *Finder) Clock(group int) *Clock {
	known, _ := f.clocks.LoadOrStore(group, new(Clock))
	return known.(*Clock)
}

// Hear takes the reading in an answer that has just arrived.
func (c *Clock) Hear(reading *freshetv1.ClockReading) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := Now()
	expected := c.reading.GetMilliseconds() + uint64((now - c.heardAt + usualDelay).Milliseconds())
	if reading.GetClock() != c.reading.GetClock() || reading.GetMilliseconds() > expected {
		c.surprisedAt = now
	}
	c.reading = reading
	c.heardAt = now
}

// SurprisedAt returns when, on [Now], a reading last came that did not follow from the one before.
// The caller's own clock may have stood still until then.
func (c *Clock) SurprisedAt() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.surprisedAt
}

// HearRefusal takes the reading in a failed call's trailer, if it has one. It reports whether that
// is of the clock already known, which means that the request was too slow, and not that the leader is new.
func (c *Clock) HearRefusal(trailer metadata.MD) (tooSlow bool) {
	texts := trailer.Get(ClockTrailer)
	if len(texts) == 0 {
		return false
	}
	reading := &freshetv1.ClockReading{}
	if _, err := fmt.Sscan(texts[0], &reading.Clock, &reading.Milliseconds); err != nil {
		return false
	}
	tooSlow = c.Before(0).Clock == reading.Clock
	c.Hear(reading)
	return tooSlow
}

// Before returns an expiry that the leader's clock will have passed by a deadline on [Now].
// Until a reading has been heard it is of no clock, and any leader refuses it.
func (c *Clock) Before(deadline time.Duration) *freshetv1.ClockReading {
	expires, _ := c.span(Life{Deadline: deadline})
	return expires
}

// leastAt returns milliseconds that the leader's clock has reached by a time on [Now], which may be before the last reading.
func (c *Clock) leastAt(t time.Duration) uint64 {
	if t >= c.heardAt {
		return c.reading.GetMilliseconds() + uint64(slowestClock*float64((t-c.heardAt).Milliseconds()))
	}
	before := uint64(float64((c.heardAt-t).Milliseconds()+1)/slowestClock) + 1
	return c.reading.GetMilliseconds() - min(before, c.reading.GetMilliseconds())
}

// span returns the expires and the lifetime_ms of a request, both from one reading.
func (c *Clock) span(life Life) (expires *freshetv1.ClockReading, lifetimeMs uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	expires = &freshetv1.ClockReading{Clock: c.reading.GetClock(), Milliseconds: c.leastAt(max(life.Deadline, c.heardAt))}
	if life.Sent != nil {
		lifetimeMs = max(expires.Milliseconds-c.leastAt(min(*life.Sent, life.Deadline)), 1)
	}
	return expires, lifetimeMs
}

// Lifetime returns the lifetime_ms of a request whose expiry is from [Clock.Before], and which is sent so long before the deadline.
func Lifetime(left time.Duration) uint64 {
	return uint64(max(slowestClock*float64(left.Milliseconds()), 1))
}
