// Package cork lets a TLS connection make one system call for each write.
// By itself TLS makes one for each record of 16 KiB, and most writes are several.
package cork

import (
	"bytes"
	"cmp"
	"io"
	"net"
	"sync"

	"github.com/larkfeed/freshet/internal/machine/spare"
)

// MostBytes is the most data that goes into one system call.
const MostBytes = 256 << 10

var recordBuffers spare.Pool[bytes.Buffer]

// Conn is a socket beneath TLS, which can hold back the records that are written to it.
type Conn struct {
	net.Conn
	mu   sync.Mutex    // since reading can raise an alert
	held *bytes.Buffer // nil unless corked
}

// Gather writes p to the TLS connection that lies on this socket. It must not run beside itself.
func (c *Conn) Gather(secured io.Writer, p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		c.cork()
		n, failure := secured.Write(p[written:min(written+MostBytes, len(p))])
		written, err = written+n, cmp.Or(failure, c.uncork())
	}
	return written, err
}

func (c *Conn) cork() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = recordBuffers.Get()
	if c.held == nil {
		c.held = new(bytes.Buffer)
	}
}

func (c *Conn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held != nil {
		return c.held.Write(p)
	}
	return c.Conn.Write(p)
}

func (c *Conn) uncork() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, err := c.held.WriteTo(c.Conn)
	c.held.Reset()
	recordBuffers.Put(c.held, c.held.Cap())
	c.held = nil
	return err
}
