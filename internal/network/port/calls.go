package port

import (
	"context"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/admission"
)

const (
	// maxArriving calls may wait for their request, of the ordinary kind and again of publishes.
	maxArriving = 4096
	// Their unfinished requests may come to so many bytes.
	arrivingBytes        = 32 << 20
	arrivingPublishBytes = 1 << 30
	// weighEvery is how many bytes the port reads between two checks of those limits.
	weighEvery = 4 << 20
	// maxStreams may be open for each streaming method.
	maxStreams = 4096
)

// publishing lists the methods whose requests may be as large as a dense layer.
var publishing = []string{freshetv1.PublishService_Publish_FullMethodName, freshetv1.PublishService_PublishToGroup_FullMethodName}

// calls holds a port's gRPC calls to their limits.
//
// A call is arriving from its headers until its request is complete. For a good client that is an
// instant, so when there are too many, the oldest is cancelled. After that a unary call needs only
// the node, and counts no more. A stream lasts as long as its client likes, so it then joins the
// open streams of its method, of which the one that has been quiet for longest is cancelled.
type calls struct {
	ordinary, publishes arrivals
	// streams is by method. It is filled before the port serves.
	streams map[string]*admission.Pool[*call]
	read    atomic.Int64 // bytes, ever
}

// arrivals are calls whose requests are not complete, the oldest first.
type arrivals struct {
	*admission.Pool[*call]
	maxBytes int64
}

// call is the context of a gRPC call, which the port can cancel.
type call struct {
	context.Context
	cancel     context.CancelFunc
	connection *connection
	kind       arrivals
	// arriving is its slot while it waits for a request.
	arriving admission.Slot[*call]
	// readBefore is what its connection had brought when that wait began.
	readBefore atomic.Int64
}

type callKey struct{}

func (c *call) Value(key any) any {
	if key == (callKey{}) {
		return c
	}
	return c.Context.Value(key)
}

func newCalls() *calls {
	evict := func(c *call) { c.evict(admission.UnfinishedRequests) }
	return &calls{
		ordinary:  arrivals{admission.NewPool(maxArriving, evict), arrivingBytes},
		publishes: arrivals{admission.NewPool(maxArriving, evict), arrivingPublishBytes},
		streams:   map[string]*admission.Pool[*call]{},
	}
}

// limitStreams gives each method of the server a pool for its streams.
func (cs *calls) limitStreams(server *grpc.Server) {
	for name, service := range server.GetServiceInfo() {
		for _, method := range service.Methods {
			cs.streams["/"+name+"/"+method.Name] = admission.NewPool(maxStreams, func(c *call) { c.evict(admission.OpenStreams) })
		}
	}
}

// begin counts a call whose headers have come.
//
// A call that ends without a request, because its client gave up or sent nonsense, never reaches
// an interceptor. It stays in the pool until it is found to have ended, which costs no goroutine.
func (cs *calls) begin(ctx context.Context, from *connection, method string) *call {
	c := &call{connection: from, kind: cs.ordinary}
	if slices.Contains(publishing, method) {
		c.kind = cs.publishes
	}
	c.Context, c.cancel = context.WithCancel(ctx)
	c.awaitRequest()
	return c
}

func (c *call) awaitRequest() {
	c.readBefore.Store(c.connection.read.Load())
	c.arriving = c.kind.Add(c)
}

func (c *call) evict(excess admission.Excess) {
	if c.Err() == nil {
		c.connection.port.evictions.note(excess, c.connection.RemoteAddr())
		c.cancel()
	}
}

// noteRead is told of all bytes that the port reads.
func (cs *calls) noteRead(bytes int) {
	after := cs.read.Add(int64(bytes))
	if before := after - int64(bytes); before/weighEvery != after/weighEvery {
		cs.ordinary.weigh()
		cs.publishes.weigh()
	}
}

// weigh cancels calls of the connections that have most in unfinished requests, until the rest are within the limit.
//
// gRPC does not say how much of a request it has buffered. But a connection's arriving calls cannot
// hold more than the connection has brought since the oldest of them began.
func (a arrivals) weigh() {
	waiting := a.Members()
	for {
		waiting = slices.DeleteFunc(waiting, func(c *call) bool { return c.Err() != nil })
		var total, most int64
		var heaviest *connection
		counted := map[*connection]bool{}
		for _, c := range waiting {
			if counted[c.connection] {
				continue
			}
			counted[c.connection] = true
			bytes := c.broughtSince()
			total += bytes
			if bytes > most {
				most, heaviest = bytes, c.connection
			}
		}
		if total <= a.maxBytes {
			return
		}
		for _, c := range waiting {
			if c.connection == heaviest && c.broughtSince() >= most/2 {
				c.evict(admission.UnfinishedRequests)
			}
		}
	}
}

func (c *call) broughtSince() int64 { return c.connection.read.Load() - c.readBefore.Load() }

// interceptUnary runs once a request is complete.
func (cs *calls) interceptUnary(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	ctx.Value(callKey{}).(*call).arriving.Release()
	return handler(ctx, request)
}

// interceptStream runs before a stream's first request is read.
func (cs *calls) interceptStream(server any, raw grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	s := &stream{ServerStream: raw, call: raw.Context().Value(callKey{}).(*call), pool: cs.streams[info.FullMethod]}
	s.bulky = slices.Contains(publishing, info.FullMethod)
	return handler(server, s)
}

// stream keeps a streaming call's places up to date.
type stream struct {
	grpc.ServerStream
	call *call
	pool *admission.Pool[*call]
	// bulky says that it carries publishes. A trainer's streams wait all the time while their neighbours
	// on the connection carry rows, which must not be held against them. So only the first request counts
	// as arriving, and each that is complete is taken off what the connection has brought.
	bulky  bool
	opened bool
	slot   admission.Slot[*call]
}

func (s *stream) RecvMsg(request any) error {
	if s.opened && !s.bulky {
		s.call.awaitRequest()
	}
	err := s.ServerStream.RecvMsg(request)
	s.call.arriving.Release()
	if err == nil && s.bulky {
		s.call.connection.read.Add(-int64(proto.Size(request.(proto.Message))))
	}
	if err == nil && !s.opened {
		s.opened, s.slot = true, s.pool.Add(s.call)
		context.AfterFunc(s.call, s.slot.Release)
	}
	s.slot.Touch()
	s.call.connection.used()
	return err
}

func (s *stream) SendMsg(answer any) error {
	s.call.connection.used()
	return s.ServerStream.SendMsg(answer)
}
