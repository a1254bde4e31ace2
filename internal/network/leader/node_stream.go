package leader

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// ErrStalled ends all the calls on a stream that [Finder.EndIfSilent] has given up.
var ErrStalled = status.Error(codes.Unavailable, "the origin node has answered no publish for a long time")

// messageBytes is the most that requests which share a message come to. A batch has a part
// of a few rows for each group, and a message costs a node as much as those rows.
const messageBytes = 512 << 10

// Call begins a call on a connection from [Finder.DoPublish], which lasts until ctx ends. [Call.Wait] must follow.
// All calls to a node share one stream, apart from those that it must pass on.
func (f *Finder) Call(ctx context.Context, group int, node *grpc.ClientConn, caller Caller) *Call {
	f.mu.Lock()
	defer f.mu.Unlock()
	if since, hidden := f.hiddenSince[group]; hidden && time.Since(since) >= detourAfter {
		call := &Call{caller: caller}
		call.ctx, call.cancel = context.WithCancel(ctx)
		call.stream = newNodeStream(call.ctx, &f.burst)
		go call.stream.runDetour(node, call)
		return call
	}
	s := f.streams[node]
	if s == nil {
		s = newNodeStream(f.ctx, &f.burst)
		f.streams[node] = s
		go func() {
			err := s.run(node)
			f.mu.Lock()
			defer f.mu.Unlock()
			delete(f.streams, node)
			s.end(err)
		}()
	}
	return s.begin(ctx, caller)
}

// EndIfSilent ends the stream to a node if no call has had an answer on it for some time.
// A stream that is only slow is kept, since the node would lose the work that is under way.
func (f *Finder) EndIfSilent(node *grpc.ClientConn, atLeast time.Duration) {
	f.mu.Lock()
	s := f.streams[node]
	f.mu.Unlock()
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if Now()-s.heardAt >= atLeast {
		s.end(ErrStalled)
	}
}

// RetryIfBroken makes transient the errors with which gRPC reports a damaged stream. A stamped retry is always safe.
func RetryIfBroken(err error) error {
	if code := status.Code(err); code == codes.Unknown || code == codes.Internal {
		return status.Error(codes.Unavailable, err.Error())
	}
	return err
}

// nodeStream is the client's side of PublishToNode. One goroutine sends for all its calls, and one receives.
// A node that reads slowly holds up only that sender, and so only the rows of its own groups.
type nodeStream struct {
	ctx       context.Context
	end       context.CancelCauseFunc
	hasOffers chan struct{}
	burst     *burst
	// isTaking says that a message of answers is being handed to its calls, which holds their flushes back.
	isTaking atomic.Bool

	// mu is never held while a Caller runs.
	mu    sync.Mutex
	calls map[uint64]*Call
	// offering is the queue of the calls that may have requests. Each gives one in its turn.
	offering []*Call
	lastCall uint64
	heardAt  time.Duration
}

func newNodeStream(ctx context.Context, b *burst) *nodeStream {
	s := &nodeStream{hasOffers: make(chan struct{}, 1), burst: b, calls: map[uint64]*Call{}, heardAt: Now()}
	s.ctx, s.end = context.WithCancelCause(ctx)
	return s
}

func (s *nodeStream) run(node *grpc.ClientConn) error {
	stream, err := freshetv1.NewPublishServiceClient(node).PublishToNode(s.ctx, grpc.ForceCodecV2(newCodec()))
	if err != nil {
		return err
	}
	go s.sendAll(stream.Send, messageBytes)
	for {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		s.takeAnswers(response.Answers)
	}
}

// takeAnswers has the requests for which some answers make room share one message.
// Messages are answered one by one, so on an overloaded node those that were once split would never join again.
func (s *nodeStream) takeAnswers(answers []*freshetv1.CallAnswer) {
	s.isTaking.Store(true)
	for _, answer := range answers {
		if call := s.hear(answer.Call); call != nil {
			_ = call.take(answerIn(answer)) // Wait returns the error
		}
	}
	s.isTaking.Store(false)
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.offering) > 0 {
		s.flush()
	}
}

func (s *nodeStream) flush() {
	if s.isTaking.Load() {
		return
	}
	select {
	case s.hasOffers <- struct{}{}:
	default:
	}
}

// runDetour carries one call on a stream of PublishToGroup, which a node can pass on. That takes one request in a message.
func (s *nodeStream) runDetour(node *grpc.ClientConn, call *Call) {
	stream, err := freshetv1.NewPublishServiceClient(node).PublishToGroup(s.ctx)
	if err != nil {
		s.end(err)
		return
	}
	go s.sendAll(stream.Send, 0)
	for err == nil {
		var answer Answer
		if answer.Published, answer.Err = stream.Recv(); answer.Err != nil {
			answer.Trailer = stream.Trailer()
		}
		err = call.take(answer)
	}
}

func (s *nodeStream) sendAll(send func(*freshetv1.PublishToGroupRequest) error, mostBytes int) {
	for {
		select {
		case <-s.hasOffers:
			s.burst.await()
			s.sendOffered(send, mostBytes)
		case <-s.ctx.Done():
			return
		}
	}
}

// sendOffered empties the queue, into as few messages as it can. It ignores errors, since the receiver learns their cause.
func (s *nodeStream) sendOffered(send func(*freshetv1.PublishToGroupRequest) error, mostBytes int) {
	var message *freshetv1.PublishToGroupRequest
	bytes := 0
	for call := s.dequeue(); call != nil; call = s.dequeue() {
		request := call.next()
		if request == nil {
			continue
		}
		s.enqueue(call)
		size := roughSize(request)
		if message != nil && bytes+size <= mostBytes {
			message.More, bytes = append(message.More, request), bytes+size
			continue
		}
		if message != nil {
			_ = send(message)
		}
		message, bytes = request, size
	}
	if message != nil {
		_ = send(message)
	}
}

func roughSize(request *freshetv1.PublishToGroupRequest) int {
	const overhead = 256
	rows := request.Rows
	return overhead + len(rows.GetValues()) + 8*len(rows.GetIds()) + 8*len(rows.GetDeletes())
}

func (s *nodeStream) enqueue(call *Call) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !call.isOffering {
		call.isOffering, s.offering = true, append(s.offering, call)
	}
}

func (s *nodeStream) dequeue() *Call {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.offering) == 0 || s.ctx.Err() != nil {
		return nil
	}
	call := s.offering[0]
	call.isOffering, s.offering = false, s.offering[1:]
	return call
}

// hear notes an answer, and returns its call, or nil if the caller has left.
func (s *nodeStream) hear(id uint64) *Call {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heardAt = Now()
	return s.calls[id]
}

func (s *nodeStream) begin(ctx context.Context, caller Caller) *Call {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastCall++
	call := &Call{stream: s, id: s.lastCall, caller: caller}
	call.ctx, call.cancel = context.WithCancel(ctx)
	s.calls[call.id] = call
	return call
}

func (s *nodeStream) forget(call *Call) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.calls, call.id)
}
