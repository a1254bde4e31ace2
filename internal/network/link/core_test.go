package link

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/machine/background"
	"github.com/larkfeed/freshet/internal/machine/clock"
)

func TestAWriteThatWaitsForItsReceiverHoldsNoCore(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	receiver, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer receiver.Close()

	pacer := background.NewPacer(time.Minute)
	pacer.LookedUp(clock.Now() + time.Hour)
	s := newSocket(t.Context())
	if err := s.attach(conn.(*net.TCPConn)); err != nil {
		t.Fatal(err)
	}
	s.core = pacer.TakeCore()
	sent := make([]byte, 64<<20) // far more than the kernel buffers
	_, _ = rand.Read(sent)
	go func() { _, _ = s.write(sent) }()

	tookAll := make(chan struct{})
	go func() {
		for range max(runtime.GOMAXPROCS(0)-1, 1) {
			pacer.TakeCore()
		}
		close(tookAll)
	}()
	select {
	case <-tookAll:
	case <-time.After(time.Minute):
		t.Fatal("the write kept its core")
	}
	got := make([]byte, len(sent))
	if _, err := io.ReadFull(receiver, got); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("what arrived is not what was written: %v", err)
	}
}
