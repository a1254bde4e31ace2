package port

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"

	"google.golang.org/grpc/peer"

	"github.com/larkfeed/freshet/internal/feeding/freeze"
	"github.com/larkfeed/freshet/internal/network/admission"
	"github.com/larkfeed/freshet/internal/network/cork"
	"github.com/larkfeed/freshet/internal/network/trust"
)

// connection is an accepted socket, and its place among the port's limits.
//
// It begins as unproven, and HTTP's stay so. With its first permitted gRPC call it becomes a
// client's, which no number of unproven connections can push out. Once it carries a feed or
// Raft it leaves both pools, so no client can push it out.
type connection struct {
	net.Conn
	// transport is Conn as it is read and written. It changes only before a branch takes the connection.
	transport net.Conn
	port      *Port
	// ration is nil without TLS, and under the HTTP of an origin node.
	ration *trust.Ration
	// abandon ends the wait for a branch to take it.
	abandon context.CancelFunc
	// clock is for CallerClock.
	clock freeze.Clock

	mu     sync.Mutex
	slot   admission.Slot[*connection]
	proven bool
	closed bool
}

// CallerClock returns what the node remembers of the clock of a call's caller. That lasts as long as the connection.
func CallerClock(call context.Context) *freeze.Clock {
	from, _ := peer.FromContext(call)
	if client, isDirect := from.AuthInfo.(directCaller); isDirect {
		return &client.clock
	}
	return &from.AuthInfo.(caller).connection.clock
}

// connections holds a port's connections to their limits.
type connections struct {
	unproven, clients *admission.Pool[*connection]
}

func newConnections() connections {
	unproven, clients := admission.ConnectionLimits()
	return connections{
		unproven: admission.NewPool(unproven, func(c *connection) { c.Evict(admission.IdleConnections) }),
		clients:  admission.NewPool(clients, func(c *connection) { c.Evict(admission.IdleConnections) }),
	}
}

// join moves the connection to a pool.
func (c *connection) join(pool *admission.Pool[*connection]) {
	// Add may close another connection, which takes that one's lock. So it comes before ours.
	slot := pool.Add(c)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.slot.Release()
	c.slot = slot
	if c.closed {
		slot.Release()
	}
}

// exempt takes the connection out of its pool. Its caller is a node, whatever its address says from now on.
func (c *connection) exempt() {
	c.port.admitted.remove(c)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.slot.Release()
}

// used notes that a client has made a permitted call, or that one of its streams has moved.
func (c *connection) used() {
	c.mu.Lock()
	first := !c.proven
	c.proven = true
	c.slot.Touch()
	c.mu.Unlock()
	if first {
		c.join(c.port.connections.clients)
	}
}

func (c *connection) Read(into []byte) (int, error) {
	if c.ration == nil {
		return c.transport.Read(into)
	}
	return c.ration.Below(c.transport, into)
}

func (c *connection) Write(from []byte) (int, error) { return c.transport.Write(from) }

// rationed is a TLS connection whose data renews the ration of the socket below it.
type rationed struct {
	*tls.Conn
	ration *trust.Ration
}

func (r rationed) Read(into []byte) (int, error) { return r.ration.Above(r.Conn, into) }

func (c *connection) Close() error {
	c.port.admitted.remove(c)
	c.mu.Lock()
	c.closed = true
	c.slot.Release()
	c.mu.Unlock()
	return c.Conn.Close()
}

// Evict implements [admission.Client].
func (c *connection) Evict(excess admission.Excess) {
	c.port.evictions.note(excess, c.RemoteAddr())
	c.abandon()
	_ = c.Close()
}

// connectionOf finds the connection under what a branch was given.
func connectionOf(served net.Conn) *connection {
	switch served := served.(type) {
	case gathering:
		return connectionOf(served.Conn)
	case rationed:
		return connectionOf(served.Conn)
	case *tls.Conn:
		return connectionOf(served.NetConn())
	case *cork.Conn:
		return connectionOf(served.Conn)
	case deadlineConn:
		return connectionOf(served.Conn)
	}
	return served.(*connection)
}

// exemptRaft is told of each change in an HTTP connection. Only Raft takes one over, after checking its caller.
func exemptRaft(served net.Conn, state http.ConnState) {
	if state == http.StateHijacked {
		connectionOf(served).exempt()
	}
}
