package port

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"

	"github.com/larkfeed/freshet/internal/network/trust"
)

const (
	// refusalTimeout is how long a refusal may take to be said, and then to reach its caller.
	refusalTimeout = time.Second
	// refusalBytes bounds what it takes on the wire, beyond opening and closing the connection.
	refusalBytes = 400
)

// errSitesUnknown is from a new host, which has no rows to serve either.
var errSitesUnknown = errors.New("no relay has yet said where the sites are, and until one has, only callers in this node's subnet are served: see that a relay answers")

// refuseElsewhere turns away a client that is not of this site, and has passed the filter all the same: by the chance of
// its source port, or on a system that has none. Even a TLS handshake takes kilobytes, so the refusal comes first, and is charged to the link.
func (p *Port) refuseElsewhere(ctx context.Context, conn *net.TCPConn, accepted *connection, first [3]byte) error {
	if p.Sites == nil {
		return nil
	}
	// Until the names of the listed nodes have been looked up once, any caller would pass.
	select {
	case <-p.admitted.placing:
	case <-ctx.Done():
		return ctx.Err()
	}
	site, reason := p.admitted.add(accepted, p.place)
	if reason == nil {
		return nil
	}
	p.guard.refused(conn.RemoteAddr().String(), reason)
	if p.Charge != nil {
		p.Charge(site, refusalBytes)
	}
	say := sayOtherSite
	if errors.Is(reason, errSitesUnknown) {
		say = p.sayNotYet
	}
	// A socket that lingers would go on retransmitting. Whatever fails here, the caller is reset.
	if errors.Join(conn.SetLinger(0), conn.SetDeadline(time.Now().Add(refusalTimeout))) == nil && say(conn, first) == nil {
		time.Sleep(refusalTimeout) // a reset now could overtake the refusal
	}
	return reason
}

// place returns why a caller may not be served here, or nil, and the other site that it is in, if that is known.
func (p *Port) place(conn net.Conn) (site string, reason error) {
	caller, called := addressOf(conn.RemoteAddr()), addressOf(conn.LocalAddr())
	if p.Sites.TooEarlyFor(caller, called) {
		return "", errSitesUnknown
	}
	switch site := p.Sites.Place(caller, called); site {
	case p.Sites.Own():
		return "", nil
	case "":
		return "", fmt.Errorf("its address is in no site, so its calls might cross a link outside the budget: if it is in %q, add it to that site's `networks` in the configuration", p.Sites.Own())
	default:
		return site, fmt.Errorf("its address is in site %q, and its calls would cross the link outside the budget: run it in this site, or correct `networks` in the configuration", site)
	}
}

func addressOf(end net.Addr) netip.Addr {
	return end.(*net.TCPAddr).AddrPort().Addr().Unmap().WithZone("")
}

// placeAgain follows a change of the map. It renews the filter, and resets the connections that would not be let in now.
func (p *Port) placeAgain() {
	p.filterCallers(p.Sites, p.Charge != nil)
	for _, conn := range p.admitted.all() {
		if _, reason := p.place(conn); reason != nil {
			p.guard.refused(conn.RemoteAddr().String(), reason)
			_ = conn.Conn.(*net.TCPConn).SetLinger(0) // what it has yet to be sent must not cross either
			_ = conn.Close()
		}
	}
	p.admitted.beginPlacing()
}

// admitted has the open connections of clients that were let in by their address.
type admitted struct {
	// placing is closed by beginPlacing, once the map can place callers.
	placing      chan struct{}
	beginPlacing func()

	mu   sync.Mutex
	open map[*connection]struct{}
}

func newAdmitted() *admitted {
	a := &admitted{placing: make(chan struct{}), open: map[*connection]struct{}{}}
	a.beginPlacing = sync.OnceFunc(func() { close(a.placing) })
	return a
}

// add keeps a connection unless place objects. It asks under the lock, so a connection
// that an older map lets in is among those that are placed again under the newer one.
func (a *admitted) add(conn *connection, place func(net.Conn) (string, error)) (site string, reason error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if site, reason = place(conn); reason == nil {
		a.open[conn] = struct{}{}
	}
	return site, reason
}

func (a *admitted) remove(conn *connection) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.open, conn)
}

func (a *admitted) all() []*connection {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Collect(maps.Keys(a.open))
}

// sayOtherSite answers a caller in the protocol that it began with.
func sayOtherSite(conn net.Conn, first [3]byte) (err error) {
	switch {
	case first[0] == handshakeRecord:
		_, err = conn.Write(trust.OtherSiteAlert())
	case string(first[:]) == grpcPreface:
		err = failFirstCall(conn)
	default:
		_, err = io.WriteString(conn, "HTTP/1.0 403 Forbidden\r\n\r\n"+trust.OtherSiteAdvice+"\n")
	}
	return err
}

// sayNotYet answers a plain HTTP probe. Any other caller is only reset, as by a node that is down:
// it may well be of this site, and a client that is told otherwise does not come back.
func (p *Port) sayNotYet(conn net.Conn, first [3]byte) error {
	if string(first[:]) != "GET" {
		return errSitesUnknown
	}
	const live = "GET /livez"
	request := make([]byte, len(live))
	if _, err := io.ReadFull(conn, request); err != nil {
		return err
	}
	status, text := "200 OK", "live"
	if string(request) != live {
		status, text = "503 Service Unavailable", fmt.Sprintf("%.240v", cmp.Or(p.Ready(), errSitesUnknown))
	}
	_, err := fmt.Fprintf(conn, "HTTP/1.0 %s\r\nContent-Length: %d\r\n\r\n%s\n", status, len(text)+1, text)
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
		{Name: "grpc-message", Value: trust.OtherSiteAdvice},
	} {
		_ = encoder.WriteField(field) // a buffer takes every write
	}
	return block.Bytes()
}
