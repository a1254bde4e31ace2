package link

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/network/trust"
)

// cipher is the TLS of one socket.
//
// A record costs 22 bytes whatever its size. So frames gather in the clear until
// they fill a turn, and are encrypted together.
type cipher struct {
	conn   *tls.Conn
	below  *underside
	holder trust.Identity // of the other end's certificate
	clear  bytes.Buffer
}

// underside is a socket as TLS sees it.
type underside struct {
	net.Conn // for its addresses
	reader   io.Reader
	ration   trust.Ration

	mu sync.Mutex
	// write is where records go. It is nil unless a write is expected: the reading
	// goroutine has no turn, so an alert that it raises just ends the connection.
	write func([]byte) (int, error)
}

func (u *underside) Read(p []byte) (int, error) { return u.ration.Below(u.reader, p) }

func (u *underside) Write(p []byte) (int, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.write == nil {
		return 0, errors.New("TLS wrote out of turn")
	}
	return u.write(p)
}

func (u *underside) writeWith(write func([]byte) (int, error)) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.write = write
}

// Close leaves the descriptor to the socket, which has yet to read its counters.
func (u *underside) Close() error { return nil }

// secure makes a handshake as tls.Client or tls.Server.
func (s *socket) secure(as func(net.Conn, *tls.Config) *tls.Conn, credentials *trust.Credentials) (err error) {
	config := credentials.Config()
	config.ServerName = trust.AnyNode // vouch checks the rest
	// A post-quantum key share would double the handshake, which must fit a sender's floor.
	config.CurvePreferences = []tls.CurveID{tls.X25519, tls.CurveP256}
	below := &underside{Conn: s.conn, reader: s, write: s.Write}
	defer below.writeWith(nil)
	s.cipher = &cipher{conn: as(below, config), below: below}
	s.cipher.holder, err = trust.Handshake(s.ctx, s.cipher.conn)
	below.ration.Renew()
	return err
}

func (c *cipher) Read(p []byte) (int, error) { return c.below.ration.Above(c.conn, p) }

func (c *cipher) Write(p []byte) (int, error) { return c.conn.Write(p) }

// sayHello sends a hello, in turns of its own.
func (s *socket) sayHello(own hello) error {
	if s.cipher != nil {
		s.cipher.below.writeWith(s.Write)
		defer s.cipher.below.writeWith(nil)
	}
	return own.writeTo(s.stream())
}

// endGreeting gives a proven peer a buffer, without which TLS would make a system call for each record.
func (c *cipher) endGreeting() {
	if c != nil {
		c.below.reader = bufio.NewReaderSize(c.below.reader, batch)
	}
}

// vouch returns an error unless the other end's certificate bears out who it says that it is.
func (s *socket) vouch(identity replica.Identity) error {
	if s.cipher == nil {
		return nil
	}
	return s.cipher.holder.Covers(trust.Role(identity.Role.String()), identity.Site, identity.Name)
}

// stream is where all is read, and where sayHello writes.
func (s *socket) stream() io.ReadWriter {
	if s.cipher == nil {
		return s
	}
	return s.cipher
}

// queue is where frames are written.
func (s *socket) queue() *bytes.Buffer {
	if s.cipher == nil {
		return &s.outbox
	}
	return &s.cipher.clear
}

// queued is how many bytes wait for a turn, encrypted or not.
func (s *socket) queued() int {
	if s.cipher == nil {
		return s.outbox.Len()
	}
	return s.outbox.Len() + s.cipher.clear.Len()
}

// encryptAndFlush hands the kernel at most limit bytes of what is queued.
func (s *socket) encryptAndFlush(limit int) error {
	if c := s.cipher; c != nil && c.clear.Len() > 0 {
		c.below.writeWith(s.outbox.Write)
		_, err := c.clear.WriteTo(c.conn)
		c.below.writeWith(nil)
		if err != nil {
			return err
		}
	}
	return s.flush(limit)
}
