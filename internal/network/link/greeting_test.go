package link

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/network/port"
	"github.com/larkfeed/freshet/internal/network/trust"
)

// A socket that has failed may still be written to, by TLS. Each such write used to leave a turn behind, and the second blocked the throttle.
func TestASocketThatHasFailedNeverBlocksTheThrottle(t *testing.T) {
	t.Parallel()
	throttle := newThrottle()
	throttle.with(func(now time.Duration, limiter *budget.Limiter) {
		limiter.SetBudgets(now, map[string]float64{"eu": 1e9}, 0)
		limiter.SetShare(now, Share{Senders: 1, Kept: 1})
	})
	go throttle.run(t.Context())
	s := newSocket(t.Context())
	if err := s.meter(throttle, "eu"); err != nil {
		t.Fatal(err)
	}
	must(s.awaitTurn(idle))
	s.finishTurn()
	s.fail(errCrowdedOut)

	done := make(chan struct{})
	go func() {
		defer close(done)
		for range 100 {
			_, _ = s.awaitTurn(idle)
			s.permit.ask(idle()) // and a turn that nobody takes
			time.Sleep(time.Millisecond)
		}
	}()
	select {
	case <-done:
	case <-time.After(time.Minute):
		t.Fatal("the throttle is blocked")
	}
}

// knock begins a connection under TLS, as a node of a site.
func knock(t *testing.T, address, site string) net.Conn {
	conn := must(net.Dial("tcp", address))
	t.Cleanup(func() { conn.Close() })
	if err := (hello{Protocol: Protocol, Node: replica.Identity{Site: site}}).startTLS().writeTo(conn); err != nil {
		t.Fatal(err)
	}
	return conn
}

func TestAHostOfAnotherSiteIsRefusedBeforeItsHello(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	callee := start(t, "a", "us", anyPort, holding(root, trust.Relay, "us", "a"))
	config := must(trust.Load(issue(root, trust.Identity{Cluster: "test", Role: trust.Host, Site: "eu"}))).Config()
	config.ServerName = trust.AnyNode
	if err := tls.Client(knock(t, callee.remote.Address, "eu"), config).Handshake(); err != nil {
		t.Fatal(err)
	}
	eventually(t, "a refusal", func() bool { return callee.logged("test/host/eu is not one for relay") })
}

// hangsUp reports whether the other end closes a connection within a time.
func hangsUp(conn net.Conn, within time.Duration) bool {
	_ = conn.SetReadDeadline(time.Now().Add(within))
	_, err := io.Copy(io.Discard, conn)
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

func TestAGreetingThatDripsIsEnded(t *testing.T) {
	t.Parallel()
	conn := must(net.Dial("tcp", start(t, "a", "us", anyPort).remote.Address))
	defer conn.Close()
	must(conn.Write([]byte{port.FeedByte, 8, 0}))
	for began := time.Now(); !hangsUp(conn, time.Second); _, _ = conn.Write([]byte{0}) {
		if time.Since(began) > 2*greetingTime {
			t.Fatal("the connection is still open")
		}
	}
}

func TestALargeHandshakeIsNotBuffered(t *testing.T) {
	t.Parallel()
	callee := start(t, "a", "us", anyPort, holding(t.TempDir(), trust.Relay, "us", "a"))
	conn := knock(t, callee.remote.Address, "us")
	// Records of a ClientHello that says that it has 65,535 bytes.
	record := append([]byte{22, 3, 1, 0x10, 0, 1, 0, 0xFF, 0xFF}, make([]byte, 0x1000-4)...)
	_, _ = conn.Write(bytes.Repeat(record, 12))
	eventually(t, "a refusal", func() bool { return callee.logged(errLongGreeting.Error()) })
}
