package trust

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
)

// Go reads the proxy's variables once in a process, so the dialling is done in a child.
func TestDialIsNotDivertedByAProxy(t *testing.T) {
	const variable = "FRESHET_TEST_DIAL"
	if address := os.Getenv(variable); address != "" {
		connection, err := Dial(Origin, address, time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{}); err != nil {
			t.Fatal(err)
		}
		return
	}
	proxy := httptest.NewServer(http.NotFoundHandler())
	defer proxy.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	go server.Serve(listener)
	defer server.Stop()

	// Go never sends 127.0.0.1 to a proxy. On Linux, 0.0.0.0 leads to the same listener.
	address := fmt.Sprintf("0.0.0.0:%d", listener.Addr().(*net.TCPAddr).Port)
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = []string{"https_proxy=" + proxy.URL, variable + "=" + address}
	if output, err := child.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}
