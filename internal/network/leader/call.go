package leader

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// Caller has the requests of one PublishToGroup call, and takes its answers. The stream to the node calls
// these methods, one at a time. It serves other calls too, so they must not block.
type Caller interface {
	// Next returns a request that is about to be sent, or nil if there is none for now. The stream keeps and changes it.
	Next() *freshetv1.PublishToGroupRequest
	// Take is given each answer in turn. An error ends the call. It must return one if the answer has one.
	Take(Answer) error
}

// Answer is the acknowledgement of a call's oldest request, or else why the call has ended.
type Answer struct {
	Published *freshetv1.PublishToGroupResponse
	Err       error
	Trailer   metadata.MD
}

// Call is one PublishToGroup call. Requests stay with its caller until the stream can send them.
type Call struct {
	stream *nodeStream
	id     uint64
	caller Caller
	ctx    context.Context
	cancel context.CancelFunc
	// isOffering says that it is in its stream's queue, whose lock guards this.
	isOffering bool

	// mu is held while the caller runs. Once err is set, that is never called again.
	mu  sync.Mutex
	err error
}

// Offer says that the caller has requests. They go by the next Flush of any call to that node.
// So offer all the parts of a batch first, and those for one node will share a message.
func (c *Call) Offer() { c.stream.enqueue(c) }

// Flush has the stream send what has been offered. It does not block.
func (c *Call) Flush() { c.stream.flush() }

// Wait returns the error with which the caller has ended the call. If the stream or the context ends first, the caller is told so.
func (c *Call) Wait() error {
	defer c.stream.forget(c)
	var last Answer
	select {
	case <-c.ctx.Done():
		last.Err = c.ctx.Err()
	case <-c.stream.ctx.Done():
		last.Err = context.Cause(c.stream.ctx)
	}
	if errors.Is(last.Err, context.Canceled) || errors.Is(last.Err, context.DeadlineExceeded) {
		last.Err = status.FromContextError(last.Err).Err()
	}
	return c.take(last)
}

func (c *Call) next() *freshetv1.PublishToGroupRequest {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil || c.ctx.Err() != nil {
		return nil
	}
	request := c.caller.Next()
	if request != nil {
		request.Call = c.id
	}
	return request
}

func (c *Call) take(answer Answer) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err == nil {
		if c.err = c.caller.Take(answer); c.err != nil {
			c.cancel()
		}
	}
	return c.err
}

// answerIn returns what PublishToGroup would have given in place of an answer of PublishToNode.
func answerIn(shared *freshetv1.CallAnswer) Answer {
	if shared.Published != nil {
		shared.Published.Checksum -= shared.Call
		return Answer{Published: shared.Published}
	}
	refusal := shared.Refusal
	if refusal.GetCode() == uint32(codes.OK) {
		return Answer{Err: status.Error(codes.Unavailable, "the origin's answer is empty")}
	}
	trailer := metadata.Pairs(SequenceTrailer, strconv.FormatUint(refusal.Sequence, 10))
	if refusal.Now != nil {
		trailer.Set(ClockTrailer, fmt.Sprintf("%d %d", refusal.Now.Clock, refusal.Now.Milliseconds))
	}
	return Answer{Err: refusal.Err(), Trailer: trailer}
}

var errAnswered = errors.New("the call has had its one answer")

// exchange is the Caller of a single request.
type exchange struct {
	request *freshetv1.PublishToGroupRequest
	answer  Answer
}

func (e *exchange) Next() *freshetv1.PublishToGroupRequest {
	request := e.request
	if request == nil {
		return nil
	}
	e.request = nil
	return &freshetv1.PublishToGroupRequest{
		Group: request.Group, Rows: request.Rows, Stamp: request.Stamp, After: request.After, PassOn: request.PassOn,
		Expires: request.Expires, LifetimeMs: request.LifetimeMs, TakesRefusals: request.TakesRefusals,
	}
}

func (e *exchange) Take(answer Answer) error {
	e.answer = answer
	return errAnswered
}
