package port

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/network/sites"
)

func TestOnlyACallerThatKeepsTryingIsBlockedAndOnlyForAWhile(t *testing.T) {
	for _, each := range []struct{ listen, caller string }{{"127.0.0.1:0", "127.0.0.1"}, {"[::1]:0", "::1"}} {
		listener, err := listenTCP(each.listen)
		if err != nil && each.caller == "::1" {
			t.Logf("this machine has no IPv6: %v", err)
			continue
		}
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		b, now, caller := newBlocklist(listener), time.Now(), netip.MustParseAddr(each.caller)
		refuse := func(caller netip.Addr, times int) {
			for range times {
				b.note(caller, caller, now)
			}
		}
		connect := func(when string) net.Conn {
			conn, err := net.DialTimeout("tcp", listener.Addr().String(), time.Minute)
			if err != nil {
				t.Fatalf("%s, %s cannot connect: %v", when, caller, err)
			}
			t.Cleanup(func() { conn.Close() })
			return conn
		}
		wantBlocked := func() {
			if conn, err := net.DialTimeout("tcp", listener.Addr().String(), 200*time.Millisecond); err == nil {
				conn.Close()
				t.Fatalf("%s is answered after %d refusals", caller, freeRefusals)
			}
		}
		nobody := func(_, _ netip.Addr) bool { return false }

		// The filter is as long as it gets, and has addresses that differ from the caller's in one word.
		others := []netip.Addr{netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("1::1"), netip.MustParseAddr("0:0:1::1"), netip.MustParseAddr("::1:0:0:1")}
		for other := netip.MustParseAddr("::2"); len(others) < mostBlocked-1; other = other.Next() {
			others = append(others, other)
		}
		for _, other := range others {
			refuse(other, freeRefusals)
		}
		refuse(caller, freeRefusals-1)
		open := connect("with others blocked")
		refuse(caller, 1)
		wantBlocked()
		if b.note(caller, caller, now) {
			t.Error("a blocked caller is still told why")
		}

		accepted, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer accepted.Close()
		if _, err := open.Write([]byte{1}); err != nil {
			t.Fatal(err)
		}
		if _, err := io.ReadFull(accepted, make([]byte, 1)); err != nil {
			t.Fatal(err)
		}

		b.unblock(now.Add(blockFor-time.Second), nobody)
		wantBlocked()
		b.unblock(now, func(placed, _ netip.Addr) bool { return placed == caller })
		connect("once it is placed in this site")
		refuse(caller, freeRefusals)
		wantBlocked()
		b.unblock(now.Add(blockFor), nobody)
		connect("after its time")
	}
}

func TestANodeThatChargesItsRefusalsStopsAnsweringTooUnlessTheAddressIsANodes(t *testing.T) {
	for node, wantAnswer := range map[string]bool{"127.0.0.1:1": true, "127.0.0.9:1": false} {
		p, err := Listen("127.0.0.1:0", Security{})
		if err != nil {
			t.Fatal(err)
		}
		p.Sites, p.Charge = sites.NewMap("training"), func(string, int) {}
		p.Sites.Set([]sites.Site{{Name: "europe", Networks: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}, Nodes: []string{node}}})
		ctx, stop := context.WithCancel(t.Context())
		served := make(chan error)
		go func() { served <- p.Serve(ctx) }()
		try := func(timeout time.Duration) error {
			conn, err := net.DialTimeout("tcp", p.Address(), timeout)
			if err != nil {
				return err
			}
			defer conn.Close()
			_, _ = io.WriteString(conn, "GET /readyz HTTP/1.0\r\n\r\n")
			_, _ = conn.Read(make([]byte, 1)) // by then the refusal has been counted
			return nil
		}
		for range freeRefusals {
			if err := try(time.Minute); err != nil {
				t.Fatal(err)
			}
		}
		if err := try(2 * time.Second); err == nil {
			t.Errorf("with a node at %s, a client's next try was answered", node)
		}
		dialer := net.Dialer{Timeout: 2 * time.Second}
		for from := FirstFeedPort; ; from++ {
			dialer.LocalAddr = &net.TCPAddr{Port: from}
			conn, err := dialer.Dial("tcp", p.Address())
			if errors.Is(err, syscall.EADDRINUSE) {
				continue
			}
			if (err == nil) != wantAnswer {
				t.Errorf("with a node at %s, a feed got the error %v", node, err)
			}
			if err == nil {
				conn.Close()
			}
			break
		}
		stop()
		<-served
	}
}

func TestASteadyProberThatCannotBePlacedYetIsNeverBlocked(t *testing.T) {
	listener := must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	// answered counts the answers in 50 s to a caller that probes some times a second, and may have called once first.
	answered := func(rate int, alsoCalls bool) (count int) {
		b, now, caller := newBlocklist(listener), time.Now(), netip.MustParseAddr("10.0.0.77")
		if alsoCalls {
			b.note(caller, caller, now)
		}
		for range 50 {
			for range rate {
				if b.noteProbe(caller, caller, now) {
					count++
				}
			}
			now = now.Add(time.Second)
			b.unblock(now, func(_, _ netip.Addr) bool { return false })
		}
		return count
	}
	if got := answered(1, false); got != 50 {
		t.Errorf("%d of 50 probes were answered", got)
	}
	if got := answered(3, false); got != freeRefusals {
		t.Errorf("%d probes of a flood were answered", got)
	}
	if got := answered(1, true); got != freeRefusals-1 {
		t.Errorf("%d probes were answered after a call, which counts for a minute", got)
	}
}
