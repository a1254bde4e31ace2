package e2e

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"

	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/internal/tool/local"
	"github.com/larkfeed/freshet/knownbug"
)

// unreadAllowanceMiB is what docs/security.md lets all of a host's unread answers take together.
const unreadAllowanceMiB = 256

// residentMiBOf returns the memory that a node occupies.
func residentMiBOf(node *local.Process) int {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.ID()))
	_, rest, _ := strings.Cut(string(text), "VmRSS:")
	var kib int
	_, _ = fmt.Sscan(rest, &kib)
	return kib >> 10
}

// peakMiBOf watches a node's memory for a while.
func peakMiBOf(node *local.Process) (peak int) {
	for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(50 * time.Millisecond) {
		peak = max(peak, residentMiBOf(node))
	}
	return peak
}

// A stranger has no certificate, and does not even use TLS. It makes calls that are refused, and reads no refusal.
// The method's name is in HPACK's table, so each call after the first is 14 bytes, and each refusal repeats the name.
func TestAStrangersUnreadRefusalsTakeLittleMemory(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	c := startHogged(t)
	var calls, headers bytes.Buffer
	framer, encoder := http2.NewFramer(&calls, nil), hpack.NewEncoder(&headers)
	c.must(framer.WriteSettings(http2.Setting{ID: http2.SettingHeaderTableSize, Val: 0})) // so that refusals are sent in full
	fields := [][2]string{
		{":method", "POST"}, {":scheme", "http"}, {":path", "/" + strings.Repeat("~", 3800)}, {":authority", "x"}, {"content-type", "application/grpc"},
	}
	for call := range uint32(15_000) { // some go into the kernel's buffers, and gRPC queues 10,000 more
		headers.Reset()
		for _, field := range fields {
			c.must(encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
		}
		c.must(framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*call + 1, BlockFragment: headers.Bytes(), EndHeaders: true, EndStream: true}))
	}
	const connections = 20 // a node takes 4,096 of them, or an eighth of its descriptors
	sent := connections * calls.Len()
	for _, node := range []*local.Process{c.Origins[0], c.Relays["europe"][0], c.Hosts[0]} {
		before, stranger := residentMiBOf(node), c.hog(node)
		for range connections {
			go stranger.connect(http2.ClientPreface).Write(calls.Bytes())
		}
		peak := peakMiBOf(node)
		stranger.leave()
		if peak-before > unreadAllowanceMiB {
			t.Errorf("%s went from %d MiB to %d MiB, for %d KiB on %d connections without a certificate", node.Name, before, peak, sent>>10, connections)
		}
		node.Kill() // so that the test itself stays small
	}
}

// Every certificate may call reflection, whose answer repeats the request twice, and an origin node takes large requests.
func TestUnreadReflectionsTakeLittleOfAnOriginNodesMemory(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	c := startHogged(t)
	node := c.Origins[0]
	request := &grpc_reflection_v1.ServerReflectionRequest{
		Host:           strings.Repeat("x", 4<<20),
		MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_ListServices{},
	}
	connection, err := grpc.NewClient(node.Address, c.As(trust.Reader), grpc.WithAuthority(trust.AnyNode), grpc.WithStaticStreamWindowSize(64<<10))
	c.must(err)
	defer connection.Close()
	before := residentMiBOf(node)
	const calls = 150 // a node takes 4,096
	for range calls {
		stream, err := grpc_reflection_v1.NewServerReflectionClient(connection).ServerReflectionInfo(c.ctx)
		if err == nil && stream.Send(request) == nil { // the node may refuse either
			_, _ = stream.Header() // so the answer has been made
		}
	}
	if peak := peakMiBOf(node); peak-before > unreadAllowanceMiB {
		t.Errorf("%s went from %d MiB to %d MiB, for %d calls with a reader's certificate", node.Name, before, peak, calls)
	}
}
