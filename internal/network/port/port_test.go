package port_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/larkfeed/freshet/internal/network/port"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// serve runs a port that is ready whenever the flag is set.
func serve(t *testing.T, ready *atomic.Bool) *port.Port {
	p := must(port.Listen("127.0.0.1:0", port.Security{}))
	p.Ready = func() error {
		if !ready.Load() {
			return errors.New("partition 3 is loading")
		}
		return nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- p.Serve(ctx) }()
	t.Cleanup(func() {
		cancel()
		if err := <-done; err != nil {
			t.Errorf("Serve: %v", err)
		}
	})
	return p
}

func TestHTTPAndGRPCTellTheSameReadiness(t *testing.T) {
	var ready atomic.Bool
	p := serve(t, &ready)
	conn := must(grpc.NewClient(p.Address(), grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()

	for _, c := range []struct {
		ready      bool
		path, text string
		code       int
	}{
		{false, "/readyz", "partition 3 is loading", http.StatusServiceUnavailable},
		{false, "/livez", "live", http.StatusOK},
		{true, "/readyz", "ready", http.StatusOK},
		{true, "/metrics", "go_goroutines", http.StatusOK},
	} {
		ready.Store(c.ready)
		response := must(http.Get("http://" + p.Address() + c.path))
		body := string(must(io.ReadAll(response.Body)))
		response.Body.Close()
		if response.StatusCode != c.code || !strings.Contains(body, c.text) {
			t.Errorf("%s: got %d %q, want %d with %q", c.path, response.StatusCode, body, c.code, c.text)
		}
		answer := must(grpc_health_v1.NewHealthClient(conn).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{}))
		if serving := answer.Status == grpc_health_v1.HealthCheckResponse_SERVING; serving != c.ready {
			t.Errorf("gRPC health is %v while ready is %v", answer.Status, c.ready)
		}
	}
}

func TestAFeedArrivesWholePastASilentConnection(t *testing.T) {
	p := serve(t, new(atomic.Bool))
	silent := must(net.Dial("tcp", p.Address()))
	defer silent.Close()

	const sent = "\xF5feed"
	client := must(net.Dial("tcp", p.Address()))
	for i := range len(sent) {
		must(client.Write([]byte{sent[i]}))
	}
	client.Close()

	server := must(p.Feeds.Accept()).(*net.TCPConn)
	defer server.Close()
	if got := string(must(io.ReadAll(server))); got != sent {
		t.Errorf("got %q, want %q", got, sent)
	}
}

func TestStreamsThatHaveEndedPushOutNoOther(t *testing.T) {
	p := serve(t, new(atomic.Bool))
	conn := must(grpc.NewClient(p.Address(), grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	watch := func(ctx context.Context) grpc_health_v1.Health_WatchClient {
		stream := must(grpc_health_v1.NewHealthClient(conn).Watch(ctx, &grpc_health_v1.HealthCheckRequest{}))
		must(stream.Recv())
		return stream
	}
	quiet, ended := watch(t.Context()), make(chan error, 1)
	go func() {
		_, err := quiet.Recv()
		ended <- err
	}()
	const overTheLimit = 5000
	for range overTheLimit {
		ctx, end := context.WithCancel(t.Context())
		watch(ctx)
		end()
	}
	select {
	case err := <-ended:
		t.Errorf("the one stream that is open was ended: %v", err)
	default:
	}
}
