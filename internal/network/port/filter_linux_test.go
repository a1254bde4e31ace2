package port

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/network/sites"
)

// isAnswered reports whether a SYN gets an answer. A source port of 0 is the kernel's choice.
func isAnswered(t *testing.T, listener net.Addr, from string, sourcePort func() int) bool {
	t.Helper()
	for {
		dialer := net.Dialer{Timeout: 300 * time.Millisecond, LocalAddr: &net.TCPAddr{IP: net.ParseIP(from), Port: sourcePort()}}
		conn, err := dialer.Dial("tcp", listener.String())
		if err == nil {
			return conn.Close() == nil
		}
		if timeout, ok := errors.AsType[net.Error](err); ok && timeout.Timeout() {
			return false
		}
		if !errors.Is(err, syscall.EADDRINUSE) {
			t.Fatal(err)
		}
	}
}

func anyPort() int { return 0 }

func zone(network string, own bool) sites.Zone {
	return sites.Zone{Prefix: netip.MustParsePrefix(network), Own: own}
}

func TestTheFirstZoneThatHasACallerDecides(t *testing.T) {
	for _, each := range []struct {
		caller string
		zones  []sites.Zone
		want   bool
	}{
		{"127.1.2.3", nil, false},
		{"127.1.2.3", []sites.Zone{zone("0.0.0.0/0", true)}, true},
		{"127.1.2.3", []sites.Zone{zone("::/0", true), zone("127.1.2.2/32", true)}, false},
		{"127.1.2.3", []sites.Zone{zone("127.1.2.2/31", false), zone("127.0.0.0/8", true)}, false},
		{"127.1.2.3", []sites.Zone{zone("127.1.2.4/30", false), zone("127.1.0.0/22", true)}, true},
		{"::1", []sites.Zone{zone("0.0.0.0/0", true), zone("::2/127", true), zone("0:0:1::/48", true), zone("1::1/128", true)}, false},
		{"::1", []sites.Zone{zone("::1:0:0:0/80", false), zone("::/100", true)}, true},
	} {
		listener, err := listenTCP(net.JoinHostPort(each.caller, "0"))
		if err != nil && each.caller == "::1" {
			t.Logf("this machine has no IPv6: %v", err)
			continue
		}
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		if err := listener.setFilter(filter{zones: each.zones}); err != nil {
			t.Fatal(err)
		}
		if got := isAnswered(t, listener.Addr(), each.caller, anyPort); got != each.want {
			t.Errorf("under %v, %s is answered: %t", each.zones, each.caller, got)
		}
	}
}

func TestOfAnotherSitesCallsOnlyFeedsAreAnsweredAndOnlyByANodeWithABudget(t *testing.T) {
	for _, hasBudget := range []bool{false, true} {
		p := must(Listen("127.0.0.1:0", Security{}))
		if p.Sites = sites.NewMap("training"); hasBudget {
			p.Charge = func(string, int) {}
		}
		p.Sites.Set([]sites.Site{{Name: "europe", Networks: []netip.Prefix{netip.MustParsePrefix("127.1.0.0/16")}}})
		ctx, stop := context.WithCancel(t.Context())
		served := make(chan error)
		go func() { served <- p.Serve(ctx) }()
		<-p.admitted.placing

		const unlisted = "127.1.0.9"
		node := p.listener.Addr()
		if !isAnswered(t, node, "127.0.0.9", anyPort) {
			t.Error("a client of the node's own site is not answered")
		}
		if isAnswered(t, node, unlisted, anyPort) || isAnswered(t, node, unlisted, func() int { return FeedPort() - 1 }) {
			t.Error("a client of another site is answered")
		}
		if got := isAnswered(t, node, unlisted, FeedPort); got != hasBudget {
			t.Errorf("a node that has a budget (%t) answers a feed: %t", hasBudget, got)
		}

		p.Sites.Set(nil) // the mistake in the configuration is corrected
		for deadline := time.Now().Add(time.Minute); !isAnswered(t, node, unlisted, anyPort); {
			if time.Now().After(deadline) {
				t.Fatal("a client is still ignored once it is placed in this site")
			}
		}
		stop()
		<-served
	}
}
