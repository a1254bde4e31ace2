package transport

import (
	"bytes"
	"cmp"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/larkfeed/freshet/internal/network/rawio"
)

// transferBytes is about the most that one system call reads or writes.
const transferBytes = 256 << 10

// A node has four connections for each other node, and most are idle. So they borrow their buffers.
var (
	readBuffers  = sync.Pool{New: func() any { return new([transferBytes]byte) }}
	writeBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}
)

// socket lies beneath TLS, which by itself would make a system call for each record of 16 KiB.
// It reads ahead, and once it is corked it keeps what is written until it is drained.
type socket struct {
	net.Conn
	raw syscall.RawConn

	// unread is the part of readBuffer that has yet to be returned.
	readBuffer *[transferBytes]byte
	unread     []byte

	mu     sync.Mutex // since reading can have TLS write an alert
	corked bool
	unsent *bytes.Buffer // nil if there is nothing
}

func newSocket(connection net.Conn) (*socket, error) {
	raw, err := connection.(syscall.Conn).SyscallConn()
	return &socket{Conn: connection, raw: raw}, err
}

func (s *socket) Read(into []byte) (int, error) {
	if len(s.unread) == 0 {
		if err := s.fill(); err != nil {
			return 0, err
		}
	}
	n := copy(into, s.unread)
	s.unread = s.unread[n:]
	if len(s.unread) == 0 {
		readBuffers.Put(s.readBuffer)
		s.readBuffer, s.unread = nil, nil
	}
	return n, nil
}

// fill holds no buffer while it waits.
func (s *socket) fill() error {
	var failure error
	err := s.raw.Read(func(descriptor uintptr) (done bool) {
		buffer := readBuffers.Get().(*[transferBytes]byte)
		var n int
		n, failure = rawio.Read(descriptor, buffer[:])
		if n == 0 {
			readBuffers.Put(buffer)
			return failure != syscall.EAGAIN
		}
		s.readBuffer, s.unread = buffer, buffer[:n]
		return true
	})
	if len(s.unread) > 0 {
		return nil
	}
	return cmp.Or(err, os.NewSyscallError("read", failure), io.EOF)
}

func (s *socket) cork() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.corked = true
}

// Write never waits once the socket is corked.
func (s *socket) Write(data []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.corked {
		return s.Conn.Write(data)
	}
	if s.unsent == nil {
		s.unsent = writeBuffers.Get().(*bytes.Buffer)
	}
	return s.unsent.Write(data)
}

// tryDrain sends what the kernel has room for, and reports whether that was all. It leaves any error for drain to find.
func (s *socket) tryDrain() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unsent != nil {
		_ = s.raw.Control(func(descriptor uintptr) {
			n, _ := rawio.Write(descriptor, s.unsent.Bytes())
			s.sent(n)
		})
	}
	return s.unsent == nil
}

// drain sends all that is unsent, unless that is less than atLeast. It fails if that takes a whole silence.
func (s *socket) drain(atLeast int) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unsent == nil || s.unsent.Len() < atLeast {
		return nil
	}
	if err := s.SetWriteDeadline(time.Now().Add(silence)); err != nil {
		return err
	}
	n, err := s.Conn.Write(s.unsent.Bytes())
	s.sent(n)
	return err
}

func (s *socket) sent(bytes int) {
	s.unsent.Next(bytes)
	if s.unsent.Len() == 0 {
		s.unsent.Reset()
		writeBuffers.Put(s.unsent)
		s.unsent = nil
	}
}
