package e2e

import (
	"bytes"
	"crypto/tls"
	encoding "encoding/binary"
	"io"
	"net"
	"slices"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
)

// hog is a client that holds on to all it can. It speaks HTTP/2 by hand, since no gRPC library behaves so badly.
// It ignores failures to write: a node may hang up on it at any time.
type hog struct {
	cluster
	node        *local.Process
	connections []net.Conn
}

func (c cluster) hog(node *local.Process) *hog {
	h := &hog{cluster: c, node: node}
	c.t.Cleanup(h.leave)
	return h
}

func (h *hog) leave() {
	for _, connection := range h.connections {
		connection.Close()
	}
	h.connections = nil
}

// connect opens a connection, and sends an opening.
func (h *hog) connect(opening string) net.Conn {
	connection, err := new(net.Dialer).DialContext(h.ctx, "tcp", h.node.Address)
	h.must(err)
	h.must(connection.(*net.TCPConn).SetLinger(0)) // so that thousands of ports do not linger
	h.connections = append(h.connections, connection)
	_, _ = io.WriteString(connection, opening)
	return connection
}

// hogSession is one HTTP/2 connection. It never opens its window, so no answer's body can be sent to it.
type hogSession struct {
	framer *http2.Framer
	stream uint32
	// synced has a token for each ping that has come back, and is closed when the node hangs up.
	synced chan struct{}
}

func (h *hog) session(role trust.Role) *hogSession {
	config := h.load(h.Credentials(role)).Config()
	config.ServerName, config.NextProtos = trust.AnyNode, []string{"h2"}
	secured := tls.Client(h.connect(""), config)
	deadline, _ := h.ctx.Deadline()
	h.must(secured.SetDeadline(deadline))
	_, err := io.WriteString(secured, http2.ClientPreface)
	h.must(err)
	s := &hogSession{framer: http2.NewFramer(secured, secured), synced: make(chan struct{}, 1)}
	_ = s.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	go func() {
		defer close(s.synced)
		for {
			frame, err := s.framer.ReadFrame()
			if err != nil {
				return
			}
			if ping, ok := frame.(*http2.PingFrame); ok && ping.IsAck() {
				s.synced <- struct{}{}
			}
		}
	}()
	return s
}

// call opens a call and sends a body, which it ends if whole is set.
func (s *hogSession) call(method string, body []byte, whole bool) {
	s.stream += 2
	stream := s.stream - 1
	var headers bytes.Buffer
	encoder := hpack.NewEncoder(&headers)
	for _, field := range [][2]string{
		{":method", "POST"}, {":scheme", "https"}, {":path", method}, {":authority", trust.AnyNode}, {"content-type", "application/grpc"},
	} {
		_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
	}
	_ = s.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: headers.Bytes(), EndHeaders: true})
	for piece := range slices.Chunk(body, 16<<10) {
		_ = s.framer.WriteData(stream, false, piece)
	}
	if whole {
		_ = s.framer.WriteData(stream, true, nil)
	}
}

// sync returns once the node has read all that was sent, or hung up.
func (s *hogSession) sync() {
	_ = s.framer.WritePing(false, [8]byte{})
	<-s.synced
}

// calls opens the same call many times on each of several connections.
func (h *hog) calls(role trust.Role, connections, each int, method string, body []byte, whole bool) {
	for range connections {
		session := h.session(role)
		for range each {
			session.call(method, body, whole)
		}
		session.sync()
	}
}

// framed is a request as gRPC sends it.
func (c cluster) framed(request proto.Message) []byte {
	encoded, err := proto.Marshal(request)
	c.must(err)
	return append(encoding.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded...)
}
