package port

import (
	"context"
	"math"
	"path"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/admission"
)

const (
	// maxArriving calls may wait for their request, of the ordinary kind and again of publishes.
	maxArriving = 4096
	// maxStreams may be open for each streaming method.
	maxStreams = 4096
	// ordinaryRequest bounds a request of most methods, whatever the node's own limit.
	ordinaryRequest = 1 << 20
	// tablesRequest bounds one that may list every table, which no reader may send.
	// The largest is the end of a load of 10,000 tables, which may name each three times, and give its options.
	tablesRequest = 8 << 20
)

// requestLimit is for a method that carries neither publishes nor lookups.
func requestLimit(method string) int64 {
	switch strings.TrimPrefix(path.Dir(method), "/") {
	case freshetv1.ReleaseService_ServiceDesc.ServiceName, freshetv1.TableService_ServiceDesc.ServiceName,
		freshetv1.RollbackService_ServiceDesc.ServiceName, freshetv1.WriterService_ServiceDesc.ServiceName:
		return tablesRequest
	}
	return ordinaryRequest
}

// traffic is what a method carries, which decides how its memory is counted.
type traffic int

const (
	ordinary  traffic = iota
	publishes         // requests as large as a dense layer
	reads             // answers as large as one
	lookups           // answers that package admission counts
)

var trafficOf = map[string]traffic{
	freshetv1.PublishService_Publish_FullMethodName:        publishes,
	freshetv1.PublishService_PublishToGroup_FullMethodName: publishes,
	freshetv1.PublishService_PublishToNode_FullMethodName:  publishes,
	freshetv1.TableService_Rescue_FullMethodName:           publishes,
	freshetv1.PublishService_Read_FullMethodName:           reads,
	freshetv1.TableService_List_FullMethodName:             reads,
	freshetv1.LookupService_Lookup_FullMethodName:          lookups,
	freshetv1.LookupService_LookupMany_FullMethodName:      lookups,
	freshetv1.LookupService_Scan_FullMethodName:            lookups,
}

// calls holds the numbers of a port's gRPC calls to their limits. Their bytes are counted in memory.go.
//
// A call is arriving from its headers until its request is complete. For a good client that is an
// instant, so when there are too many, the oldest is cancelled. After that a unary call needs only
// the node. A stream lasts as long as its client likes, so it then joins the
// open streams of its method, of which the one that has been quiet for longest is cancelled.
type calls struct {
	// ordinary and publishes are the calls that are arriving.
	ordinary, publishes *admission.Pool[*call]
	// streams is by method. It is filled before the port serves.
	streams map[string]*admission.Pool[*call]
}

// call is the context of a gRPC call, which the port can cancel.
type call struct {
	context.Context
	cancel     context.CancelFunc
	from       *metered
	account    *streamAccount
	traffic    traffic
	maxRequest int64
	// headerCost is the memory of its headers, which its status may quote.
	headerCost int64
	arrivals   *admission.Pool[*call]
	// arriving is its slot while it waits for a request.
	arriving admission.Slot[*call]
	// handled is called once a handler has the call.
	handled func() bool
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
		ordinary:  admission.NewPool(maxArriving, evict),
		publishes: admission.NewPool(maxArriving, evict),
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
func (cs *calls) begin(ctx context.Context, from *metered, info *tap.Info) *call {
	c := &call{from: from, traffic: trafficOf[info.FullMethodName], maxRequest: requestLimit(info.FullMethodName), headerCost: costOfHeaders(info), arrivals: cs.ordinary}
	c.Context, c.cancel = context.WithCancel(ctx)

	from.mu.Lock()
	c.account = from.latest
	c.account.call, c.account.request.use = c, unfinishedRequests
	switch c.traffic {
	case publishes:
		c.arrivals, c.maxRequest, c.account.request.use = cs.publishes, math.MaxInt64, unfinishedPublishes
	case reads:
		c.account.answer.use = unreadRows
	case lookups:
		c.maxRequest = math.MaxInt64 // a host's own limit is lower, and gives a better error
	}
	c.account.set(&c.account.status, c.headerCost)
	from.mu.Unlock()

	// If it ends before a handler has it, gRPC has refused it, in words that are not known here.
	c.handled = context.AfterFunc(c.Context, func() {
		c.count(func(a *streamAccount) { a.set(&a.status, worstRefusal) })
	})
	c.arriving = c.arrivals.Add(c)
	return c
}

// refuseLatest counts the refusal of the call whose headers have just come.
func (m *metered) refuseLatest(info *tap.Info, refusal error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.latest.set(&m.latest.status, costOfHeaders(info)+costOfStatus(refusal))
}

func costOfHeaders(info *tap.Info) (cost int64) {
	const fieldCost = 64
	for name, values := range info.Header {
		for _, value := range values {
			cost += int64(len(name) + 2*len(value) + fieldCost)
		}
	}
	return cost
}

// costOfStatus allows for the message, and for its escaped form, in which one byte can become three.
func costOfStatus(err error) int64 {
	if err == nil {
		return statusCost
	}
	return statusCost + 4*int64(len(status.Convert(err).Message()))
}

// count changes the call's account, and evicts whoever then has too much.
func (c *call) count(change func(*streamAccount)) {
	c.from.mu.Lock()
	change(c.account)
	c.from.mu.Unlock()
	c.from.memory.enforce()
}

func (c *call) evict(excess admission.Excess) {
	if c.Err() == nil {
		c.from.connection.port.evictions.note(excess, c.from.RemoteAddr())
		c.cancel()
	}
}

// interceptUnary runs once a request is complete.
func (cs *calls) interceptUnary(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	c := ctx.Value(callKey{}).(*call)
	c.handled()
	c.arriving.Release()
	c.count(func(a *streamAccount) {
		a.set(&a.status, 0)
		if cost := a.take(); c.traffic == ordinary || c.traffic == reads {
			a.set(&a.running, cost+c.headerCost+runningCost)
		}
	})
	answer, err := handler(ctx, request)
	size := -1
	if err == nil && c.traffic != lookups {
		size = proto.Size(answer.(proto.Message))
	}
	c.count(func(a *streamAccount) {
		a.set(&a.running, 0)
		a.set(&a.status, c.headerCost+costOfStatus(err))
		if size >= 0 {
			a.queue(size)
		}
	})
	return answer, err
}

// interceptStream runs before a stream's first request is read.
func (cs *calls) interceptStream(server any, raw grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	c := raw.Context().Value(callKey{}).(*call)
	c.handled()
	c.count(func(a *streamAccount) { a.set(&a.status, 0) }) // the pools bound open streams
	err := handler(server, &stream{ServerStream: raw, call: c, pool: cs.streams[info.FullMethod]})
	c.count(func(a *streamAccount) { a.set(&a.status, c.headerCost+costOfStatus(err)) })
	return err
}

// stream keeps a streaming call's places up to date.
type stream struct {
	grpc.ServerStream
	call   *call
	pool   *admission.Pool[*call]
	opened bool
	slot   admission.Slot[*call]
}

func (s *stream) RecvMsg(request any) error {
	c := s.call
	// A trainer's streams wait all the time, so only their first request counts as arriving.
	if s.opened && c.traffic != publishes {
		c.arriving = c.arrivals.Add(c)
	}
	err := s.ServerStream.RecvMsg(request)
	c.arriving.Release()
	if err == nil {
		c.count(func(a *streamAccount) { a.take() })
	}
	if err == nil && !s.opened {
		s.opened, s.slot = true, s.pool.Add(c)
		context.AfterFunc(c, s.slot.Release)
	}
	s.slot.Touch()
	c.from.connection.used()
	return err
}

func (s *stream) SendMsg(answer any) error {
	s.call.from.connection.used()
	size := proto.Size(answer.(proto.Message))
	s.call.count(func(a *streamAccount) { a.queue(size) })
	return s.ServerStream.SendMsg(answer)
}
