package budget

import (
	"cmp"
	"time"
)

// Counters is what TCP says about one connection.
type Counters struct {
	// Totals since the connection opened. The 32-bit ones wrap.
	Sent       uint64 // payload bytes, retransmissions included
	Acked      uint64 // payload bytes that the far end has acknowledged
	Received   uint64 // payload bytes
	Segments   uint32 // sent, of any kind
	Data       uint32 // segments sent with a payload
	Resent     uint32 // those of them that were retransmissions
	OutOfOrder uint32 // segments received after a gap

	// The present state, in bytes.
	Unsent        int // written, and waiting in the kernel
	Unacked       int // sent, and not known to have arrived
	ReceiveWindow int // what the far end may send though nothing is read
	Segment       int // the payload of a full segment
	Header        int // the Ethernet, IP and TCP headers of a segment

	RoundTrip time.Duration // the shortest of late
}

const (
	// maxHeader is assumed until TCP has said: IPv6 with timestamps.
	maxHeader = 14 + 40 + 32

	// sackOption is the most that selective acknowledgements add to a header.
	sackOption = 28

	// gapMemory is how long after a gap all segments are taken to carry that option.
	gapMemory = time.Second
)

// meter turns a connection's counters into wire bytes.
type meter struct {
	last     Counters
	received recent
	gapUntil time.Duration
	tunnel   Tunnel
}

// read returns the wire bytes sent since the last reading.
func (m *meter) read(now time.Duration, counters Counters) float64 {
	before := m.last
	m.last = counters
	m.received.decay(now)
	m.received.amount += float64(rise(before.Received, counters.Received))
	if counters.OutOfOrder != before.OutOfOrder {
		m.gapUntil = now + gapMemory
	}
	header := m.header()
	if now < m.gapUntil {
		header += sackOption
	}
	return float64(rise(before.Sent, counters.Sent)) + float64(counters.Segments-before.Segments)*float64(header)
}

// rise is by how much a total has grown. One that has gone back was misread, now or before, and counts for nothing.
func rise(before, after uint64) uint64 { return after - min(before, after) }

func (m *meter) header() int { return cmp.Or(m.last.Header, maxHeader) + int(m.tunnel) }

func (m *meter) segment() int {
	if m.last.Segment == 0 {
		return minTurn
	}
	return m.last.Segment
}

func (m *meter) segments(payload int) int { return (payload + m.segment() - 1) / m.segment() }

// onWire is what a payload costs with its headers.
func (m *meter) onWire(payload int) float64 {
	return float64(payload + m.segments(payload)*m.header())
}

// written is the payload that the kernel has been given, and what it has sent again.
func (m *meter) written() uint64 { return m.last.Sent + uint64(m.last.Unsent) }

func (m *meter) queued() float64 { return m.onWire(m.last.Unsent) }

// unasked is what the kernel may send though the process does nothing more:
// everything in flight once again, and an acknowledgement for each segment
// that arrives while the account makes room.
func (m *meter) unasked() float64 {
	arriving := min(m.last.ReceiveWindow, int(m.received.amount))
	return m.onWire(m.last.Unacked) + float64(m.segments(arriving)*(m.header()+sackOption))
}
