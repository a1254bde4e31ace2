package link

import (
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
