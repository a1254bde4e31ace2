package port

import (
	"bytes"
	"cmp"
	"net"
	"sync"
)

// gathering is a TLS connection that makes one system call for each write.
// By itself TLS makes one for each record of 16 KiB, and most answers are several.
type gathering struct {
	rationed
	below *corked
}

// gatherBytes bounds a buffer of records.
const gatherBytes = 256 << 10

var recordBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Write must not run beside itself, and gRPC has one writer.
func (g gathering) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		g.below.cork()
		n, failure := g.Conn.Write(p[written:min(written+gatherBytes, len(p))])
		written, err = written+n, cmp.Or(failure, g.below.uncork())
	}
	return written, err
}

// Close says no goodbye, which would wait behind a write that is stuck.
func (g gathering) Close() error { return g.below.Close() }

// corked is a socket that can hold back what is written.
type corked struct {
	net.Conn
	mu   sync.Mutex    // since reading can raise an alert
	held *bytes.Buffer // nil unless corked
}

func (c *corked) cork() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = recordBuffers.Get().(*bytes.Buffer)
}

func (c *corked) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held != nil {
		return c.held.Write(p)
	}
	return c.Conn.Write(p)
}

func (c *corked) uncork() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, err := c.held.WriteTo(c.Conn)
	c.held.Reset()
	recordBuffers.Put(c.held)
	c.held = nil
	return err
}
