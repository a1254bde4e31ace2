package port

import (
	"io"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc/peer"
)

func TestADirectCallsTimeRunsWhileItWaitsInItsSocket(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	defer listener.Close()
	caller, err := net.Dial("tcp", listener.Addr().String())
	check(err)
	defer caller.Close()
	served, err := listener.Accept()
	check(err)
	defer served.Close()
	isGone := func(timeout time.Duration) bool {
		call := peer.NewContext(t.Context(), &peer.Peer{AuthInfo: directCaller{&connection{Conn: served}, new(time.Time)}})
		at := CallerGoneAt(call, uint64(timeout.Microseconds()))
		return !at.IsZero() && time.Until(at) <= 0
	}

	_, err = caller.Write([]byte{1})
	check(err)
	_, err = served.Read(make([]byte, 1))
	check(err)
	time.Sleep(200 * time.Millisecond)
	if !isGone(100*time.Millisecond) || isGone(time.Hour) || isGone(0) {
		t.Errorf("after 200 ms, gone with 100 ms: %v; with an hour: %v; with no limit: %v", isGone(100*time.Millisecond), isGone(time.Hour), isGone(0))
	}
	check(caller.Close())
	_, err = io.ReadAll(served)
	check(err)
	if !isGone(0) {
		t.Error("a caller that has hung up still waits")
	}
}
