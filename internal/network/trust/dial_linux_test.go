package trust

import (
	"context"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
)

// Without that, a connection that outlasts a long cut stays silent for up to two minutes after it.
func TestAConnectionToAnyNodeBreaksWhenNothingIsAcknowledged(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	go server.Serve(listener)
	defer server.Stop()

	for _, role := range []Role{Origin, Relay, Host} {
		dialled := make(chan net.Conn, 8)
		connection, err := Dial(role, listener.Addr().String(), time.Minute, grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			dialled <- conn
			return conn, err
		}))
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		if _, err := grpc_health_v1.NewHealthClient(connection).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{}); err != nil {
			t.Fatal(err)
		}
		raw, err := (<-dialled).(*net.TCPConn).SyscallConn()
		if err != nil {
			t.Fatal(err)
		}
		_ = raw.Control(func(fd uintptr) {
			if timeout, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT); timeout != 5000 {
				t.Errorf("a connection to a %v gives up after %d ms: %v", role, timeout, err)
			}
		})
	}
}
