package link

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestTheSettingThatHoldsALinkBackIsNamed(t *testing.T) {
	const gigabit = 125_000_000
	for name, c := range map[string]struct {
		change func(*tcpState)
		want   string
	}{
		"all is well":            {func(*tcpState) {}, "<nil>"},
		"no BBR, and no harm":    {func(s *tcpState) { s.hasBBR = false }, "<nil>"},
		"no BBR":                 {func(s *tcpState) { s.hasBBR, s.acked = false, 1e5 }, "modprobe tcp_bbr"},
		"a cut":                  {func(s *tcpState) { s.hasBBR, s.acked = false, 0 }, "<nil>"},
		"a slow network":         {func(s *tcpState) { s.acked = 1e5 }, "<nil>"},
		"a small send buffer":    {func(s *tcpState) { s.mostSendBuffer, s.acked = 4<<20, 2e7 }, "net.ipv4.tcp_wmem to 134217728"},
		"and nothing to send":    {func(s *tcpState) { s.mostSendBuffer, s.acked, s.backlogged = 4<<20, 1e3, false }, "<nil>"},
		"a small receive buffer": {func(s *tcpState) { s.mostReceiveBuffer, s.received = 6<<20, 2e7 }, "net.ipv4.tcp_rmem to 33554432"},
	} {
		after := tcpState{
			acked: gigabit, resent: 900, backlogged: true, roundTrip: 150 * time.Millisecond,
			hasBBR: true, mostSendBuffer: 128 << 20, mostReceiveBuffer: 128 << 20,
		}
		c.change(&after)
		got := fmt.Sprint(kernelTrouble(tcpState{backlogged: true}, after, time.Second, gigabit))
		if !strings.Contains(got, c.want) {
			t.Errorf("%s: the trouble is %q, want %q", name, got, c.want)
		}
	}
}
