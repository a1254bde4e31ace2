package rawio

import (
	"io"
	"net"
	"syscall"
)

// mostBytes keeps each system call short, since the garbage collector cannot stop a thread that is in one.
const mostBytes = 512 << 10

// Wrap returns a TCP connection that uses Read and Write, for one reader and one writer at a time. Any other kind stays as it is.
func Wrap(conn net.Conn) net.Conn {
	socket, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return conn
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return conn
	}
	wrapped := &wrapper{Conn: conn, raw: raw}
	wrapped.reading.attempt = wrapped.reading.read
	wrapped.writing.attempt = wrapped.writing.write
	return wrapped
}

type wrapper struct {
	net.Conn
	raw              syscall.RawConn
	reading, writing operation
}

// operation is the state of one Read or Write. It is used again, so that they allocate nothing.
type operation struct {
	// attempt reports false if the socket is not ready.
	attempt func(descriptor uintptr) (done bool)
	bytes   []byte
	moved   int
	err     error
}

func (c *wrapper) Read(into []byte) (int, error)  { return c.reading.run(c.raw.Read, into) }
func (c *wrapper) Write(from []byte) (int, error) { return c.writing.run(c.raw.Write, from) }

func (o *operation) run(whenReady func(attempt func(uintptr) bool) error, bytes []byte) (int, error) {
	if len(bytes) == 0 {
		return 0, nil
	}
	*o = operation{attempt: o.attempt, bytes: bytes}
	err := whenReady(o.attempt)
	o.bytes = nil
	if err != nil {
		return o.moved, err
	}
	return o.moved, o.err
}

func (o *operation) read(descriptor uintptr) bool {
	ready := o.call(Read, descriptor)
	if ready && o.moved == 0 && o.err == nil {
		o.err = io.EOF
	}
	return ready
}

func (o *operation) write(descriptor uintptr) bool {
	for o.moved < len(o.bytes) && o.err == nil {
		if !o.call(Write, descriptor) {
			return false
		}
	}
	return true
}

func (o *operation) call(move func(uintptr, []byte) (int, error), descriptor uintptr) (ready bool) {
	rest := o.bytes[o.moved:]
	for {
		count, err := move(descriptor, rest[:min(len(rest), mostBytes)])
		switch err {
		case syscall.EINTR:
			continue
		case syscall.EAGAIN:
			return false
		}
		o.moved += count
		o.err = err
		return true
	}
}
