package link

import (
	"context"
	"flag"
	"math"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/feeding/precedence"
	"github.com/larkfeed/freshet/internal/network/rawio"
)

// heavy takes a real kernel counter through its wrap, which the twin in CI only imitates. It is off by default because that takes
// 4.3 billion segments. Turn it on after changing how counters are read. See journal/bugs/35-counter-wraps.md.
var heavy = flag.Bool("heavy", false, "also run the tests that take minutes")

// The kernel's count of the segments that a connection has received has 32 bits, and so is zero again
// after 4.3 billion of them. At 10 Gbit/s a link carries that many in 83 minutes. The node must go on sending.
//
// The count here is the kernel's own. To get there in a minute or so, segments are tiny, and their bytes are never copied.
func TestALinkStillSendsOnceAConnectionsCountOfSegmentsHasWrapped(t *testing.T) {
	if !*heavy {
		t.Skip("it takes three minutes of CPU: run it with -heavy. TestNoReadingOfACounterStopsALink is its short twin")
	}
	tinySegments := func(_, _ string, raw syscall.RawConn) (err error) {
		_ = raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, 88) })
		return err
	}
	config := net.ListenConfig{Control: tinySegments}
	config.SetMultipathTCP(false)
	listener := must(config.Listen(t.Context(), "tcp4", "127.0.0.1:0"))
	defer listener.Close()
	far := must((&net.Dialer{KeepAlive: -1, Control: tinySegments}).Dial("tcp4", listener.Addr().String())).(*net.TCPConn)
	defer far.Close()
	near := must(listener.Accept()).(*net.TCPConn)
	if _, counts := kernelCounters(near); !counts {
		t.Skip("this kernel has no counters, so they are estimated")
	}
	s := newSocket(t.Context())
	check(s.attach(near))
	defer s.Close()

	began := time.Now()
	received := ageConnectionUntilItsCountNearlyWraps(t, far, near)
	s.counted.read.Add(received) // as if they had come through s.Read
	t.Logf("after %v the connection has received %d segments", time.Since(began).Round(time.Second), segmentsReceivedBy(near))

	// From here on it is a feed connection like any other, on a link of 10 Gbit/s that is all this node's.
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	throttle := newThrottle()
	throttle.with(func(now time.Duration, limiter *budget.Limiter) {
		limiter.SetBudgets(now, map[string]float64{"eu": 10e9}, 0)
		limiter.SetShare(now, Share{Senders: 1, Kept: 1})
	})
	go throttle.run(ctx)
	check(s.meter(throttle, "eu"))
	time.Sleep(budget.Window + 2*time.Second) // what the connection sent while it was aged is charged at once, and must pass

	// getsTurn reports whether a new connection on the link would be let out.
	getsTurn := func(timeout time.Duration) bool {
		permit := must(throttle.open("eu"))
		defer permit.close()
		select {
		case <-permit.ask(precedence.Claim{Weight: 1}):
			return true
		case <-time.After(timeout):
			return false
		}
	}
	if !getsTurn(time.Minute) {
		t.Fatal("the link was shut before the count wrapped, so this test shows nothing")
	}
	must(s.Write(make([]byte, 1000)))
	must(far.Read(make([]byte, 1000)))

	// The far end pings, until the count has gone through zero.
	for count := segmentsReceivedBy(near); count > 1<<31 || count < 3; count = segmentsReceivedBy(near) {
		must(far.Write([]byte{1}))
		must(s.Read(make([]byte, 1)))
		if count < 3 || count > math.MaxUint32-3 {
			time.Sleep(200 * time.Millisecond)
		}
	}

	if !getsTurn(3 * budget.Window) {
		throttle.with(func(now time.Duration, limiter *budget.Limiter) {
			t.Errorf("the count has wrapped to %d, and for %v no connection on the idle link has had a turn: %+v", segmentsReceivedBy(near), 3*budget.Window, limiter.Usage(now))
		})
	}
}

func segmentsReceivedBy(conn *net.TCPConn) uint32 {
	info := new(unix.TCPInfo)
	control(conn, func(fd int) error { return rawio.TCPInfo(fd, info) })
	return info.Segs_in
}

// ageConnectionUntilItsCountNearlyWraps sends zeros until near is some thousands of segments short of 2^32, and returns how many bytes that took.
func ageConnectionUntilItsCountNearlyWraps(t *testing.T, far, near *net.TCPConn) (bytes uint64) {
	const chunk, segment, short = 4 << 20, 76, 3000
	path := filepath.Join(t.TempDir(), "zeros")
	check(os.WriteFile(path, make([]byte, chunk), 0o600))
	zeros := must(os.Open(path))
	defer zeros.Close()
	from, to := must(far.SyscallConn()), must(near.SyscallConn())
	scratch := make([]byte, chunk)
	for {
		missing := math.MaxUint32 - int64(segmentsReceivedBy(near))
		if missing < short {
			return bytes
		}
		size := int(min(chunk, missing/2*segment))
		var offset int64
		for sent, read := 0, 0; read < size; {
			if sent < size {
				check(from.Control(func(fd uintptr) {
					n, _ := unix.Sendfile(int(fd), int(zeros.Fd()), &offset, size-sent)
					sent += max(n, 0)
				}))
			}
			check(to.Control(func(fd uintptr) {
				n, _, _ := unix.Recvfrom(int(fd), scratch, unix.MSG_TRUNC) // which discards them
				read += max(n, 0)
			}))
		}
		bytes += uint64(size)
	}
}
