package direct

import (
	"context"
	"errors"
	"os"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/machine/spare"
)

// maxUnblockedBytes is the largest request that the socket of an idle connection is sure to take without waiting.
const maxUnblockedBytes = 8 << 10

// Call is a request that has a connection to itself, until Finish. One goroutine at a time may use it.
//
// A caller that is in a hurry sends several calls, and then awaits each, which needs no other goroutine.
// Both steps are optional: Finish does whatever is left.
type Call struct {
	pool       *Pool
	connection *connection
	// sent says that the request has been written, and received is how much of header and body has come.
	sent     bool
	received int
	header   [HeaderBytes]byte
	body     []byte
	// buffer has the body, and is from bodies.
	buffer *[]byte
	// broken is why the connection is useless, if it is.
	broken error
}

// Send writes the request, unless that could block. It reports whether it did.
func (c *Call) Send() bool {
	if c.broken == nil && len(c.connection.frame) <= maxUnblockedBytes {
		c.broken = c.send()
	}
	return c.sent && c.broken == nil
}

// Await reads the answer to a request that was sent, and reports whether all of it has come.
// It waits until a time between earliest and latest. That leeway lets a run of calls share one timer.
func (c *Call) Await(earliest, latest time.Time) bool {
	deadline := c.connection.readDeadline
	if deadline.Before(earliest) || deadline.After(latest) {
		c.connection.readDeadline = latest
		c.broken = c.connection.SetReadDeadline(latest)
	}
	if c.broken != nil {
		return false
	}
	err := c.receive()
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		c.broken = err
	}
	return err == nil
}

// Finish ends the call. It returns at once if Await has succeeded. The error is ErrNoConnection, or the host's own gRPC status.
func (c *Call) Finish(ctx context.Context) (*freshetv1.LookupManyResponse, error) {
	if c.broken == nil && !c.answered() {
		c.complete(ctx)
	}
	if c.broken == nil && !c.answered() {
		// The context has ended, as when a hedge has won. Closing the connection would cost a slow host a handshake.
		// But it may take no other call until this answer is out of the way.
		go c.Finish(context.Background())
		return nil, ErrNoConnection
	}
	response, err := c.outcome()
	c.pool.giveBack(c.connection, c.broken == nil)
	return response, err
}

func (c *Call) outcome() (response *freshetv1.LookupManyResponse, refusal error) {
	if c.broken == nil {
		response, refusal, c.broken = c.parse()
	}
	if c.broken != nil {
		return nil, ErrNoConnection
	}
	return response, refusal
}

// complete goes on until the call is answered or broken, or the context ends. It leaves the connection with no deadline.
func (c *Call) complete(ctx context.Context) {
	c.broken = c.connection.SetDeadline(time.Now().Add(timeout))
	interrupted := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		_ = c.connection.SetDeadline(time.Now()) // if it is closed, that has interrupted the call too
		close(interrupted)
	})
	if c.broken == nil && !c.sent {
		c.broken = c.send()
	}
	var err error
	if c.broken == nil {
		err = c.receive()
	}
	if !stop() {
		<-interrupted
		if errors.Is(err, os.ErrDeadlineExceeded) {
			err = nil
		}
	}
	c.connection.readDeadline = time.Time{}
	c.broken = errors.Join(c.broken, err, c.connection.SetDeadline(time.Time{}))
}

func (c *Call) send() error {
	c.sent = true
	_, err := c.connection.Write(c.connection.frame)
	return err
}

func (c *Call) answered() bool { return c.received == HeaderBytes+len(c.body) }

// receive goes on from where an earlier one ran out of time.
func (c *Call) receive() error {
	for c.received < HeaderBytes {
		count, err := c.connection.Read(c.header[c.received:])
		c.received += count
		if c.received == HeaderBytes {
			err = c.makeBody()
		}
		if err != nil {
			return err
		}
	}
	for !c.answered() {
		count, err := c.connection.Read(c.body[c.received-HeaderBytes:])
		c.received += count
		if err != nil && !c.answered() {
			return err
		}
	}
	return nil
}

func (c *Call) makeBody() error {
	valueBytes, size := Sizes(c.header[:])
	if valueBytes != refused {
		size += valueBytes
	}
	if size > freshetv1.MaxMessageBytes {
		return errors.New("an answer is too large")
	}
	c.buffer = bodies.Get()
	if c.buffer == nil || len(*c.buffer) < size {
		c.buffer = new(make([]byte, max(size+size/8, leastBody))) // the next answer may be a little larger
	}
	c.body = (*c.buffer)[:size]
	return nil
}

// parse returns the host's answer or its refusal. After any other error the connection is useless.
func (c *Call) parse() (_ *freshetv1.LookupManyResponse, refusal, err error) {
	valueBytes, _ := Sizes(c.header[:])
	if valueBytes == refused {
		reason := status.New(codes.Unknown, "").Proto()
		if err := proto.Unmarshal(c.body, reason); err != nil {
			return nil, nil, err
		}
		if reason.Code == int32(codes.OK) {
			return nil, nil, errors.New("a refusal has no code")
		}
		return nil, status.ErrorProto(reason), nil
	}
	response := new(freshetv1.LookupManyResponse)
	err = proto.Unmarshal(c.body[valueBytes:], response)
	response.Values = c.body[:valueBytes]
	return response, nil, err
}

const leastBody = 4 << 10

var bodies spare.Pool[[]byte]

// Recycle offers the values of a finished call, which nothing may use any more, as memory for a later answer.
func (c *Call) Recycle() {
	bodies.Put(c.buffer, len(*c.buffer))
	c.buffer, c.body = nil, nil
}
