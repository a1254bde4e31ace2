package mux

import (
	"slices"
	"sort"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// Lane is one of the two queues in which streams wait. See lanes.go for which goes first.
type Lane int

// The lanes.
const (
	RowLane Lane = iota
	LayerLane
	lanes
)

// A model's streams take turns of equal size, and so share its part of a connection evenly, unless some are late.
//
// Turns go in order of round, which is a count and not a time. A stream that joins a queue
// gets its turn evenWait rounds later. Once its rows are past the target, that wait halves
// each time they fall a further step behind. So a partition that has changed its sender, and whose whole
// backlog is due at once, borrows the others' time.
const (
	// LateSteps is the most steps that a stream can be behind.
	LateSteps = 6
	evenWait  = 1 << LateSteps
)

// Session is the sending end of a session, as a connection sees it.
type Session interface {
	// Take appends the messages of one turn. If there is more to send, it asks its Stream for another.
	Take(turn Turn, messages []*wire.Message) []*wire.Message
}

// Stream is a session's place on a connection. Its private fields are guarded by the connection's lock.
type Stream struct {
	// Copy is the copy whose rows the session sends. It never changes.
	Copy partition.CopyID

	conn    *Conn
	class   *class
	session Session
	// waiting says whether the stream is in each lane's queue, and round when its turn there comes.
	waiting [lanes]bool
	round   [lanes]uint64
	// queuedAt is about when it joined the queue for rows.
	queuedAt time.Duration
	demand   [lanes]priority.Demand
	// hadTurn says that the session has had a turn, in which it could say how late it is.
	hadTurn bool
	// late and claimsMore are as SetLateness left them.
	late       int
	claimsMore bool
	// catchingUp is as SetCatchingUp left it.
	catchingUp bool
	standing   Standing
	rowBacklog int64
	// yielded says that its last turn for rows was told to; see ration.go.
	yielded  bool
	detached bool
	// promisedAsOf dates the frontier in the session's last Progress, if it has sent one.
	hasPromised  bool
	target       time.Duration // of its model
	promisedAsOf time.Duration
}

// Attach adds a copy's session, which gets a turn after every ping, and whenever it asks for one.
func (c *Conn) Attach(id partition.CopyID, session Session) *Stream {
	c.mu.Lock()
	defer c.mu.Unlock()
	stream := &Stream{Copy: id, conn: c, class: c.classOf(id.Model), session: session}
	stream.class.streams++
	c.streams = append(c.streams, stream)
	return stream
}

// Detach removes the stream. A turn that has already begun may still call its session.
func (s *Stream) Detach() {
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	s.setStanding(Ordinary)
	s.detached = true
	isThis := func(other *Stream) bool { return other == s }
	s.class.streams--
	c.streams = slices.DeleteFunc(c.streams, isThis)
	for lane := range lanes {
		s.class.queues[lane] = slices.DeleteFunc(s.class.queues[lane], isThis)
	}
}

// RequestTurns puts the stream in the queue for rows, for layers, or for both.
func (s *Stream) RequestTurns(rows, layers bool) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if rows {
		s.conn.enqueue(s, RowLane)
	}
	if layers {
		s.conn.enqueue(s, LayerLane)
	}
}

// SetLateness says how many steps the stream is behind, from 0 to LateSteps,
// and whether that also raises the connection's Claim, at the cost of the node's other connections.
func (s *Stream) SetLateness(steps int, claimsMore bool) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.late = steps
	s.claimsMore = claimsMore
}

// waiting returns how many copies are waiting to send.
func (c *Conn) waiting() (copies int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, k := range c.classes {
		copies += max(len(k.queues[RowLane]), len(k.queues[LayerLane]))
	}
	return copies
}

// enqueue needs the connection's lock.
func (c *Conn) enqueue(stream *Stream, lane Lane) {
	if stream.waiting[lane] {
		return
	}
	stream.waiting[lane] = true
	if lane == RowLane {
		stream.queuedAt = c.framedAt
	}
	k := stream.class
	stream.round[lane] = k.round[lane] + stream.wait()
	queue := k.queues[lane]
	place := sort.Search(len(queue), func(i int) bool { return queue[i].round[lane] > stream.round[lane] })
	k.queues[lane] = slices.Insert(queue, place, stream)
	c.wake()
}

// dequeue returns the stream whose turn it is, or nil, and fills in that turn.
func (c *Conn) dequeue(turn *Turn) *Stream {
	c.mu.Lock()
	defer c.mu.Unlock()
	k := c.nextClass()
	if k == nil {
		return nil
	}
	rows, layers := len(k.queues[RowLane]), len(k.queues[LayerLane])
	turn.Lane = RowLane
	if layers > 0 && (rows == 0 || k.credit.layersGoFirst()) {
		turn.Lane = LayerLane
	}
	turn.Pace.BytesPerSecond = k.rate / float64(max(1, rows))
	if layers > 0 {
		turn.Pace.BytesPerSecond *= 1 - k.credit.share
	}
	queue := k.queues[turn.Lane]
	if turn.Lane == LayerLane {
		k.moveToFront(LayerLane, k.neediestLayers(turn.Now))
		k.lastLayers = queue[0]
	} else {
		k.moveToFront(RowLane, k.starvedRows(turn.Now, c.options.Target))
	}
	stream := queue[0]
	queue[0] = nil
	k.queues[turn.Lane] = queue[1:]
	stream.waiting[turn.Lane] = false
	stream.ration(turn)
	stream.hadTurn = true
	k.round[turn.Lane] = stream.round[turn.Lane]
	return stream
}

// moveToFront gives a stream the first place and that place's round, so the queue stays in order. The connection's lock is held.
func (k *class) moveToFront(lane Lane, place int) {
	queue := k.queues[lane]
	stream := queue[place]
	stream.round[lane] = queue[0].round[lane]
	copy(queue[1:], queue[:place])
	queue[0] = stream
}

// starvedRows returns the place of the stream that has waited longest for a turn for rows, if that is too long, and otherwise zero.
//
// A thin link, or layers that are due, may leave rows a turn a second, and late streams take dozens of those for each that another gets.
// A stream finds that it is late only in its own turn, so it could pass the bound while it waits for that. The connection's lock is held.
func (k *class) starvedRows(now, target time.Duration) (place int) {
	earliest := now - target/10
	for i, stream := range k.queues[RowLane] {
		if stream.queuedAt < earliest {
			place, earliest = i, stream.queuedAt
		}
	}
	return place
}
