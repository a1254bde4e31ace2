package link

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/machine/clock"
)

// dialThroughANarrowTunnel returns a connection that silently drops the packets of over 1,400 bytes that come to it.
func dialThroughANarrowTunnel(ctx context.Context, address string) (net.Conn, error) {
	conn, err := dialFeed(ctx, address)
	if err != nil {
		return nil, err
	}
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: 1400, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 20},
	}
	control(conn.(*net.TCPConn), func(fd int) error {
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
	})
	return conn, nil
}

func TestANodeNamesALinkThatLosesLargePackets(t *testing.T) {
	t.Parallel()
	sender := start(t, "a", "us", anyPort, withBacklog)
	receiver := start(t, "b", "eu", anyPort, func(e *end) { e.Dial = dialThroughANarrowTunnel })
	receiver.SetPeers([]Remote{sender.remote})
	eventually(t, "a stall", func() bool { return sender.closed.Load() > 1 })
	eventually(t, "trouble that names the MTU", func() bool {
		trouble := sender.Trouble(clock.Now())
		return trouble != nil && strings.Contains(trouble.Error(), "link to eu") && strings.Contains(trouble.Error(), "MTU")
	})
}

func TestOnlyAStallWhileSmallPacketsPassIsBlamedOnSize(t *testing.T) {
	const step, resendEvery = 100 * time.Millisecond, 8
	for name, c := range map[string]struct {
		heardFor, ackedAt time.Duration
		blamed            bool
	}{
		"large packets are lost": {heardFor: time.Hour, blamed: true},
		"a cut":                  {},
		"a cut one way":          {heardFor: time.Second},
		"ordinary loss":          {heardFor: time.Hour, ackedAt: 3500 * time.Millisecond},
	} {
		var watch stallWatch
		counters := budget.Counters{Acked: 1}
		for i := range 40 {
			elapsed := time.Duration(i) * step
			if elapsed < c.heardFor {
				counters.Received++
			}
			if elapsed == c.ackedAt {
				counters.Acked++
			}
			if i%resendEvery == 2 {
				counters.Resent++
			}
			watch.observe(time.Minute+elapsed, counters)
		}
		if watch.losesLargePackets() != c.blamed {
			t.Errorf("%s: blamed is %v", name, !c.blamed)
		}
	}
}
