package transport

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/url"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

const (
	// maxQueuedBytes is where an outbox starts to drop. Raft's own flow control normally stops far short.
	maxQueuedBytes = 128 << 20
	redialPause    = 100 * time.Millisecond
)

// outbox holds what waits for one connection. While there is none it holds
// nothing: Raft sends again whatever still matters.
type outbox struct {
	wake chan struct{}
	// writeBytes is how much is gathered for one write.
	writeBytes int

	mu        sync.Mutex
	connected bool
	messages  []group.Message
	bytes     int
}

func newOutbox(writeBytes int) *outbox {
	return &outbox{wake: make(chan struct{}, 1), writeBytes: writeBytes}
}

func (o *outbox) put(message group.Message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.connected && o.bytes < maxQueuedBytes {
		o.messages, o.bytes = append(o.messages, message), o.bytes+message.Size()
		select {
		case o.wake <- struct{}{}:
		default:
		}
	}
}

// take empties the outbox, and says whether it may fill again.
func (o *outbox) take(connected bool) []group.Message {
	o.mu.Lock()
	defer o.mu.Unlock()
	messages := o.messages
	o.messages, o.bytes, o.connected = nil, 0, connected
	return messages
}

func (t *Transport) keepSending(ctx context.Context, node, address string, o *outbox) {
	var reported refusal
	for {
		connection, reader, err := t.dial(ctx, node, address, messagesPath, url.Values{}, silence)
		if err == nil {
			err = o.pump(connection, reader)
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
func (o *outbox) pump(connection net.Conn, pulses io.Reader) error {
	broken := make(chan error, 1)
	go func() {
		_, err := io.Copy(io.Discard, pulses)
		connection.Close() // which ends a write that is stuck
		broken <- err
	}()
	defer connection.Close()
	defer o.take(false)
	pulse := time.NewTicker(pulseEvery)
	defer pulse.Stop()
	// The buffer keeps its first error, so only Flush needs checking.
	buffer := bufio.NewWriterSize(connection, o.writeBytes)
	for {
		for _, message := range o.take(true) {
			_ = writeFrame(buffer, message.Encode())
		}
		if err := buffer.Flush(); err != nil {
			return err
		}
		select {
		case <-o.wake:
		case <-pulse.C:
			_ = writeFrame(buffer, nil)
		case err := <-broken:
			return err
		}
	}
}
