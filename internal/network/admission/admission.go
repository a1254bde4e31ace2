// Package admission makes overload cost a node some calls, and not its life.
//
// A lookup can pile up in two places: waiting for a core, where it delays the
// feeds until the relays drop the host, and as an answer that waits for the
// network, where it takes memory. gRPC bounds neither, and tells a handler of
// neither. A call that would add to either pile is refused with RESOURCE_EXHAUSTED.
//
// Only a few calls have a turn at a time. The rest wait here, where they keep no feed from a core or a lock,
// and where one whose caller has gone is dropped before any work is done for it.
//
// What a client can hold by doing nothing, on any node, is bounded by a [Pool].
package admission

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
)

// Client is one connection. A call's is the AuthInfo of its peer.
type Client interface {
	// Evict closes the connection, because it has more than its part of something.
	Evict(Excess)
}

// Excess is what there were too many of when a client was evicted.
type Excess string

// The things that a client can hoard.
const (
	IdleConnections    Excess = "idle connections"
	UnfinishedRequests Excess = "unfinished requests"
	LargeRequests      Excess = "requests that are too large"
	RunningCalls       Excess = "calls at once"
	OpenStreams        Excess = "open streams"
	UnreadAnswers      Excess = "unread answers"
)

// Limits are what a [Controller] allows.
type Limits struct {
	// Turns is how many calls may read rows at once.
	Turns int
	// QueueRows may be read for other calls between a call's arrival and its turn.
	// It is a wait measured in work, so a machine that merely stalls refuses nothing.
	QueueRows int64
	// UnsentBytes of answers may wait for the network, and one answer more.
	UnsentBytes int64
}

// The ways in which a host is overloaded.
var (
	ErrQueue  = overloaded("the lookup waited too long for a core")
	ErrUnsent = overloaded("too many answers are waiting for the network")
)

// ErrCallerGone is for a call whose answer nobody would read.
var ErrCallerGone = status.Error(codes.DeadlineExceeded, "the caller had stopped waiting before the lookup's turn came: give the shard more hosts, or lookups more time")

func overloaded(how string) error {
	return status.Errorf(codes.ResourceExhausted, "overloaded: %s: ask another host of the shard, or give it more hosts", how)
}

// Controller admits one host's calls. It is safe for concurrent use.
type Controller struct {
	limits Limits
	read   atomic.Int64 // rows, ever
	// turns has an element for each call that has one.
	turns chan struct{}
	room  room
}

// New returns a controller that has admitted no call yet.
func New(limits Limits) *Controller {
	return &Controller{
		limits: limits, turns: make(chan struct{}, limits.Turns),
		room: room{size: limits.UnsentBytes, free: limits.UnsentBytes, held: map[Client]*account{}},
	}
}

// Call is an admitted call, and the context to serve it in. One goroutine uses it.
type Call struct {
	context.Context
	controller *Controller
	arrived    int64 // by Gate.read
	// GoneAt is when the caller stops waiting, for a call whose context does not tell. Zero is never.
	GoneAt time.Time
	// Buffer is nil until the call has been given room.
	Buffer *Buffer
}

type callKey struct{}

// Value implements [context.Context].
func (c *Call) Value(key any) any {
	if key == (callKey{}) {
		return c
	}
	return c.Context.Value(key)
}

// From returns the call that a context belongs to, or nil.
func From(ctx context.Context) *Call {
	call, _ := ctx.Value(callKey{}).(*Call)
	return call
}

// Enter notes when a call arrived. It comes before the request is read.
func (ctl *Controller) Enter(ctx context.Context) context.Context {
	return &Call{Context: ctx, controller: ctl, arrived: ctl.read.Load()}
}

// Requeue is for a call that has waited for something other than a core. It counts as having arrived now.
func (c *Call) Requeue() { c.arrived = c.controller.read.Load() }

// TakeTurn waits until the call may read rows. Unless it returns an error, EndTurn must follow, before any wait for the network.
func (c *Call) TakeTurn() error {
	ctl := c.controller
	select {
	case ctl.turns <- struct{}{}:
	default:
		select {
		case ctl.turns <- struct{}{}:
		case <-c.Done():
			return ErrCallerGone
		}
	}
	switch {
	case c.Err() != nil || !c.GoneAt.IsZero() && time.Until(c.GoneAt) <= 0:
		c.EndTurn()
		return ErrCallerGone
	case ctl.read.Load()-c.arrived > ctl.limits.QueueRows:
		c.EndTurn()
		return ErrQueue
	}
	return nil
}

// EndTurn lets the next call read.
func (c *Call) EndTurn() { <-c.controller.turns }

// Begin comes before the work of an answer, and returns a buffer for it of the given
// length. Whoever sends the answer, or gives up on it, puts back c.Buffer.
func (c *Call) Begin(rows, bytes int) ([]byte, error) {
	ctl := c.controller
	from, _ := peer.FromContext(c.Context)
	c.Buffer = ctl.room.take(from.AuthInfo.(Client), bytes)
	if c.Buffer == nil {
		return nil, ErrUnsent
	}
	ctl.read.Add(int64(rows))
	return c.Buffer.bytes[:bytes], nil
}

// Unsent returns the bytes of the buffers that have not come back.
func (ctl *Controller) Unsent() int64 {
	ctl.room.mu.Lock()
	defer ctl.room.mu.Unlock()
	return ctl.limits.UnsentBytes - ctl.room.free
}
