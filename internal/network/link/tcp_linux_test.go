package link

import (
	"errors"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestTheKernelsCountersIncludeRetransmissionsAndHeaders(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(err)
	defer listener.Close()
	sender, err := net.DialTCP("tcp4", nil, listener.Addr().(*net.TCPAddr))
	check(err)
	defer sender.Close()
	receiver, err := listener.AcceptTCP()
	check(err)
	defer receiver.Close()
	before, counts := kernelCounters(sender)
	if !counts {
		t.Skip("this kernel has no counters, so they are estimated")
	}

	// A socket filter loses every packet, and needs no privileges.
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	if !control(receiver, func(fd int) error {
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	}) {
		t.Fatal("cannot attach a socket filter")
	}
	const payload, leastHeader = 1000, 14 + 20 + 20
	_, err = sender.Write(make([]byte, payload))
	check(err)
	for deadline := time.Now().Add(20 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		now, _ := kernelCounters(sender)
		if now.Sent-before.Sent >= 3*payload && now.Segments-before.Segments >= 3 && now.Header >= leastHeader && now.Unacked > 0 {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("one segment of %d bytes is being sent again and again, and the counters are %+v", payload, now)
		}
	}
}

// The kernel would not grow it again, and a long link would stay at the rate that a small window allows.
func TestABufferThatWasSmallForAWhileGetsItsWindowAndItsSizeBack(t *testing.T) {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.DialTCP("tcp4", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	s := newSocket(t.Context())
	defer s.Close()
	if err := errors.Join(s.attach(conn), conn.SetReadBuffer(1<<20)); err != nil {
		t.Fatal(err)
	}
	grown := bufferSize(conn)
	s.resizeBuffer(8 << 10)
	// The kernel does this by itself, if a small buffer meets a segment of a new size.
	control(conn, func(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, 5000) })
	s.resizeBuffer(batch)
	var window int
	control(conn, func(fd int) (err error) {
		window, err = unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP)
		return err
	})
	if window < batch {
		t.Errorf("a buffer of %d bytes has a window of at most %d", batch, window)
	}
	s.resizeBuffer(0)
	if s.ctx.Err() != nil {
		return // before Linux 5.14 it connects again
	}
	if size := bufferSize(conn); size < grown {
		t.Errorf("the buffer has %d bytes, and had %d", size, grown)
	}
	for range 8 {
		s.resizeBuffer(batch)
		s.resizeBuffer(0)
	}
	if size := bufferSize(conn); size < grown || size > grown+grown/100 {
		t.Errorf("after eight more releases the buffer has %d bytes, and had %d", size, grown)
	}
}
