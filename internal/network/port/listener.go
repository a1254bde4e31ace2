package port

import (
	"context"
	"fmt"
	"net"
	"sync"
)

// listener is a port's socket, with the filter that has the kernel ignore some callers; see filter.go.
type listener struct {
	*net.TCPListener

	mu sync.Mutex
	// deaf gets the callers that are ignored. It is nil while there is no filter.
	deaf   net.Listener
	closed bool
	// failure is why the last filter is not in force.
	failure error
}

// listenTCP listens without keep-alive probes or multipath options, which are bytes that no budget has allowed.
func listenTCP(address string) (*listener, error) {
	config := net.ListenConfig{KeepAlive: -1, Control: limitAnswersToSYNs}
	config.SetMultipathTCP(false)
	socket, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return &listener{TCPListener: socket.(*net.TCPListener)}, nil
}

// setFilter replaces the filter. After an error there is none, since the last may shut out callers that now belong here.
func (l *listener) setFilter(f filter) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return nil
	}
	if l.failure = l.steer(f); l.failure != nil {
		l.closeDeaf()
	}
	return l.failure
}

// removeFilter has every caller answered. The reason is nil if that is as it should be.
func (l *listener) removeFilter(reason error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closeDeaf()
	l.failure = reason
}

// closeDeaf leaves the kernel one listener to choose, whatever the filter says.
func (l *listener) closeDeaf() {
	if l.deaf != nil {
		_ = l.deaf.Close() // it has no connections
		l.deaf = nil
	}
}

// trouble says if callers that should be ignored are answered.
func (l *listener) trouble() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failure == nil {
		return nil
	}
	return fmt.Errorf("cannot ignore callers of other sites, so refusing them can take a link past its budget: block them in a firewall (%w)", l.failure)
}

func (l *listener) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closeDeaf()
	l.closed = true
	return l.TCPListener.Close()
}
