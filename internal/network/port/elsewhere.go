package port

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"

	"github.com/larkfeed/freshet/internal/network/trust"
)

const (
	// refusalPatience is how long a refusal may take to be said, and then to reach its caller.
	refusalPatience = time.Second
	// refusalBytes bounds what it takes on the wire, beyond opening and closing the connection.
	refusalBytes = 400
)

// refuseElsewhere turns away a client of another site, since its calls would cross a link outside the budget.
// Even a TLS handshake takes kilobytes, so the refusal comes first, and is charged to the link.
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
	if p.Charge != nil {
		p.Charge(site, refusalBytes)
	}
	// A socket that lingers would go on retransmitting. Whatever fails here, the caller is reset.
	if errors.Join(conn.SetLinger(0), conn.SetDeadline(time.Now().Add(refusalPatience))) == nil && sayOtherSite(conn, first) == nil {
		time.Sleep(refusalPatience) // a reset now could overtake the refusal
	}
	return reason
}

// sayOtherSite answers a caller in the protocol that it began with.
func sayOtherSite(conn net.Conn, first [3]byte) (err error) {
	switch {
	case first[0] == handshakeRecord:
		_, err = conn.Write(trust.OtherSiteAlert())
	case string(first[:]) == grpcPreface:
		err = failFirstCall(conn)
	default:
		_, err = io.WriteString(conn, "HTTP/1.0 403 Forbidden\r\n\r\n"+trust.OtherSite+"\n")
	}
	return err
}

// failFirstCall speaks just enough gRPC to give a call its status.
func failFirstCall(conn net.Conn) error {
	framer := http2.NewFramer(conn, io.LimitReader(conn, headerBytes))
	framer.SetMaxReadFrameSize(headerBytes)
	if _, err := io.CopyN(io.Discard, conn, int64(len(http2.ClientPreface))); err != nil {
		return err
	}
	if err := framer.WriteSettings(); err != nil {
		return err
	}
	for {
		frame, err := framer.ReadFrame()
		if err != nil {
			return err
		}
		if call, isCall := frame.(*http2.HeadersFrame); isCall {
			return framer.WriteHeaders(http2.HeadersFrameParam{StreamID: call.StreamID, BlockFragment: otherSiteStatus(), EndStream: true, EndHeaders: true})
		}
	}
}

func otherSiteStatus() []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range []hpack.HeaderField{
		{Name: ":status", Value: "200"},
		{Name: "content-type", Value: "application/grpc"},
		{Name: "grpc-status", Value: strconv.Itoa(int(codes.PermissionDenied))},
		{Name: "grpc-message", Value: trust.OtherSite},
	} {
		_ = encoder.WriteField(field) // a buffer takes every write
	}
	return block.Bytes()
}
