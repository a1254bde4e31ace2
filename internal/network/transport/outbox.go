package transport

import (
	"bufio"
	"context"
	"errors"
	"net"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

const (
	// maxQueuedBytes is where an outbox starts to drop. Raft's own flow control normally stops far short.
	maxQueuedBytes = 128 << 20
	redialPause    = 100 * time.Millisecond
	// recordBytes is the most data in a record of TLS.
	recordBytes = 16 << 10
)

// outbox holds what waits for one connection. While there is none it holds
// nothing: Raft sends again whatever still matters.
//
// Waking another goroutine costs as much as sending a message. So whoever flushes the outbox writes to the
// connection itself, and leaves to the outbox's own goroutine, the pump, only what is large or would have to wait.
type outbox struct {
	wakePump chan struct{}

	mu       sync.Mutex
	sender   *sender // nil while there is no connection
	messages []group.Message
	bytes    int
}

// sender is the sending end of one connection.
type sender struct {
	secured net.Conn
	socket  *socket
	pulses  pulseWatch

	// turn is held to take messages from the outbox and write them, so that they keep their order.
	turn sync.Mutex
	// records keeps its first error, so only its Flush needs checking.
	records *bufio.Writer
	// mayWait says that the pump has the turn.
	mayWait bool
}

func newOutbox() *outbox { return &outbox{wakePump: make(chan struct{}, 1)} }

// put reports whether the outbox was empty, and now needs a flush.
func (o *outbox) put(message group.Message) (isFirst bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.sender == nil || o.bytes >= maxQueuedBytes {
		return false
	}
	o.messages = append(o.messages, message)
	o.bytes += message.Size()
	return len(o.messages) == 1
}

// flush sends the messages, or has the pump do so. It never waits for the network.
func (o *outbox) flush() {
	o.mu.Lock()
	s, messages := o.sender, o.messages
	if s == nil || o.bytes > transferBytes || !s.turn.TryLock() {
		o.mu.Unlock()
		signal(o.wakePump)
		return
	}
	o.messages, o.bytes = nil, 0
	o.mu.Unlock()
	defer s.turn.Unlock()
	if s.encode(messages) != nil || !s.socket.tryDrain() {
		signal(o.wakePump)
	}
}

// take empties the outbox, and says over which connection it may fill again.
func (o *outbox) take(next *sender) []group.Message {
	o.mu.Lock()
	defer o.mu.Unlock()
	messages := o.messages
	o.messages, o.bytes, o.sender = nil, 0, next
	return messages
}

func (t *Transport) keepSending(ctx context.Context, node, address string, o *outbox) {
	var reported refusal
	for {
		connection, _, err := t.dial(ctx, node, address, messagesPath, url.Values{}, silence)
		if err == nil {
			err = o.pump(connection)
			t.options.Log.Debug("lost a connection to an origin node", "node", node, "error", err)
		} else if r, ok := errors.AsType[refusal](err); ok && r != reported {
			reported = r
			t.options.Log.Error("cannot talk with an origin node", "node", node, "address", address, "error", r)
		}
		if !clock.Sleep(ctx, redialPause) {
			return
		}
	}
}

// pump sends until the connection fails, and closes it.
func (o *outbox) pump(connection deadlineConn) error {
	defer connection.Close()
	defer o.take(nil)
	s := &sender{secured: connection.Conn, socket: connection.socket, pulses: pulseWatch{connection: connection.Conn}}
	s.records = bufio.NewWriterSize(s, recordBytes)
	s.socket.cork()
	s.pulses.setOwed(false)
	broken := make(chan error, 1)
	go func() {
		broken <- s.pulses.run()
		connection.Close() // which ends a write that is stuck
	}()
	keepAlive := time.NewTicker(keepAliveEvery)
	defer keepAlive.Stop()
	for withPulse := false; ; {
		if err := s.sendAll(o, withPulse); err != nil {
			return err
		}
		select {
		case <-o.wakePump:
			withPulse = false
		case <-keepAlive.C:
			withPulse = true
		case err := <-broken:
			return err
		}
	}
}

// sendAll returns once the kernel has all that was in the outbox, and all that a flush left unsent.
func (s *sender) sendAll(o *outbox, withPulse bool) error {
	s.turn.Lock()
	defer s.turn.Unlock()
	s.mayWait = true
	defer func() { s.mayWait = false }()
	if withPulse {
		_ = writeFrame(s.records, nil, false)
	}
	if err := s.encode(o.take(s)); err != nil {
		return err
	}
	return s.socket.drain(0)
}

func (s *sender) encode(messages []group.Message) error {
	burst := 0
	for i, message := range messages {
		burst += message.Size()
		isContinued := i+1 < len(messages) && burst+messages[i+1].Size() <= burstBytes
		if !isContinued {
			burst = 0
		}
		_ = writeFrame(s.records, message.Encode(), isContinued)
	}
	return s.records.Flush()
}

// Write encrypts data into the socket. The pump drains that as it goes, so that a dense layer is not copied whole.
func (s *sender) Write(data []byte) (written int, err error) {
	for piece := range slices.Chunk(data, transferBytes) {
		s.pulses.setOwed(true)
		n, err := s.secured.Write(piece)
		written += n
		if err == nil && s.mayWait {
			err = s.socket.drain(transferBytes)
		}
		if err != nil {
			return written, err
		}
	}
	return written, nil
}
