package port

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// maxUndecided bounds the connections that have yet to reach their branch.
const maxUndecided = 4096

// accept hands each new connection to its branch, until the listener is closed.
func (p *Port) accept(ctx context.Context) error {
	var sorting sync.WaitGroup
	defer sorting.Wait()
	undecided := make(chan struct{}, maxUndecided)
	for {
		conn, err := p.listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil {
			time.Sleep(50 * time.Millisecond) // out of descriptors or memory, which passes
			continue
		}
		undecided <- struct{}{}
		sorting.Go(func() {
			defer func() { <-undecided }()
			if !p.handOver(ctx, conn) {
				_ = conn.Close()
			}
		})
	}
}

// handOver reports whether a branch took the connection.
func (p *Port) handOver(ctx context.Context, conn *net.TCPConn) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	keep := context.AfterFunc(ctx, func() { _ = conn.Close() })
	first, err := peek(conn)
	if !keep() || err != nil {
		return false
	}
	to := p.web
	switch {
	case first[0] == FeedByte:
		to = p.feeds
	case string(first[:]) == "PRI":
		to = p.rpc
	}
	if to != p.feeds && conn.SetKeepAlive(true) != nil {
		return false
	}
	select {
	case to.conns <- conn:
		return true
	case <-to.closed:
	case <-ctx.Done():
	}
	return false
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
