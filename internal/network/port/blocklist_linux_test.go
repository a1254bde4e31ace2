package port

import (
	"io"
	"net"
	"net/netip"
	"testing"
	"time"
)

func TestOnlyACallerThatKeepsTryingIsBlockedAndOnlyForAWhile(t *testing.T) {
	for _, each := range []struct{ listen, caller string }{{"127.0.0.1:0", "127.0.0.1"}, {"[::1]:0", "::1"}} {
		listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.MustParseAddrPort(each.listen)))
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

		b.release(now.Add(blockFor-time.Second), nobody)
		wantBlocked()
		b.release(now, func(placed, _ netip.Addr) bool { return placed == caller })
		connect("once it is placed in this site")
		refuse(caller, freeRefusals)
		wantBlocked()
		b.release(now.Add(blockFor), nobody)
		connect("after its time")
	}
}
