package direct

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/rawio"
	"github.com/larkfeed/freshet/internal/network/reach"
	"github.com/larkfeed/freshet/internal/network/trust"
)

const (
	// mostConnections is for one client and one host.
	mostConnections = 16
	// timeout bounds a dial or a call. After a cut, TCP would not try again for up to two minutes.
	timeout = 5 * time.Second
	// dialRest follows a dial that failed.
	dialRest = 5 * time.Second
	// readAhead lets one system call take many TLS records.
	readAhead = 64 << 10
)

// ErrNoConnection says that no connection was idle, or that it broke. The call should go by gRPC.
var ErrNoConnection = errors.New("no direct connection")

// Target is a host, and what it must prove to be.
type Target struct {
	Address, Region string
	// Credentials is nil without TLS.
	Credentials *trust.Credentials
	ClusterID   func() string
	// Dial is nil for plain TCP.
	Dial func(ctx context.Context, address string) (net.Conn, error)
}

func (t Target) connect(ctx context.Context) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if t.Dial != nil {
		return t.Dial(ctx, t.Address)
	}
	return reach.Dial(ctx, new(net.Dialer), t.Address)
}

// Pool is a client's connections to one host. It is safe for concurrent use, and a nil Pool never has any.
//
// No call waits for a connection. A pool grows in the background, and only after the host has answered by gRPC.
// So gRPC alone deals with bursts, and with a host that is down, distrusted or in another site.
type Pool struct {
	target Target
	// life ends with Close, which closes every connection.
	life context.Context
	end  context.CancelFunc

	mu   sync.Mutex
	idle []*connection
	open int
	// dialling is also set during the rest after a failure.
	dialling bool
}

// NewPool returns a pool with no connections.
func NewPool(target Target) *Pool {
	life, end := context.WithCancel(context.Background())
	return &Pool{target: target, life: life, end: end}
}

// Close ends all connections and their calls.
func (p *Pool) Close() {
	if p != nil {
		p.end()
	}
}

// Grow adds a connection in the background, if there is room. The host has just answered for the table.
func (p *Pool) Grow(table string) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.dialling || p.open >= mostConnections || !takeDescriptor(p.open) {
		return
	}
	p.dialling = true
	go func() {
		c, err := p.dial(table)
		if err != nil {
			giveDescriptorBack()
			time.Sleep(dialRest)
		} else {
			context.AfterFunc(c.life, giveDescriptorBack)
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		p.dialling = false
		if err == nil {
			p.open++
			p.idle = append(p.idle, c)
		}
	}()
}

// Begin returns a call on an idle connection, or nil if there is none. Nothing is sent yet.
func (p *Pool) Begin(request *freshetv1.LookupManyRequest) *Call {
	if p == nil {
		return nil
	}
	c := p.take()
	if c == nil {
		return nil
	}
	return p.newCall(c, request)
}

func (p *Pool) newCall(c *connection, request *freshetv1.LookupManyRequest) *Call {
	call := &Call{pool: p, connection: c}
	c.frame = append(c.frame[:0], make([]byte, HeaderBytes)...)
	c.frame, call.broken = Finish(append(c.frame, p.target.ClusterID()...), request)
	return call
}

// LookupMany makes a whole call. The error is ErrNoConnection, or the host's own gRPC status.
func (p *Pool) LookupMany(ctx context.Context, request *freshetv1.LookupManyRequest) (*freshetv1.LookupManyResponse, error) {
	call := p.Begin(request)
	if call == nil {
		return nil, ErrNoConnection
	}
	return call.Finish(ctx)
}

func (p *Pool) take() *connection {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle) == 0 {
		return nil
	}
	c := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	return c
}

func (p *Pool) giveBack(c *connection, usable bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if usable {
		p.idle = append(p.idle, c)
		return
	}
	c.close()
	p.open--
}

func (p *Pool) dial(table string) (*connection, error) {
	socket, err := p.target.connect(p.life)
	if err != nil {
		return nil, err
	}
	socket = rawio.Wrap(socket)
	life, end := context.WithCancel(p.life)
	context.AfterFunc(life, func() { _ = socket.Close() })
	c := &connection{Conn: buffered{socket, bufio.NewReaderSize(socket, readAhead)}, life: life, close: end}
	if err := p.greet(life, c, table); err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

type buffered struct {
	net.Conn
	reader *bufio.Reader
}

func (b buffered) Read(into []byte) (int, error) { return b.reader.Read(into) }

type connection struct {
	net.Conn
	// life ends with close, or with the pool.
	life  context.Context
	close func()
	// frame is the last request, kept for its memory.
	frame []byte
	// readDeadline is the one that the last call has left in force, or zero.
	readDeadline time.Time
}

// greet ends with a lookup of no rows. A host judges its caller's clock anew on each connection,
// and if that is fast the first call waits for a proof of freshness. No real lookup should wait for that.
func (p *Pool) greet(ctx context.Context, c *connection, table string) error {
	target := p.target
	if err := c.SetDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	if target.Credentials != nil {
		config := target.Credentials.Config()
		config.ServerName = trust.Host.ServerName()
		config.NextProtos = []string{Protocol}
		secured := tls.Client(c.Conn, config)
		holder, err := trust.Handshake(ctx, secured)
		if err != nil {
			return err
		}
		if holder.Site != target.Region {
			return errors.New("the certificate is for another region")
		}
		c.Conn = secured
	}
	if _, err := io.WriteString(c, Preface); err != nil {
		return err
	}
	empty := &freshetv1.LookupManyRequest{Tables: []string{table}, Counts: []uint32{0}}
	SetCallerClocks(empty, time.Now())
	call := p.newCall(c, empty)
	call.complete(context.Background()) // Close ends it by closing the socket
	_, err := call.outcome()
	return err
}
