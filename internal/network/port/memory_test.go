package port

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/trust"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// echo answers a read with a kilobyte for each id. A read of the table "wait" waits, and one of any other table fails with its name.
type echo struct {
	freshetv1.UnimplementedPublishServiceServer
}

func (echo) Read(ctx context.Context, request *freshetv1.ReadRequest) (*freshetv1.ReadResponse, error) {
	switch request.Table {
	case "":
		return &freshetv1.ReadResponse{Values: [][]byte{make([]byte, len(request.Ids)<<10)}}, nil
	case "wait":
		<-ctx.Done()
		runtime.KeepAlive(request)
	}
	return nil, status.Error(codes.NotFound, request.Table)
}

func (echo) PublishToGroup(stream freshetv1.PublishService_PublishToGroupServer) error {
	for {
		if _, err := stream.Recv(); err != nil {
			return err
		}
		if err := stream.Send(&freshetv1.PublishToGroupResponse{}); err != nil {
			return err
		}
	}
}

const smallLimit = 8 << 20

// serveSmall runs a port that takes what an origin node does, with small limits on its memory.
func serveSmall(t *testing.T, security Security) *Port {
	p := must(Listen("127.0.0.1:0", security, grpc.MaxRecvMsgSize(freshetv1.MaxMessageBytes), grpc.MaxConcurrentStreams(8192)))
	for u := range uses {
		p.memory.limits[u].bytes = smallLimit
	}
	freshetv1.RegisterPublishServiceServer(p.GRPC, echo{})
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { _ = p.Serve(ctx) })
	t.Cleanup(func() { cancel(); serving.Wait() })
	return p
}

// hoarder speaks HTTP/2 by hand, and reads nothing. It ignores failures to write, since the port may hang up at any time.
type hoarder struct {
	*http2.Framer
	stream uint32
}

func hoard(t *testing.T, p *Port, window uint32) *hoarder {
	conn := must(net.Dial("tcp", p.Address()))
	t.Cleanup(func() { conn.Close() })
	_ = conn.(*net.TCPConn).SetReadBuffer(4 << 10)
	_ = conn.SetWriteDeadline(time.Now().Add(time.Minute))
	must(io.WriteString(conn, http2.ClientPreface))
	h := &hoarder{Framer: http2.NewFramer(conn, conn)}
	_ = h.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: window}, http2.Setting{ID: http2.SettingHeaderTableSize})
	_ = h.WriteWindowUpdate(0, 1<<30)
	return h
}

func (h *hoarder) open(method string, more ...hpack.HeaderField) uint32 {
	var headers bytes.Buffer
	encoder := hpack.NewEncoder(&headers)
	for _, field := range append([]hpack.HeaderField{
		{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: "http"}, {Name: ":path", Value: method},
		{Name: ":authority", Value: "x"}, {Name: "content-type", Value: "application/grpc"},
	}, more...) {
		field.Sensitive = true
		_ = encoder.WriteField(field)
	}
	h.stream += 2
	_ = h.WriteHeaders(http2.HeadersFrameParam{StreamID: h.stream - 1, BlockFragment: headers.Bytes(), EndHeaders: true})
	return h.stream - 1
}

func (h *hoarder) send(stream uint32, body []byte, end bool) {
	for piece := range slices.Chunk(body, 16<<10) {
		_ = h.WriteData(stream, false, piece)
	}
	if end {
		_ = h.WriteData(stream, true, nil)
	}
}

func framed(request proto.Message) []byte {
	encoded := must(proto.Marshal(request))
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded...)
}

func liveBytes() int64 {
	runtime.GC()
	runtime.GC() // the second empties the pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// Each attack would have the port hold 100 MB or more. The heap shows what it really holds, whatever it has counted.
func TestAllThatIsHeldForACallerIsBounded(t *testing.T) {
	const read, publish = freshetv1.PublishService_Read_FullMethodName, freshetv1.PublishService_PublishToGroup_FullMethodName
	large := framed(&freshetv1.PublishToGroupRequest{Rows: &freshetv1.Rows{Values: make([]byte, 1<<20)}})
	long := strings.Repeat("\xff", 15_000)
	for name, attack := range map[string]struct {
		window uint32
		times  int
		step   func(*hoarder)
	}{
		"unread rows": {0, 100, func(h *hoarder) {
			h.send(h.open(read), framed(&freshetv1.ReadRequest{Ids: make([]uint64, 1000)}), true)
		}},
		"unread rows of calls that were reset": {1 << 30, 120, func(h *hoarder) {
			stream := h.open(read)
			h.send(stream, framed(&freshetv1.ReadRequest{Ids: make([]uint64, 1000)}), true)
			time.Sleep(5 * time.Millisecond)
			_ = h.WriteRSTStream(stream, http2.ErrCodeCancel)
		}},
		"unread reflections": {0, 2000, func(h *hoarder) {
			request := &grpc_reflection_v1.ServerReflectionRequest{
				Host: strings.Repeat("x", 30_000), MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_ListServices{},
			}
			h.send(h.open(grpc_reflection_v1.ServerReflection_ServerReflectionInfo_FullMethodName), framed(request), false)
		}},
		"unread rows, after malformed headers with the highest id": {0, 100, func(h *hoarder) {
			if h.stream == 0 {
				h.stream = 1<<31 - 2
				h.open(read, hpack.HeaderField{Name: "UPPER", Value: "x"})
				h.stream = 0
			}
			h.send(h.open(read), framed(&freshetv1.ReadRequest{Ids: make([]uint64, 1000)}), true)
		}},
		"unread errors": {0, 2000, func(h *hoarder) {
			h.send(h.open(read), framed(&freshetv1.ReadRequest{Table: strings.Repeat("é", 25_000)}), true)
		}},
		"unread refusals of gRPC's own":  {0, 2500, func(h *hoarder) { h.open(read, hpack.HeaderField{Name: "grpc-timeout", Value: long}) }},
		"unread refusals of an encoding": {0, 1000, func(h *hoarder) { h.open(read, hpack.HeaderField{Name: "grpc-encoding", Value: long}) }},
		"calls that wait": {0, 2000, func(h *hoarder) {
			h.send(h.open(read), framed(&freshetv1.ReadRequest{Table: "wait", Ids: make([]uint64, 7000)}), true)
		}},
		"half-sent publishes on streams that have been used": {1 << 20, 2000, func(h *hoarder) {
			h.send(h.open(publish), slices.Concat(framed(&freshetv1.PublishToGroupRequest{}), large[:60_000]), false)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			p := serveSmall(t, Security{})
			before, h := liveBytes(), hoard(t, p, attack.window)
			for range attack.times {
				attack.step(h)
			}
			for began := time.Now(); p.Trouble() == nil && liveBytes()-before < 10*smallLimit && time.Since(began) < openingTimeout; {
				time.Sleep(10 * time.Millisecond)
			}
			time.Sleep(300 * time.Millisecond)
			// What was evicted takes a moment to go. What was not stays for the port's stallTimeout, which is longer than this.
			for began := time.Now(); liveBytes()-before > 4*smallLimit; time.Sleep(100 * time.Millisecond) {
				if time.Since(began) > stallTimeout/2 {
					t.Fatalf("the port holds %d MB", (liveBytes()-before)/1e6)
				}
			}
			conn := must(grpc.NewClient(p.Address(), grpc.WithTransportCredentials(insecure.NewCredentials())))
			defer conn.Close()
			if _, err := freshetv1.NewPublishServiceClient(conn).Read(t.Context(), &freshetv1.ReadRequest{Ids: make([]uint64, 10)}); err != nil {
				t.Errorf("a good client got %v", err)
			}
		})
	}
}

// If the accounts drifted, a client that lives for months would be evicted for nothing.
func TestAGoodClientOwesNothingOnceItIsAnswered(t *testing.T) {
	p := serveSmall(t, Security{})
	p.memory.limits = defaultLimits
	conn := must(grpc.NewClient(p.Address(), grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	service := freshetv1.NewPublishServiceClient(conn)
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			stream := must(service.PublishToGroup(t.Context()))
			for i := range 60 {
				_ = stream.Send(&freshetv1.PublishToGroupRequest{Rows: &freshetv1.Rows{Values: make([]byte, i*i*100)}})
				must(stream.Recv())
				must(service.Read(t.Context(), &freshetv1.ReadRequest{Ids: make([]uint64, i*3)}))
				_, _ = service.Read(t.Context(), &freshetv1.ReadRequest{Table: "unknown"})
				_ = conn.Invoke(t.Context(), "/no.such/Method", &freshetv1.ReadRequest{}, &freshetv1.ReadResponse{})
				hurried, cancel := context.WithTimeout(t.Context(), time.Duration(i)*20*time.Microsecond)
				_, _ = service.Read(hurried, &freshetv1.ReadRequest{Table: "wait"})
				cancel()
			}
		})
	}
	callers.Wait()
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		must(service.Read(t.Context(), &freshetv1.ReadRequest{})) // its answer shows that gRPC has dropped the calls that were reset
		time.Sleep(10 * time.Millisecond)
		var held [uses]int64
		for u := range uses {
			held[u] = p.memory.held[u].Load()
		}
		if held == [uses]int64{} {
			break
		}
		if time.Since(began) > time.Minute {
			t.Fatalf("with only idle streams open, the client owes %v", held)
		}
	}
	if err := p.Trouble(); err != nil {
		t.Error(err)
	}
}

func TestAStrangerGetsAFewKilobytesAndAFewSeconds(t *testing.T) {
	root, node := t.TempDir(), trust.Identity{Cluster: "test", Role: trust.Host, Site: "eu"}
	must(must(trust.OpenAuthority(root, "test")).Issue(node, 0, time.Hour))
	p := serveSmall(t, Security{Credentials: must(trust.Load(trust.Folder(root, node)))})
	const settings = "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	handshake := append([]byte{22, 3, 1, 0x10, 0, 1, 0, 0xFF, 0xFF}, make([]byte, 0x1000-4)...)
	for name, c := range map[string]struct {
		underTLS bool
		sent     string
		within   time.Duration
	}{
		"idle":              {false, http2.ClientPreface + settings, 3 * openingTimeout},
		"idle under TLS":    {true, http2.ClientPreface + settings, 3 * openingTimeout},
		"many frames":       {false, http2.ClientPreface + strings.Repeat(settings, 3000), openingTimeout - time.Second},
		"a large handshake": {false, strings.Repeat(string(handshake), 12), openingTimeout - time.Second},
		"a body that drips": {false, "GET /readyz HTTP/1.1\r\nHost: a\r\nContent-Length: 100\r\n\r\n", 3 * openingTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			conn := must(net.Dial("tcp", p.Address()))
			defer conn.Close()
			_ = conn.SetDeadline(time.Now().Add(c.within))
			if c.underTLS {
				conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}})
			}
			_, _ = io.WriteString(conn, c.sent)
			if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("the connection is still open after %v", c.within)
			}
		})
	}
}
