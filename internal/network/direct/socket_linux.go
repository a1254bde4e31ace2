package direct

import (
	"io"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Quiet returns a TCP connection whose reads and writes are not announced to Go's scheduler. None can block.
//
// An announced call in a process that was idle wakes the runtime's monitor thread, which then polls every 20 µs.
// Both ends of a lookup were idle just before, and that costs more than a small lookup does.
func Quiet(conn net.Conn) net.Conn {
	socket, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return conn
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return conn
	}
	quiet := &quietConn{Conn: conn, raw: raw}
	quiet.reading.attempt = quiet.reading.read
	quiet.writing.attempt = quiet.writing.write
	return quiet
}

// quietConn takes one reader and one writer at a time.
type quietConn struct {
	net.Conn
	raw              syscall.RawConn
	reading, writing transfer
}

// transfer is the state of one Read or Write. It is used again, so that they allocate nothing.
type transfer struct {
	// attempt reports false if the socket is not ready.
	attempt func(descriptor uintptr) (done bool)
	bytes   []byte
	moved   int
	err     error
}

func (c *quietConn) Read(into []byte) (int, error)  { return c.reading.run(c.raw.Read, into) }
func (c *quietConn) Write(from []byte) (int, error) { return c.writing.run(c.raw.Write, from) }

func (t *transfer) run(whenReady func(attempt func(uintptr) bool) error, bytes []byte) (int, error) {
	if len(bytes) == 0 {
		return 0, nil
	}
	*t = transfer{attempt: t.attempt, bytes: bytes}
	err := whenReady(t.attempt)
	t.bytes = nil
	if err != nil {
		return t.moved, err
	}
	return t.moved, t.err
}

func (t *transfer) read(descriptor uintptr) bool {
	ready := t.call(unix.SYS_READ, descriptor)
	if ready && t.moved == 0 && t.err == nil {
		t.err = io.EOF
	}
	return ready
}

func (t *transfer) write(descriptor uintptr) bool {
	for t.moved < len(t.bytes) && t.err == nil {
		if !t.call(unix.SYS_WRITE, descriptor) {
			return false
		}
	}
	return true
}

func (t *transfer) call(number, descriptor uintptr) (ready bool) {
	rest := t.bytes[t.moved:]
	for {
		count, _, errno := unix.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(&rest[0])), uintptr(len(rest)))
		switch errno {
		case unix.EINTR:
			continue
		case unix.EAGAIN:
			return false
		case 0:
			t.moved += int(count)
		default:
			t.err = errno
		}
		return true
	}
}
