package port

import (
	"bytes"
	"fmt"
	"net"
	"time"

	"golang.org/x/net/http2"

	"github.com/larkfeed/freshet/internal/network/trust"
)

// refusalLinger is how long a refusal has to reach its caller, before the connection is reset.
const refusalLinger = time.Second

// refuseElsewhere turns away a client of another site, since its calls would cross a link outside the budget.
// Even a TLS handshake takes kilobytes, so the refusal comes first, in one small packet that is charged to the link.
func (p *Port) refuseElsewhere(conn *net.TCPConn, first [3]byte) error {
	if p.Sites == nil {
		return nil
	}
	site := p.Sites.Elsewhere(conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(), conn.LocalAddr().(*net.TCPAddr).AddrPort().Addr())
	if site == "" {
		return nil
	}
	reason := fmt.Errorf("its address is in site %q, and its calls would cross the link outside the budget: run it in this site, or correct `networks` in the configuration", site)
	p.guard.refused(conn.RemoteAddr().String(), reason)
	refusal := refusalFor(first)
	p.Charge(site, len(refusal))
	_ = conn.SetLinger(0) // or the kernel would go on retransmitting
	if _, err := conn.Write(refusal); err == nil {
		time.Sleep(refusalLinger)
	}
	return reason
}

// refusalFor answers a caller in the protocol that it began with.
func refusalFor(first [3]byte) []byte {
	switch {
	case first[0] == handshakeRecord:
		return trust.OtherSiteAlert()
	case string(first[:]) == grpcPreface:
		var frames bytes.Buffer
		framer := http2.NewFramer(&frames, nil)
		_ = framer.WriteSettings() // a buffer takes every write
		_ = framer.WriteGoAway(0, http2.ErrCodeRefusedStream, []byte(trust.OtherSite))
		return frames.Bytes()
	}
	return []byte("HTTP/1.0 403 Forbidden\r\n\r\n" + trust.OtherSite + "\n")
}
