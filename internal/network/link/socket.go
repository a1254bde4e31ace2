package link

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/feeding/precedence"
	"github.com/larkfeed/freshet/internal/machine/background"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/network/rawio"
)

// silence is how long a connection may bring nothing. Peers ping twice a second.
// TCP would wait far longer, and stay quiet long after a cut had healed.
const silence = 4 * time.Second

var errSilent = fmt.Errorf("nothing heard for %v", silence)

// socket is a TCP connection whose bytes, if it leaves the site, wait for the budget.
// One goroutine may read while another writes. Its own Read and Write are
// beneath TLS, so that records, handshakes and alerts are counted too.
type socket struct {
	ctx  context.Context
	fail context.CancelCauseFunc // ends every read, write and wait

	conn    *net.TCPConn
	raw     syscall.RawConn // of conn
	outbox  bytes.Buffer    // bytes waiting for a turn
	permit  *permit         // nil inside a site
	rest    time.Duration   // before the next read
	counted ownCounts
	// core is held by the goroutine that writes, for as long as it need not wait.
	core   background.Core
	cipher *cipher // nil without TLS
	// hasWaited is set whenever a read has to wait for the network.
	hasWaited atomic.Bool
	// mayRead, unless zero, is how many bytes the socket reads in all. It holds a caller until that has said who it is.
	mayRead uint64
	// largestBuffer is the largest size that resizeBuffer has found the receive buffer to have.
	largestBuffer int
	// unsentLimit is how many bytes the kernel may hold that it has not sent; see unsent.go.
	unsentLimit int
	// tellWait, unless nil, is told what each write inside a site has waited for.
	tellWait func(forNetwork, forReceiver time.Duration)
}

// ownCounts is what the process itself can count of a connection.
type ownCounts struct{ written, writes, read, reads atomic.Uint64 }

func newSocket(ctx context.Context) *socket {
	s := new(socket)
	s.ctx, s.fail = context.WithCancelCause(ctx)
	return s
}

// meter puts the socket under the budget of the link to a site. It comes before
// dial, or after attach.
func (s *socket) meter(throttle *throttle, site string) (err error) {
	s.permit, err = throttle.open(site)
	if err == nil && s.conn != nil {
		s.permit.accept()
		s.watch()
	}
	return err
}

// dial connects, and says its opening at once, which is paid for beforehand. The other
// end's kernel has answered by then, and it cannot charge that to a site until it is told which.
func (s *socket) dial(open func(context.Context, string) (net.Conn, error), address string, opening hello) error {
	if err := opening.writeTo(&s.outbox); err != nil {
		return err
	}
	if s.permit != nil {
		if _, err := s.awaitTurn(idle); err != nil {
			return err
		}
		s.permit.connect(s.outbox.Len())
	}
	ctx, cancel := context.WithTimeout(s.ctx, dialTimeout)
	defer cancel()
	conn, err := open(ctx, address)
	if err != nil {
		return err
	}
	if err := s.attach(conn.(*net.TCPConn)); err != nil {
		return err
	}
	if s.permit != nil {
		s.watch()
	}
	return s.flush(s.outbox.Len())
}

func (s *socket) attach(conn *net.TCPConn) error {
	s.conn = conn
	context.AfterFunc(s.ctx, s.interrupt)
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	s.raw = raw
	s.unsentLimit = mostUnsent
	limitUnsent(conn, s.unsentLimit)
	// A socket that lingers goes on retransmitting when nobody is counting.
	// Set now, this also holds if the process is killed.
	return conn.SetLinger(0)
}

// watch has the connection's counters charged to its budget from now on. They are all the kernel's
// or all estimates, since each reading is charged by its difference from the last.
func (s *socket) watch() {
	tuneForDistance(s.conn)
	s.permit.setResize(s.resizeBuffer)
	s.permit.watchKernel(func() (tcpState, bool) { return readTCPState(s.conn) })
	last, kernelCounts := kernelCounters(s.conn)
	if !kernelCounts {
		s.permit.watch(s.counted.estimate)
		return
	}
	s.permit.watch(func() budget.Counters {
		if counters, ok := kernelCounters(s.conn); ok {
			last = counters
		}
		return last
	})
}

// resizeBuffer sets the kernel's receive buffer, or with zero leaves its size to the kernel again.
func (s *socket) resizeBuffer(bytes int) {
	s.largestBuffer = max(s.largestBuffer, bufferSize(s.conn))
	if bytes > 0 {
		_ = s.conn.SetReadBuffer(bytes) // without it the connection is only slower to answer
	} else if !releaseBuffer(s.conn, s.largestBuffer) {
		s.fail(errors.New("the link's budgets or this node's share have changed, and it needs a larger buffer"))
	}
	fitWindow(s.conn)
}

// interrupt ends reads and writes in progress. The descriptor stays open until
// Close has read its counters for the last time.
func (s *socket) interrupt() { _ = s.conn.SetDeadline(time.Unix(1, 0)) }

// Close resets the connection. No read or write may be in progress.
func (s *socket) Close() {
	s.fail(nil)
	if s.permit != nil {
		s.permit.close()
	}
	if s.conn != nil {
		_ = s.conn.Close() // nothing is left to deliver
	}
}

// Read fails after a silence. It is no faster than the budget can acknowledge.
func (s *socket) Read(p []byte) (int, error) {
	if s.rest > 0 {
		clock.Sleep(s.ctx, min(s.rest, silence))
	}
	// The context is checked second, in case this deadline has replaced that of interrupt.
	if err := errors.Join(s.conn.SetReadDeadline(time.Now().Add(silence)), context.Cause(s.ctx)); err != nil {
		return 0, err
	}
	if s.mayRead > 0 {
		left := s.mayRead - s.counted.read.Load()
		if left == 0 {
			return 0, errLongGreeting
		}
		p = p[:min(uint64(len(p)), left)]
	}
	n, err := s.read(p)
	s.counted.read.Add(uint64(n))
	s.counted.reads.Add(1)
	if s.permit != nil {
		s.rest = s.permit.read(n)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = errSilent
	}
	return n, err
}

// read is conn.Read, by way of rawio.Read.
func (s *socket) read(p []byte) (int, error) {
	var n int
	var failure error
	err := s.raw.Read(func(descriptor uintptr) (done bool) {
		n, failure = rawio.Read(descriptor, p)
		for failure == syscall.EINTR {
			n, failure = rawio.Read(descriptor, p)
		}
		if failure == syscall.EAGAIN {
			s.hasWaited.Store(true)
		}
		return failure != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case failure != nil:
		return 0, os.NewSyscallError("read", failure)
	case n == 0 && len(p) > 0:
		return 0, io.EOF
	}
	return n, nil
}

// Write sends p, in as many turns as that takes. It is for handshakes, and gives up if a turn takes longer than a silence.
func (s *socket) Write(p []byte) (int, error) {
	timeout := time.AfterFunc(silence, func() { s.fail(errors.New("the budget had no room for a hello")) })
	defer timeout.Stop()
	s.outbox.Write(p)
	for s.outbox.Len() > 0 {
		turn, err := s.awaitTurn(idle)
		if err != nil {
			return 0, err
		}
		err = s.flush(turn.Bytes)
		s.finishTurn()
		if err != nil {
			return 0, err
		}
		timeout.Reset(silence)
	}
	return len(p), nil
}

// idle is the claim of a socket with no backlog.
func idle() precedence.Claim { return precedence.Claim{} }

// awaitTurn waits until the socket may write. Call finishTurn after the writing.
func (s *socket) awaitTurn(claim func() precedence.Claim) (budget.Turn, error) {
	if s.permit == nil {
		return budget.Turn{Bytes: localTurn, Unit: batch, Rate: math.Inf(1)}, context.Cause(s.ctx)
	}
	if err := context.Cause(s.ctx); err != nil {
		return budget.Turn{}, err
	}
	select {
	case turn := <-s.permit.ask(claim()):
		return turn, nil
	case <-s.ctx.Done():
		return budget.Turn{}, context.Cause(s.ctx)
	}
}

func (s *socket) finishTurn() {
	if s.permit != nil {
		s.permit.finish()
	}
}

// flush hands the kernel at most limit bytes from the outbox.
func (s *socket) flush(limit int) error {
	if s.outbox.Len() == 0 {
		return nil
	}
	n, err := s.write(s.outbox.Next(limit))
	s.counted.written.Add(uint64(n))
	s.counted.writes.Add(1)
	return err
}

// write gives up the socket's core before it waits for a slow receiver, which must not hold up the others.
func (s *socket) write(p []byte) (int, error) {
	written := s.writeAtOnce(p)
	if written == len(p) {
		return written, nil
	}
	s.core.Release()
	n, err := s.writeAfterWait(p[written:])
	return written + n, err
}

// writeAtOnce writes what the kernel has room for. It leaves any error for the next write to find.
func (s *socket) writeAtOnce(p []byte) (written int) {
	_ = s.raw.Write(func(descriptor uintptr) (done bool) {
		written, _ = rawio.Write(descriptor, p)
		return true
	})
	return written
}

// estimate stands in for the kernel's counters where there are none. It assumes
// small segments, the longest headers, an acknowledgement for every segment
// received, and that a fifth is sent twice. Heavier loss than that goes uncounted.
func (c *ownCounts) estimate() budget.Counters {
	const segment, header = 1200, 114
	sent, read := c.written.Load()*6/5, c.read.Load()
	segments := (sent+read)/segment + c.writes.Load() + c.reads.Load()
	return budget.Counters{Sent: sent, Acked: c.written.Load(), Received: read, Segments: uint32(segments), Segment: segment, Header: header}
}
