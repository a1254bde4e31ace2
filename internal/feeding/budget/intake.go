package budget

import (
	"math"
	"time"
)

// The kernel acknowledges whatever arrives, with no turn. So where the link in is much wider than a node's share of the
// link out, the node reads slowly, and TCP's flow control slows the far end once the kernel's buffer is full.
//
// The vote that renews a relay's share waits in that buffer behind rows, and is of no use after about a second. If it is late
// the share shrinks, the relay reads more slowly, and the next vote is later still. Three rules keep it out of that circle:
//
//   - the buffers of all flows that are being slowed are together sized for little over a round trip of reading, at the present share;
//   - what a buffer holds beyond its size, once that has shrunk, is read at once;
//   - reading speeds up only when a gained share is being earned, or its acknowledgements would leave no turn for a ping.

const (
	// lopsided is how many times wider than the link out the link in must be, for those rules to apply.
	lopsided = 3
	// readAhead is how much reading the buffers are sized for, beyond the round trip that they must cover to keep up the rate.
	readAhead = 100 * time.Millisecond
	// kernelDoubling is how many times its size a buffer may hold. Linux adds as much again for its overhead.
	kernelDoubling = 2

	// A buffer is at least leastBuffer, for a few segments. The kernel's own starts at usualBuffer.
	leastBuffer, usualBuffer = 4 << 10, 128 << 10
	// fastReading, in bytes a second, gets through the 6 MB to which the kernel's own grows in about a second.
	fastReading = 5 << 20
	// bulkRead is more than a flow reads at once if it brings only pings.
	bulkRead = 1 << 10
)

// Read returns how long to wait after reading some bytes from the socket.
func (f *Flow) Read(now time.Duration, bytes int) (wait time.Duration) {
	f.limiter.advance(now)
	charged := max(0, bytes-f.surplus())
	f.bytesRead += uint64(bytes)
	if charged == 0 && bytes > 0 {
		return 0
	}
	if f.starves() { // acknowledgements need no turn, and could take all of the share
		charged *= starvedReading
	}
	for _, l := range f.limits() {
		wait = max(wait, l.read(float64(charged), f.readRate(l)))
	}
	if wait > 0 && bytes >= bulkRead {
		f.slowedUntil = f.limiter.now + Window
	}
	return wait
}

// surplus is how many unread bytes the kernel is known to hold beyond the buffer's size.
// They have been acknowledged, and to read them makes room for no others, so it costs nothing.
func (f *Flow) surplus() int {
	buffer := f.ReceiveBuffer()
	if buffer == 0 {
		return 0
	}
	return int(rise(f.bytesRead+uint64(kernelDoubling*buffer), f.meter.last.Received))
}

// ReceiveBuffer returns how many bytes the kernel should hold for the flow's reader, or zero to leave that to it.
func (f *Flow) ReceiveBuffer() int {
	rate := f.readRate(f.link)
	if !f.isLopsided() || rate >= fastReading {
		return 0
	}
	slowed := 0
	for _, other := range f.limiter.flows {
		if other.link == f.link && f.limiter.now < other.slowedUntil {
			slowed++
		}
	}
	span := min(f.meter.last.RoundTrip.Round(Step), maxFlight) + readAhead
	bytes := int(rate*span.Seconds()) / max(slowed, 1)
	if slowed == 0 && !f.awaitsLease() && bytes >= usualBuffer {
		return 0 // the kernel can grow a buffer further than a process may set it
	}
	return max(bytes, leastBuffer)
}

// awaitsLease reports whether the node has no lease, or has yet to earn anything by it.
func (f *Flow) awaitsLease() bool {
	return f.limiter.share.Fraction == 0 || f.link.settled() == f.link.own && f.link.own < f.link.next
}

func (f *Flow) isLopsided() bool { return f.limiter.reverse[f.site] >= lopsided*f.link.budget }

// readRate is the bytes a second that all flows under one of this flow's budgets may read.
func (f *Flow) readRate(l *limit) float64 {
	if f.isLopsided() {
		return f.limiter.tunnel.Intake() * l.settled()
	}
	return f.limiter.tunnel.Intake() * l.next
}

// read returns how long to wait after reading some bytes, to stay within a rate.
func (a *account) read(bytes, rate float64) time.Duration {
	if rate == 0 {
		return math.MaxInt64
	}
	a.readUntil = max(a.readUntil, a.now-burst) + time.Duration(bytes/rate*float64(time.Second))
	return max(0, a.readUntil-a.now)
}
