package replica

import (
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// A connection's sessions take turns of equal size, and so share its budget evenly,
// unless some are late. They wait in two lanes, because dense layers go ahead of every partition's rows.
type lane int

const (
	rowLane lane = iota
	layerLane
	lanes
)

// turn is a session's chance to send.
type turn struct {
	lane        lane
	now         time.Duration
	pace        feed.Pace
	ping        uint64
	pingArrived time.Duration
}

const (
	// A turn lasts about turnTime. Below minTurnBytes, headers would take over half a percent.
	turnTime     = 4 * time.Millisecond
	minTurnBytes = 6 << 10
	maxTurnBytes = 64 << 10
	// Behind a backlog every byte of header costs freshness, and so does a row's wait for its
	// turn to arrive whole. Together they cost least at the geometric mean of balanceBytes and
	// what the connection carries while the oldest row waits. See journal/the-last-bytes.md.
	balanceBytes = 10
	// On a thin link turns shrink further, down to tinyTurnBytes, so that each
	// partition has this many in a staleness target and can meet its deadlines.
	turnsPerTarget = 40
	tinyTurnBytes  = 1 << 10
	// A host applies a turn's rows under one lock, which its lookups wait for.
	hostTurnBytes = 16 << 10

	// Pings pace Progress, so each hop adds up to this much to a frontier's proved age.
	maxPingEvery   = 500 * time.Millisecond
	pingsPerTarget = 120
	reportEvery    = time.Second
)

func (o *Options) pingEvery() time.Duration { return min(maxPingEvery, o.Target/pingsPerTarget) }

// Next appends one frame to dst, or nothing if there is nothing to send. Call
// it only when the frame can leave at once. bytesPerSecond is the connection's
// share of its link, or +Inf.
func (p *Peer) Next(now time.Duration, dst []byte, bytesPerSecond float64) []byte {
	if now < p.quietUntil {
		return dst
	}
	goal := p.turnBytes(bytesPerSecond)
	if p.remote.Role == Host {
		goal = min(goal, hostTurnBytes)
	}
	t := turn{now: now, pace: feed.Pace{Bytes: goal, Serving: p.remote.Role == Host}}
	frame := p.header(&t, bytesPerSecond)
	if frame.Ping != 0 { // so that it costs no packet of its own
		frame.Backing = p.backing(&t)
	}
	p.credit.earn(now, bytesPerSecond, p.node.options.Target)
	// A turn is cut by an estimate, so one that falls a little short also ends the frame.
	for size := proto.Size(frame); size < goal/2; {
		out := p.dequeue(&t, bytesPerSecond)
		if out == nil {
			break
		}
		before := len(frame.Messages)
		frame.Messages = out.take(t, frame.Messages)
		for _, message := range frame.Messages[before:] {
			size += proto.Size(message)
			if t.pace.Serving && message.GetDigests() != nil {
				size = goal // few bytes, but a frame's worth of work
			}
			p.credit.spend(len(message.GetPiece().GetData()))
			if message.GetProgress() != nil {
				frame.Echo, frame.Incarnation = t.ping, p.remote.Incarnation
			}
		}
	}
	frame.Catalog = p.catalogToSend()
	dst, _ = proto.MarshalOptions{}.MarshalAppend(dst, frame) // fails only on a string, and a frame has none
	return dst
}

func (p *Peer) turnBytes(bytesPerSecond float64) int {
	if math.IsInf(bytesPerSecond, 1) {
		return maxTurnBytes
	}
	balanced := math.Sqrt(balanceBytes * bytesPerSecond * min(max(p.promisedAge, 0), p.node.options.Target).Seconds())
	usual := min(max(bytesPerSecond*turnTime.Seconds(), balanced, minTurnBytes), maxTurnBytes)
	timely := bytesPerSecond * (p.node.options.Target / turnsPerTarget).Seconds() / float64(max(1, p.waiting()))
	return int(min(usual, max(timely, tinyTurnBytes)))
}

// header starts a frame with all that is due apart from turns.
func (p *Peer) header(t *turn, bytesPerSecond float64) *wire.Frame {
	p.node.mu.Lock()
	report := p.node.report
	p.node.mu.Unlock()
	senders := p.sendersToTell()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rate, t.ping, t.pingArrived = bytesPerSecond, p.ping, p.pingArrived
	frame, options := &wire.Frame{}, &p.node.options
	if t.now >= p.nextPing {
		frame.Ping, p.nextPing = p.pingAt(t.now), t.now+options.pingEvery()
		if upstream := p.remote.Role == options.Self.Role-1; upstream && t.now >= p.nextReport && report != nil {
			frame.Report, p.nextReport = report, t.now+reportEvery
		}
	}
	if senders != p.sendersSent {
		frame.Senders, p.sendersSent = senders, senders
	}
	if p.lacksRoutes() || frame.Ping != 0 && p.lacksAges() {
		p.offerSent = p.node.offer.Load()
		frame.Offer = p.offerSent.message()
	}
	for size := 0; len(p.outbox) > 0 && size < t.pace.Bytes; p.outbox = p.outbox[1:] {
		frame.Messages = append(frame.Messages, p.outbox[0])
		size += proto.Size(p.outbox[0])
		p.outbox[0] = nil
	}
	return frame
}

func (p *Peer) tick(now time.Duration) {
	senders := p.sendersToTell()
	p.mu.Lock()
	defer p.mu.Unlock()
	if now >= p.nextPing || p.lacksRoutes() || senders != p.sendersSent {
		p.wake()
	}
}

func (p *Peer) lacksRoutes() bool {
	return p.offerSent == nil || !p.offerSent.sameRoutes(p.node.offer.Load())
}

// lacksAges can wait for a ping: a packet of its own would cost an acknowledgement on a link that may be full.
func (p *Peer) lacksAges() bool { return p.remote.Role == Relay && p.offerSent != p.node.offer.Load() }

// layerCredit lets a dense layer go first without letting a stream of them
// starve rows: over time, layers get at most half of a busy connection.
type layerCredit struct {
	bytes  float64
	earned time.Duration
	primed bool
}

func (c *layerCredit) earn(now time.Duration, bytesPerSecond float64, target time.Duration) {
	rate := min(bytesPerSecond, math.MaxUint32)
	limit := rate * (target / 20).Seconds()
	if !c.primed {
		c.primed, c.bytes, c.earned = true, limit, now
	}
	c.bytes, c.earned = min(limit, c.bytes+rate/2*(now-c.earned).Seconds()), now
}

// spend runs up no debt for pieces that went while no row was waiting.
func (c *layerCredit) spend(bytes int) { c.bytes = max(c.bytes-float64(bytes), -maxTurnBytes) }
