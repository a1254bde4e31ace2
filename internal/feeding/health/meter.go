package health

import (
	"math"
	"time"
)

const (
	// window is about how far back a meter's rates look, and how long rows must wait without a break to be a backlog.
	window = time.Second
	// longestDelay allows for the wait for a ping and for its echo, half a second each, and a long round trip.
	// It is half of the silence at which a connection breaks, so that one which keeps breaking is seen to be stalled first.
	longestDelay = 2 * time.Second
	// A frame's wait for the budget is remembered for about waitMemory. It is ignored if under shortestWait, and counts for LongestWait at most.
	waitMemory   = 10 * time.Second
	shortestWait = 100 * time.Millisecond
	LongestWait  = 5 * time.Second
	// HeavyLoss is the part of its bytes that a connection must send again for that to count against it by itself.
	HeavyLoss = 0.15
)

// Meter measures what gets through one connection.
//
// It compares the bytes sent with the bytes that the budget allowed while rows were waiting. On a link
// that is merely full the two are equal, however long the backlog. Bytes that the kernel accepts
// have not arrived yet, so the meter also notes which ping the remote has last echoed. A ping waits
// behind the rows, in the network and in the remote, so its echo shows that those were taken in.
//
// Time spent waiting for the budget is never held against a connection. On a thin link, whose turns are
// whole packets, one may get well under its fair part for a while, and a single frame may take a second.
type Meter struct {
	opened time.Duration
	// confirmed: the remote has taken in all that was sent up to this time.
	confirmed time.Duration
	heard     time.Duration
	// echoed is when confirmed last rose.
	echoed time.Duration

	// Rows have been waiting without a break from waitingSince until ticked.
	waitingSince, ticked time.Duration
	// sent and allowed are sums of bytes since waitingSince, whose terms fade over a window.
	sent, allowed float64
	lastFrame     float64
	// rate is the bytes a second that the budget last allowed, or +Inf inside a site.
	rate float64

	// held and resent are the totals last given to Held, if told. The other two are their values at the last tick.
	told                 bool
	held, heldAtTick     time.Duration
	resent, resentAtTick int64
	// lost is a sum like sent, of the bytes that could have been sent while the budget was not what held them.
	lost float64
	// retransmitted is such a sum too, and is part of lost.
	retransmitted float64
	// frameWait is the longest that a frame has lately waited for the budget, as of lastSent, when held was heldAtSent.
	frameWait, lastSent, heldAtSent time.Duration
	remoteFrameWait                 time.Duration
	// remoteHeldUntil outlasts the remote's wait, since its other connections may go on filling its budget.
	remoteHeldUntil time.Duration
	// resentAtEcho is what resent was when confirmed last rose.
	resentAtEcho int64

	// unused is the total last given to Unused, and unusedAtTick its value at the last tick.
	unused, unusedAtTick time.Duration
	// withheld is the part of lost for which this node is to blame, and lateSinceEcho the same as a time, since confirmed last rose.
	withheld      float64
	lateSinceEcho time.Duration
}

// NewMeter returns the meter of a connection that has just opened.
func NewMeter(now time.Duration) Meter {
	return Meter{opened: now, confirmed: now, heard: now, echoed: now, waitingSince: now, ticked: now, lastSent: now}
}

// Sent counts a frame, which was made when the budget allowed the connection so many bytes a second.
func (m *Meter) Sent(now time.Duration, bytes int, rate float64) {
	m.sent += float64(bytes)
	m.lastFrame, m.rate = float64(bytes), rate
	if m.told {
		m.frameWait = m.recentWait(now)
		m.lastSent, m.heldAtSent = now, m.held
	}
}

// Held gives the total time for which the connection has waited for its budget alone, and the total bytes that it has retransmitted.
func (m *Meter) Held(held time.Duration, resentBytes int64) {
	m.told, m.held, m.resent = true, held, resentBytes
}

// Unused gives the total time for which the network and the remote would have taken more, and this node gave them nothing.
// While rows are waiting, that is the sender's own slowness: it is short of CPU, or waits for a lock.
func (m *Meter) Unused(unused time.Duration) { m.unused = unused }

func (m *Meter) recentWait(now time.Duration) time.Duration {
	remembered := float64(m.frameWait) * math.Exp(-float64(max(now-m.lastSent, 0))/float64(waitMemory))
	return min(max(time.Duration(remembered), m.held-m.heldAtSent), LongestWait)
}

// FrameWait returns how long frames have lately waited for the budget, or zero if that is too little to matter.
func (m *Meter) FrameWait(now time.Duration) time.Duration {
	if wait := m.recentWait(now); wait >= shortestWait {
		return wait
	}
	return 0
}

// SetRemoteFrameWait takes the remote's FrameWait, which delays its echoes.
func (m *Meter) SetRemoteFrameWait(wait time.Duration) {
	m.remoteFrameWait = min(wait, LongestWait)
	if wait > 0 {
		m.remoteHeldUntil = m.heard + waitMemory
	}
}

// Drained says that no rows are waiting for the connection.
func (m *Meter) Drained(now time.Duration) {
	m.waitingSince, m.ticked = now, now
	m.sent, m.allowed, m.lost, m.retransmitted, m.withheld = 0, 0, 0, 0, 0
	m.heldAtTick, m.resentAtTick, m.unusedAtTick = m.held, m.resent, m.unused
}

// Waited says that rows are waiting. Call it, or Drained, many times a second.
func (m *Meter) Waited(now time.Duration) {
	elapsed := max(now-m.ticked, 0)
	kept := math.Exp(-float64(elapsed) / float64(window))
	m.sent *= kept
	m.allowed *= kept
	m.lost *= kept
	m.withheld *= kept
	m.lateSinceEcho += m.unused - m.unusedAtTick
	m.retransmitted = m.retransmitted*kept + float64(m.resent-m.resentAtTick)
	if !math.IsInf(m.rate, 1) {
		m.allowed += m.rate * (1 - kept) * window.Seconds()
		notHeld := elapsed - (m.held - m.heldAtTick)
		m.lost += m.rate*notHeld.Seconds() + float64(m.resent-m.resentAtTick)
		m.withheld += m.rate * (m.unused - m.unusedAtTick).Seconds()
	}
	m.ticked = now
	m.heldAtTick, m.resentAtTick, m.unusedAtTick = m.held, m.resent, m.unused
}

// A sender is behind once rows have waited for behindAfter without a break, and it has left behindUnused of that time unused.
// On a link that is full, or with a remote that is slow, it would have waited for those.
const (
	behindAfter  = 200 * time.Millisecond
	behindUnused = 0.75
)

// SenderIsBehind reports whether rows are waiting on a budgeted connection only because this node is too slow to send them.
func (m *Meter) SenderIsBehind() bool {
	return m.ticked-m.waitingSince >= behindAfter && m.withheld > behindUnused*m.allowed
}

// Heard says that a frame has come.
func (m *Meter) Heard(now time.Duration) { m.heard = now }

// Echoed says that the remote has echoed a ping that was sent at some time. It follows Heard.
func (m *Meter) Echoed(pingSent time.Duration) {
	if pingSent > m.confirmed {
		m.confirmed, m.echoed, m.resentAtEcho, m.lateSinceEcho = pingSent, m.heard, m.resent, 0
	}
}

// Read returns the connection's state.
func (m *Meter) Read(now time.Duration) Reading {
	// A ping waits for the frame before it, and then for its own. So does its echo.
	budgetDelay := 2 * (m.FrameWait(now) + m.remoteFrameWait)
	reading := Reading{
		New:        now-m.opened < longestDelay,
		Silent:     now-m.heard > longestDelay+m.remoteFrameWait,
		Stalled:    now-m.confirmed > longestDelay+budgetDelay,
		Backlogged: m.ticked-m.waitingSince >= window,
		RemoteHeld: now < m.remoteHeldUntil,
		Resending:  m.resent > m.resentAtEcho,
	}
	reading.SenderStalled = reading.Stalled && now-m.confirmed-m.lateSinceEcho <= longestDelay+budgetDelay
	if reading.Stalled && now-m.echoed <= longestDelay+budgetDelay {
		reading.Queued = now - m.confirmed
	}
	if reading.Backlogged {
		reading.Confirmed = m.confirmed >= m.waitingSince+window/2
		reading.Sent, reading.Allowed = m.sent, m.allowed
		// On a thin link a single frame takes much of a window. Not having sent the next one yet is no shortfall.
		if m.sent < m.allowed && m.lastFrame > m.allowed/10 {
			reading.Sent = min(m.sent+m.lastFrame/2, m.allowed)
		}
		if m.told {
			reading.Allowed = min(m.allowed, reading.Sent+max(m.lost, 0))
			reading.Withheld = max(reading.Allowed-reading.Sent-max(m.lost-m.withheld, 0), 0)
		}
		// A lossy connection may get its part through all the same, by spending what the others leave.
		reading.Retransmitted = m.retransmitted
	}
	return reading
}

// Reading is the state of a connection.
type Reading struct {
	// New: the connection is too young to have been seen stalled.
	New bool
	// Silent: nothing has come for a while. The remote may be dead.
	Silent bool
	// Stalled: what was sent a while ago has not been taken in.
	Stalled bool
	// SenderStalled: that is only because this node has been too slow to send anything, pings included.
	SenderStalled bool
	// Queued is how late the echoes of a stalled connection are, if they keep coming, as behind a full socket. Otherwise it is zero.
	Queued time.Duration
	// Backlogged: rows have been waiting for a while, without a break.
	Backlogged bool
	// Confirmed: some of that backlog is known to have been taken in, and not only to have been sent.
	Confirmed bool
	// RemoteHeld: the remote has lately waited for its own budget. It then reads slowly on purpose, to send fewer acknowledgements.
	RemoteHeld bool
	// Resending: bytes have been sent again since the last echo came back.
	Resending bool
	// Sent and Allowed are the bytes of about the last second. They are zero unless the
	// connection is backlogged, and Allowed is zero inside a site.
	Sent, Allowed float64
	// Retransmitted is the bytes that were sent again in that time.
	Retransmitted float64
	// Withheld is the part of Allowed that this node was too slow to send, though the remote would have taken it.
	Withheld float64
}

// ofRemote returns the reading without the sender's own slowness, which says nothing of the remote.
func (r Reading) ofRemote() Reading {
	r.Stalled = r.Stalled && !r.SenderStalled
	r.Allowed -= r.Withheld
	r.SenderStalled, r.Withheld = false, 0
	return r
}

// slowOnPurpose reports whether a full way back would explain a shortfall. It explains late echoes too, but not lost packets.
// Retransmitted alone would miss a relay that gets no large packets, if its rows fit in the socket and leave no backlog.
// A resend shows no loss while anything gets through: acknowledgements that wait for the way back make the kernel time out.
func (r Reading) slowOnPurpose() bool {
	return r.RemoteHeld && !r.losesAll() && r.Retransmitted <= HeavyLoss*r.Sent
}

// losesAll reports whether bytes are being sent again, and no echo comes at all.
func (r Reading) losesAll() bool { return r.Resending && r.Stalled && r.Queued == 0 }

// Share returns how much of what the budget allowed got through. It is 1 if no more was needed,
// and may be above 1, since a connection is given what the others on its link leave unused.
func (r Reading) Share() float64 {
	switch {
	case r.Stalled:
		return 0
	case r.Allowed == 0:
		return 1
	case r.Retransmitted > HeavyLoss*r.Sent:
		return r.Sent / max(r.Allowed, r.Sent+r.Retransmitted)
	}
	return r.Sent / r.Allowed
}
