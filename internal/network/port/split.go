package port

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/larkfeed/freshet/internal/network/cork"
	"github.com/larkfeed/freshet/internal/network/direct"
	"github.com/larkfeed/freshet/internal/network/rawio"
	"github.com/larkfeed/freshet/internal/network/trust"
)

// How a TLS handshake begins, and gRPC without TLS.
const (
	handshakeRecord = 0x16
	grpcPreface     = "PRI"
)

// accept hands each new connection to its branch, until the listener is closed.
func (p *Port) accept(ctx context.Context) error {
	var sorting sync.WaitGroup
	defer sorting.Wait()
	for {
		conn, err := p.listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil {
			time.Sleep(50 * time.Millisecond) // out of descriptors or memory, which passes
			continue
		}
		p.accepted.Add(1)
		waiting, abandon := context.WithTimeout(ctx, openingTimeout)
		accepted := &connection{Conn: conn, transport: conn, port: p, abandon: abandon}
		accepted.join(p.connections.unproven)
		sorting.Go(func() {
			defer abandon()
			if !p.handOver(waiting, conn, accepted) {
				_ = accepted.Close()
			}
		})
	}
}

// keepAlive has a firewall remember an idle connection, whatever client made it. Only feeds come from other sites, and they ping instead.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 30 * time.Second, Interval: 30 * time.Second, Count: 20}

// handOver reports whether a branch took the connection.
func (p *Port) handOver(ctx context.Context, conn *net.TCPConn, accepted *connection) bool {
	keep := context.AfterFunc(ctx, func() { _ = conn.Close() })
	to, served, err := p.sort(ctx, conn, accepted)
	if !keep() || err != nil || to != p.feeds && conn.SetKeepAliveConfig(keepAlive) != nil {
		return false
	}
	if to == p.probes && conn.SetWriteBuffer(probeBuffer) != nil || to == p.web && accepted.ration != nil && conn.SetWriteBuffer(webBuffer) != nil {
		return false
	}
	select {
	case to.conns <- served:
		if to == p.feeds {
			accepted.exempt() // package link has a limit of its own for feeds that have yet to say who they are
		}
		return true
	case <-to.closed:
	case <-ctx.Done():
	}
	return false
}

// sort finds a connection's branch, and returns the connection as that branch should see it.
func (p *Port) sort(ctx context.Context, conn *net.TCPConn, accepted *connection) (*branch, net.Conn, error) {
	first, err := peek(conn)
	if err != nil {
		return nil, nil, err
	}
	if first[0] == FeedByte {
		return p.feeds, conn, nil
	}
	if err := p.refuseElsewhere(ctx, conn, accepted, first); err != nil {
		return nil, nil, err
	}
	switch {
	case first[0] == handshakeRecord && p.guard.Credentials != nil:
		return p.secure(ctx, accepted)
	case string(first[:]) == grpcPreface:
		p.spareScheduler(accepted)
		return p.rpc, deadlineConn{accepted, stallTimeout}, nil
	case string(first[:]) == direct.Preface && p.Direct != nil:
		p.spareScheduler(accepted)
		return p.direct.branch, deadlineConn{accepted, stallTimeout}, nil
	case p.guard.Credentials != nil:
		return p.probes, &terse{Conn: accepted}, nil
	}
	return p.web, accepted, nil
}

// secure answers a TLS handshake.
func (p *Port) secure(ctx context.Context, conn *connection) (*branch, net.Conn, error) {
	config := p.guard.Credentials.Config()
	// A health probe has no certificate, and others without one should be told what they lack.
	config.ClientAuth = tls.VerifyClientCertIfGiven
	// Whoever can do with HTTP/1.1 gets it, which leaves HTTP/2 to gRPC.
	config.NextProtos = []string{"http/1.1", "h2"}
	if p.Direct != nil {
		config.NextProtos = append(config.NextProtos, direct.Protocol)
	}
	below := &cork.Conn{Conn: conn}
	secured := tls.Server(below, config)
	conn.ration = new(trust.Ration)
	holder, err := trust.Handshake(ctx, secured)
	if err != nil {
		if trust.Distrusted(err) {
			p.guard.refused(conn.RemoteAddr().String(), err)
		}
		return nil, nil, err
	}
	conn.ration.Renew()
	served := rationed{secured, conn.ration}
	switch {
	case secured.ConnectionState().NegotiatedProtocol == "h2":
		below.Conn = deadlineConn{conn, stallTimeout}
		p.spareScheduler(conn)
		return p.rpc, gathering{served, below}, nil
	case secured.ConnectionState().NegotiatedProtocol == direct.Protocol:
		below.Conn = deadlineConn{conn, stallTimeout}
		p.spareScheduler(conn)
		return p.direct.branch, gathering{served, below}, nil
	case holder.Role == trust.Origin: // Raft takes the connection over, and needs TLS itself
		conn.ration = nil
		return p.web, secured, nil
	case holder.Role == anyone:
		return p.probes, &terse{Conn: served}, nil
	}
	return p.web, served, nil
}

// spareScheduler has a node that answers lookups use a connection by way of package rawio. Such a node is idle between
// small calls, and a few dozen of those a second would keep the runtime's monitor thread polling.
func (p *Port) spareScheduler(conn *connection) {
	if p.Direct != nil {
		conn.transport = rawio.Wrap(conn.Conn)
	}
}

// peek waits for a connection's first bytes and leaves them in the kernel, so
// that whoever serves it gets the bare socket.
func peek(conn *net.TCPConn) (first [3]byte, err error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return first, err
	}
	var failure error
	err = raw.Read(func(fd uintptr) (done bool) {
		n, _, err := unix.Recvfrom(int(fd), first[:], unix.MSG_PEEK)
		switch {
		case errors.Is(err, unix.EAGAIN):
			return false
		case err != nil:
			failure = err
		case n == 0:
			failure = io.EOF
		}
		return failure != nil || n == len(first)
	})
	return first, errors.Join(err, failure)
}

// branch is a net.Listener for one kind of connection.
type branch struct {
	address net.Addr
	conns   chan net.Conn
	closed  chan struct{}
	once    sync.Once
}

func newBranch(address net.Addr) *branch {
	return &branch{address: address, conns: make(chan net.Conn), closed: make(chan struct{})}
}

func (b *branch) Accept() (net.Conn, error) {
	select {
	case conn := <-b.conns:
		return conn, nil
	case <-b.closed:
		return nil, net.ErrClosed
	}
}

func (b *branch) Close() error {
	b.once.Do(func() { close(b.closed) })
	return nil
}

func (b *branch) Addr() net.Addr { return b.address }
