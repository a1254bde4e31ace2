package transport

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
)

// After a cut, a new connection is far quicker than TCP's own retries. So a receiver answers whatever it is sent with
// a pulse, and a sender hangs up when one is overdue. Nodes that share no group then have next to nothing to say.
const (
	// pulseWithin is how soon a receiver answers, and silence how long a sender waits for that.
	pulseWithin = 500 * time.Millisecond
	silence     = 2 * time.Second
	// A sender pulses every keepAliveEvery, so that its receiver can close a connection that has been silent for abandonedAfter.
	keepAliveEvery = 10 * time.Second
	abandonedAfter = 3 * keepAliveEvery
)

// pulseWatch is the sender's part. Its connection has a deadline for reading while a pulse is owed.
type pulseWatch struct {
	connection net.Conn

	mu     sync.Mutex
	isOwed bool
}

// setOwed(true) must precede the write that calls for the pulse.
func (w *pulseWatch) setOwed(isOwed bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	// Setting a deadline fails only on a closed connection, which the read then reports.
	if !isOwed {
		_ = w.connection.SetReadDeadline(time.Time{})
	} else if !w.isOwed {
		_ = w.connection.SetReadDeadline(time.Now().Add(silence))
	}
	w.isOwed = isOwed
}

// run returns once a pulse is overdue, or the connection has failed.
func (w *pulseWatch) run() error {
	var pulses [4 * headerBytes]byte
	for {
		if _, err := w.connection.Read(pulses[:]); err != nil {
			return err
		}
		w.setOwed(false)
	}
}

// pulser is the receiver's part. It reads a connection, and answers with pulses.
type pulser struct {
	connection net.Conn
	// arrived has a token if bytes have come since the last pulse.
	arrived   chan struct{}
	isReading atomic.Bool
}

func (p *pulser) Read(into []byte) (int, error) {
	p.isReading.Store(true)
	defer p.isReading.Store(false)
	defer signal(p.arrived)
	return p.connection.Read(into)
}

// run returns once the connection has failed. A node that is too busy to read goes on with its pulses, since the network is not to blame.
func (p *pulser) run() {
	for {
		if p.isReading.Load() {
			<-p.arrived
		}
		time.Sleep(clock.UntilTick(pulseWithin))
		select {
		case <-p.arrived:
		default:
		}
		if p.connection.SetDeadline(time.Now().Add(abandonedAfter)) != nil || writeFrame(p.connection, nil, false) != nil {
			return
		}
	}
}

// signal leaves a token in a channel that has room for one.
func signal(tokens chan<- struct{}) {
	select {
	case tokens <- struct{}{}:
	default:
	}
}
