package leader

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// ErrStalled ends all the calls on a stream that [Finder.EndIfSilent] has given up.
var ErrStalled = status.Error(codes.Unavailable, "the origin node has answered no publish for a long time")

// queuedRequests may wait for a stream's sender.
const queuedRequests = 16

// Call is one PublishToGroup call. One goroutine may send while another receives.
type Call interface {
	// Send returns io.EOF once the call has ended, and Recv then has the cause.
	Send(*freshetv1.PublishToGroupRequest) error
	Recv() (*freshetv1.PublishToGroupResponse, error)
	Trailer() metadata.MD
}

// Call begins a call on a connection from [Finder.DoPublish], which lasts until ctx ends.
// All calls to a node share one stream, apart from those that it must pass on.
func (f *Finder) Call(ctx context.Context, group int, node *grpc.ClientConn) (Call, error) {
	f.mu.Lock()
	since, hidden := f.hiddenSince[group]
	if hidden && time.Since(since) >= detourAfter {
		f.mu.Unlock()
		return freshetv1.NewPublishServiceClient(node).PublishToGroup(ctx)
	}
	defer f.mu.Unlock()
	s := f.streams[node]
	if s == nil {
		s = &nodeStream{requests: make(chan *freshetv1.PublishToGroupRequest, queuedRequests), burst: &f.burst, calls: map[uint64]*sharedCall{}, heardAt: Now()}
		s.ctx, s.end = context.WithCancelCause(f.ctx)
		f.streams[node] = s
		go func() {
			err := s.run(node)
			f.mu.Lock()
			defer f.mu.Unlock()
			delete(f.streams, node)
			s.end(err)
		}()
	}
	return s.begin(ctx), nil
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

// nodeStream is the client's side of PublishToNode.
type nodeStream struct {
	ctx      context.Context
	end      context.CancelCauseFunc
	requests chan *freshetv1.PublishToGroupRequest
	burst    *burst

	mu       sync.Mutex
	calls    map[uint64]*sharedCall
	lastCall uint64
	heardAt  time.Duration
}

func (s *nodeStream) run(node *grpc.ClientConn) error {
	stream, err := freshetv1.NewPublishServiceClient(node).PublishToNode(s.ctx)
	if err != nil {
		return err
	}
	go func() {
		for {
			select {
			case request := <-s.requests:
				large := s.gather(request)
				_ = stream.Send(request) // Recv has the cause
				if large != nil {
					_ = stream.Send(large)
				}
			case <-s.ctx.Done():
				return
			}
		}
	}()
	for {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		s.deliver(response.Answers)
	}
}

func (s *nodeStream) deliver(answers []*freshetv1.CallAnswer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heardAt = Now()
	for _, answer := range answers {
		call := s.calls[answer.Call]
		if call == nil {
			continue // its caller has left
		}
		call.answers = append(call.answers, answer)
		select {
		case call.hasAnswers <- struct{}{}:
		default:
		}
	}
}

func (s *nodeStream) begin(ctx context.Context) *sharedCall {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastCall++
	call := &sharedCall{stream: s, id: s.lastCall, ctx: ctx, hasAnswers: make(chan struct{}, 1)}
	s.calls[call.id] = call
	context.AfterFunc(ctx, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.calls, call.id)
	})
	return call
}

// sharedCall is a Call on a nodeStream.
type sharedCall struct {
	stream     *nodeStream
	id         uint64
	ctx        context.Context
	answers    []*freshetv1.CallAnswer // under the stream's lock
	hasAnswers chan struct{}
	trailer    metadata.MD
}

func (c *sharedCall) Send(request *freshetv1.PublishToGroupRequest) error {
	numbered := &freshetv1.PublishToGroupRequest{
		Call: c.id, Group: request.Group, Rows: request.Rows, Stamp: request.Stamp, After: request.After, PassOn: request.PassOn,
		Expires: request.Expires, LifetimeMs: request.LifetimeMs,
	}
	select {
	case c.stream.requests <- numbered:
		c.stream.burst.add(-1)
		return nil
	case <-c.ctx.Done():
	case <-c.stream.ctx.Done():
	}
	return io.EOF
}

func (c *sharedCall) Recv() (*freshetv1.PublishToGroupResponse, error) {
	answer, err := c.next()
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return nil, status.FromContextError(err).Err()
	}
	if err != nil {
		return nil, err
	}
	if answer.Published != nil {
		answer.Published.Checksum -= c.id
		return answer.Published, nil
	}
	refusal := answer.Refusal
	if refusal.GetCode() == uint32(codes.OK) {
		return nil, status.Error(codes.Unavailable, "the origin's answer is empty")
	}
	c.trailer = metadata.Pairs(SequenceTrailer, strconv.FormatUint(refusal.Sequence, 10))
	if refusal.Now != nil {
		c.trailer.Set(ClockTrailer, fmt.Sprintf("%d %d", refusal.Now.Clock, refusal.Now.Milliseconds))
	}
	return nil, refusal.Err()
}

func (c *sharedCall) next() (*freshetv1.CallAnswer, error) {
	for {
		c.stream.mu.Lock()
		if len(c.answers) > 0 {
			answer := c.answers[0]
			c.answers = c.answers[1:]
			c.stream.mu.Unlock()
			return answer, nil
		}
		c.stream.mu.Unlock()
		select {
		case <-c.hasAnswers:
		case <-c.ctx.Done():
			return nil, c.ctx.Err()
		case <-c.stream.ctx.Done():
			return nil, context.Cause(c.stream.ctx)
		}
	}
}

func (c *sharedCall) Trailer() metadata.MD { return c.trailer }
