// Package mux multiplexes the sessions of many partitions onto one connection.
//
// A connection carries frames. Each has a header, then the small messages that were posted
// to the outbox, and then rows. Rows are pulled, not pushed: a [Stream] that has something to
// send asks for a turn, and its [Session] chooses the rows only when the frame can leave. So
// nothing grows stale in a buffer, however slow the link.
//
// Both ends send pings. A ping is a time on its sender's clock, and a frame that echoes it was
// made after that time. Proofs of freshness and leases are dated by those echoes.
//
// The package knows nothing of copies or of roles. All else that a frame says is the [Endpoint]'s business.
package mux

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/health"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// Endpoint is the node at this end of a connection. No lock of the Conn is held while it is called.
type Endpoint interface {
	// WriteHeader adds to a frame that has its ping and its posted messages, and no rows yet.
	WriteHeader(turn Turn, frame *wire.Frame)
	// WriteTrailer adds what must be no older than the frame's rows.
	WriteTrailer(frame *wire.Frame)
	// ReadFrame takes in a frame that is within the limits. pingSent is when the
	// ping that it echoes left this node, or frontier.Never.
	ReadFrame(now time.Duration, frame *wire.Frame, pingSent time.Duration) error
}

// Options is fixed for the life of a connection.
type Options struct {
	// Name and Incarnation are those of the remote node.
	Name        string
	Incarnation uint64
	// Serving says that lookups wait while the remote node applies a frame, so that frames must be small.
	Serving bool
	// Ration is the node's, or nil. It limits the connections that are Serving.
	Ration *Ration
	// Sibling says that the remote is a relay of this site, whose catching up goes ahead of any host's.
	Sibling bool
	// MaxReport is the size of the largest status report that the remote node may send.
	MaxReport int

	Partitions int
	// Target is the staleness target.
	Target time.Duration
	// Models lists the cluster's, and Share returns one's part of the links, above 0 and at most 1.
	// They must take no lock. Without them there is one model.
	Models func() []partition.Model
	Share  func(partition.Model) float64
}

// Conn is one end of a connection. Receive and Next may run at the same time, but neither beside itself.
// The other methods are safe for concurrent use.
type Conn struct {
	options  Options
	endpoint Endpoint
	wake     func()
	opened   time.Duration
	// quietUntil is when the first frame may be sent.
	quietUntil time.Duration
	// heard is when the last frame arrived.
	heard atomic.Int64

	// bulk is for ReceivedBulk, and replay for ReceivedReplay. Only Receive writes them.
	bulk, replay bool
	// joined is the parts that have come of a message. Only Receive uses it.
	joined []byte
	// catalogParts is the same for a catalog.
	catalogParts []byte

	// Only Next uses these.
	// served is that of the class that had the last turn, as of that turn's start.
	served float64
	// promisedAge is the proved age of the frontier in the last Progress that was sent. It sizes turns.
	promisedAge time.Duration
	// tablesInTurn is about how many tables the rows of a turn have lately been of. It sizes turns too.
	tablesInTurn int
	// heldBack waits for the parts of its catalog.
	heldBack heldFrame
	// frameEnded is for EndFrame.
	frameEnded bool
	// restUntil is for RestUntil. No rest begins before restlessUntil.
	restUntil, restlessUntil time.Duration
	// width is for isNarrow, and for the length of a rest.
	width width

	mu sync.Mutex
	// outbox is the small messages that go ahead of rows, and optional those of them that may be lost, which go second.
	outbox, optional []*wire.Message
	streams          []*Stream
	// uncut is what is left to send of the message that is going in parts, and goes ahead of the outbox.
	// Until cutsUntil, messages count as taking several frames each. See parts.go.
	uncut           []byte
	uncutSession    uint64
	uncutOfReceiver bool
	cutsUntil       time.Duration
	// behind is the streams that have to catch up, in order, and worked counts their rows for the ration; see catchup.go.
	behind []*Stream
	worked atomic.Int64
	// tailsCrowd says that one of them has had a round in vain, though there was room for the blocks of all. It lasts until none is behind.
	tailsCrowd bool
	trend      backlogTrend
	// classes has one for each model that has had a stream; see class.go.
	classes []*class
	// rate is the connection's share of its link at the last call of Next, which was at framedAt. weight is that of the last Claim.
	rate     float64
	framedAt time.Duration
	weight   float64
	// catchUp is for all of the connection's streams, whatever their models.
	catchUp catchUpRecord
	// lastTurnBytes is for TurnBytes.
	lastTurnBytes int
	// ping is the last one received. Marks are dated from it, so it and its arrival are kept twice, and read so that marks look older.
	ping, pingCopy               uint64
	pingArrived, pingArrivedCopy time.Duration
	// nextPing is when one is due at the full pace. unansweredPings have been sent since the last frame came; see pings.go.
	nextPing        time.Duration
	unansweredPings int

	// See meter.go for these. inFrame says that Next is running, and so may have taken a stream out of its queue.
	meter            health.Meter
	inFrame          bool
	padding          int
	remoteBacklogged bool
	remoteCongested  bool
	// paddingLimit is what the remote is told, and remotePaddingLimit what it has said. Zero is no limit.
	paddingLimit, remotePaddingLimit uint32
	// nextPadding is when the remote's limit allows more.
	nextPadding time.Duration
}

// New returns a connection that has just opened. wake, which must not block, says that Next may have something to send.
func New(now time.Duration, options Options, endpoint Endpoint, wake func()) *Conn {
	return &Conn{options: options, endpoint: endpoint, wake: wake, opened: now, nextPing: now, meter: health.NewMeter(now)}
}

// StayQuietUntil holds back every frame until some time. Call it before the first Next.
func (c *Conn) StayQuietUntil(at time.Duration) { c.quietUntil = at }

// Wake says that the endpoint has something for the next frame's header.
func (c *Conn) Wake() { c.wake() }

// Tick keeps the meter running, and wakes the connection if a ping or padding is due.
func (c *Conn) Tick(now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.resumeYielded(now)
	if c.inFrame || c.hasWork() {
		c.meter.Waited(now)
	} else {
		c.meter.Drained(now)
	}
	if c.pingIsDue(now) || c.padsFully() {
		c.wake()
	}
}

// Silence returns how long ago the last frame arrived.
func (c *Conn) Silence(now time.Duration) time.Duration { return now - time.Duration(c.heard.Load()) }

// LastAlive returns when the last frame arrived, or else when the connection opened.
func (c *Conn) LastAlive() time.Duration { return max(c.opened, time.Duration(c.heard.Load())) }

// Rate returns the bytes a second that the connection was last allowed to send.
func (c *Conn) Rate() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.rate
}

// Receive takes in a frame. After an error, close the connection.
//
// The blocks of its messages alias encoded, which must stay as it is until the endpoint has handled them all.
func (c *Conn) Receive(now time.Duration, encoded []byte) error {
	var frame wire.Frame
	if err := c.decodeFrame(encoded, &frame); err != nil {
		return fmt.Errorf("malformed frame from %s: %w", c.options.Name, err)
	}
	if !c.mayHaveSent(now, frame.Echo) || !c.mayHaveSent(now, frame.Backing.GetPing()) || !c.mayHaveSent(now, frame.Brokerage.GetSublease().GetPing()) {
		return fmt.Errorf("malformed frame from %s: it echoes a ping that was never sent", c.options.Name)
	}
	if err := cmp.Or(c.joinPart(&frame), c.joinCatalog(&frame)); err != nil {
		return fmt.Errorf("malformed frame from %s: %w", c.options.Name, err)
	}
	c.heard.Store(int64(now))
	if c.outboxOverflows() {
		return errors.New(c.options.Name + " asks faster than it reads the answers")
	}
	c.bulk = slices.ContainsFunc(frame.Messages, isBulk) && !slices.ContainsFunc(frame.Messages, isLive)
	c.replay = c.bulk && slices.ContainsFunc(frame.Messages, isReplayed)
	pingSent := frontier.Never
	if frame.Echo != 0 {
		pingSent = c.SentAt(frame.Echo)
	}
	c.receivePing(now, &frame, pingSent)
	return c.endpoint.ReadFrame(now, &frame, pingSent)
}

// receivePing takes a frame's ping and echo. A ping gives every stream a turn, since each owes it a Progress.
func (c *Conn) receivePing(now time.Duration, frame *wire.Frame, pingSent time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unansweredPings = 0
	c.meter.Heard(now)
	c.meter.Echoed(pingSent)
	if frame.Ping == 0 {
		return
	}
	c.remoteBacklogged = frame.Backlogged
	c.meter.SetRemoteFrameWait(time.Duration(frame.HeldMs) * time.Millisecond)
	c.remoteCongested = frame.Congested
	c.remotePaddingLimit = frame.PaddingLimit
	c.ping, c.pingCopy = frame.Ping, frame.Ping
	c.pingArrived, c.pingArrivedCopy = now, now
	for _, stream := range c.streams {
		c.enqueue(stream, RowLane)
	}
}

// ReceivedBulk reports whether the last frame was part of a comparison, a catch-up or a replay of the log. Inside a region such frames
// come as fast as they are read, whereas live blocks and their bases come at the pace of the link. Call it after Receive.
func (c *Conn) ReceivedBulk() bool { return c.bulk }

// ReceivedReplay reports whether that frame was of a replay, which its sender has found to have time to spare (feed/replayed.go).
func (c *Conn) ReceivedReplay() bool { return c.replay }

func isReplayed(message *wire.Message) bool { return message.GetForwarded().GetReplayed() }

func isLive(message *wire.Message) bool {
	return message.GetForwarded() != nil && !isReplayed(message)
}

func isBulk(message *wire.Message) bool {
	switch message.Body.(type) {
	case *wire.Message_Rows, *wire.Message_Piece, *wire.Message_Digests, *wire.Message_Differences, *wire.Message_Check, *wire.Message_Checked:
		return true
	}
	return isReplayed(message)
}

// PingAt returns the ping that stands for a time. Its lowest bit makes the number
// of ones odd, so a bit that flips anywhere on its way there and back shows in the echo.
func (c *Conn) PingAt(now time.Duration) uint64 {
	micros := uint64(max(0, now-c.opened) / time.Microsecond)
	return micros<<1 | uint64(1-bits.OnesCount64(micros)%2)
}

// mayHaveSent reports whether a ping that comes back is one of this end's, or none.
func (c *Conn) mayHaveSent(now time.Duration, ping uint64) bool {
	return ping == 0 || ping <= c.PingAt(now) && bits.OnesCount64(ping)%2 == 1
}

// SentAt is the inverse of PingAt.
func (c *Conn) SentAt(ping uint64) time.Duration {
	return c.opened + SinceOpening(ping)
}

// SinceOpening returns how long its sender's end of the connection had been open when a ping was sent.
func SinceOpening(ping uint64) time.Duration { return time.Duration(ping>>1) * time.Microsecond }

// Post sends a message ahead of all rows.
func (c *Conn) Post(message *wire.Message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.outbox = append(c.outbox, message)
	c.wake()
}

// PostIfRoom is Post for a message that may be lost. It holds up none that a session is waiting for:
// on a thin link, a session would give up behind a minute's worth of such messages, and the next would add to them.
func (c *Conn) PostIfRoom(message *wire.Message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.outbox)+len(c.optional) < 16+2*c.copies() {
		c.optional = append(c.optional, message)
		c.wake()
	}
}
