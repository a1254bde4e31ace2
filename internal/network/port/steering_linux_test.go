package port

import (
	"errors"
	"net"
	"net/netip"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/larkfeed/freshet/internal/network/sites"
)

// withoutCapabilities runs a function on a thread that has none, as the systemd unit and the chart run a node.
func withoutCapabilities(t *testing.T, run func()) {
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends with the goroutine
		err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &new([2]unix.CapUserData)[0])
		if err == nil {
			run()
		}
		done <- err
	}()
	if err := <-done; err != nil {
		t.Fatal(err)
	}
}

func TestAPortIgnoresOtherSitesWithNoCapability(t *testing.T) {
	for _, each := range []struct{ listen, call, from string }{
		{"127.0.0.1:0", "127.0.0.1", "127.1.0.9"}, {":0", "127.0.0.1", "127.1.0.9"}, {":0", "::1", "::1"},
	} {
		if probe, err := net.Listen("tcp", net.JoinHostPort(each.call, "0")); err != nil {
			t.Logf("this machine has no IPv6: %v", err)
			continue
		} else {
			probe.Close()
		}
		var p *Port
		withoutCapabilities(t, func() {
			p = must(Listen(each.listen, Security{Insecure: true}))
			_ = p.listener.setFilter(filter{feeds: true}) // Trouble has the error
		})
		defer p.Close()
		port := p.listener.Addr().(*net.TCPAddr).AddrPort().Port()
		node := net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(each.call), port))
		if isAnswered(t, node, each.from, anyPort) || !isAnswered(t, node, each.from, FeedPort) || p.Trouble() != nil {
			t.Errorf("at %v, a client of another site is answered, or its feed is not (%v)", node, p.Trouble())
		}
	}
}

func TestTwoNodesCannotShareAPort(t *testing.T) {
	first := must(Listen("127.0.0.1:0", Security{}))
	defer first.Close()
	for _, host := range []string{"127.0.0.1", ""} {
		address := net.JoinHostPort(host, strconv.Itoa(first.listener.Addr().(*net.TCPAddr).Port))
		if _, err := Listen(address, Security{Insecure: true}); !errors.Is(err, syscall.EADDRINUSE) {
			t.Errorf("a second node at %s got %v", address, err)
		}
	}
}

func TestAPortThatCannotIgnoreOtherSitesSaysSoAndAnswersItsOwn(t *testing.T) {
	p := must(Listen("127.0.0.1:0", Security{}))
	defer p.Close()
	tooMany := make([]sites.Zone, unix.BPF_MAXINSNS)
	for i := range tooMany {
		tooMany[i] = zone("10.0.0.0/8", false)
	}
	for _, zones := range [][]sites.Zone{nil, tooMany, nil} {
		failed := p.listener.setFilter(filter{zones: zones}) != nil
		warned := p.Trouble() != nil && strings.Contains(p.Trouble().Error(), "cannot ignore callers of other sites")
		answered := isAnswered(t, p.listener.Addr(), "127.0.0.9", anyPort)
		if want := len(zones) > 0; failed != want || warned != want || answered != want {
			t.Errorf("with %d zones: failed %t, warned %t, answered %t", len(zones), failed, warned, answered)
		}
	}
}
