// Package admission makes overload cost a host some lookups, and not its life.
//
// A lookup can pile up in two places: waiting for a core, where it delays the
// feeds until the relays drop the host, and as an answer that waits for the
// network, where it takes memory. gRPC bounds neither, and tells a handler of
// neither. A call that would add to either pile is refused with RESOURCE_EXHAUSTED.
package admission

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
)

// Limits are what a [Gate] allows.
type Limits struct {
	// Calls may have arrived and not been answered.
	Calls int
	// QueueRows may be read for other calls between a call's arrival and its turn.
	// It is a wait measured in work, so a machine that merely stalls refuses nothing.
	QueueRows int64
	// UnsentBytes of answers may wait for the network, and one answer more.
	UnsentBytes int64
}

// The ways in which a host is overloaded.
var (
	ErrCalls  = overloaded("too many lookups are waiting")
	ErrQueue  = overloaded("the lookup waited too long for a core")
	ErrUnsent = overloaded("too many answers are waiting for the network")
)

func overloaded(how string) error {
	return status.Errorf(codes.ResourceExhausted, "overloaded: %s: ask another host of the shard, or give it more hosts", how)
}

// Gate admits one host's calls. It is safe for concurrent use.
type Gate struct {
	limits Limits
	read   atomic.Int64 // rows, ever
	room   room

	mu sync.Mutex
	// calls holds the open ones, and some that have ended. To be told of each end would cost a goroutine.
	calls []context.Context
}

// New returns an open gate.
func New(limits Limits) *Gate {
	return &Gate{limits: limits, room: room{free: limits.UnsentBytes, held: map[*peer.Peer]int64{}}}
}

// Call is an admitted call, and the context to serve it in. One goroutine uses it.
type Call struct {
	context.Context
	gate    *Gate
	arrived int64 // by Gate.read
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

// Enter counts a call until its context ends. It comes before the request is read.
func (g *Gate) Enter(ctx context.Context) (context.Context, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.calls) == min(cap(g.calls), g.limits.Calls) {
		g.calls = slices.DeleteFunc(g.calls, func(call context.Context) bool { return call.Err() != nil })
	}
	if len(g.calls) == g.limits.Calls {
		return nil, ErrCalls
	}
	g.calls = append(g.calls, ctx)
	return &Call{Context: ctx, gate: g, arrived: g.read.Load()}, nil
}

// Begin comes before the work of an answer, and returns a buffer for it of the given
// length. Whoever sends the answer, or gives up on it, puts back c.Buffer.
func (c *Call) Begin(rows, bytes int) ([]byte, error) {
	g := c.gate
	if g.read.Load()-c.arrived > g.limits.QueueRows {
		return nil, ErrQueue
	}
	// gRPC makes one Peer for a connection.
	client, _ := peer.FromContext(c.Context)
	if c.Buffer = g.room.take(client, bytes); c.Buffer == nil {
		return nil, ErrUnsent
	}
	g.read.Add(int64(rows))
	return c.Buffer.bytes[:bytes], nil
}

// Unsent returns the bytes of the buffers that have not come back.
func (g *Gate) Unsent() int64 {
	g.room.mu.Lock()
	defer g.room.mu.Unlock()
	return g.limits.UnsentBytes - g.room.free
}
