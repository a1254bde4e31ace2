package link

import (
	"io"
	"net"
	"testing"
	"time"
)

// Such a receiver may be short of processor time, and must not be sent the form that is dearer to decode.
func TestAWaitForASlowReaderIsNotBlamedOnTheNetwork(t *testing.T) {
	const pause = 500 * time.Millisecond
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	s := newSocket(t.Context())
	defer s.Close()
	if err := s.attach(must(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)); err != nil {
		t.Fatal(err)
	}
	reader := must(listener.Accept())
	defer reader.Close()
	time.AfterFunc(pause, func() { _, _ = io.Copy(io.Discard, reader) })

	var forNetwork, forReceiver time.Duration
	s.tellWait = func(network, receiver time.Duration) { forNetwork, forReceiver = network, receiver }
	must(s.write(make([]byte, 16<<20)))
	if forReceiver < pause/2 || forNetwork > forReceiver {
		t.Errorf("after a reader's pause of %v, the write had waited %v for it and %v for the network", pause, forReceiver, forNetwork)
	}
}
