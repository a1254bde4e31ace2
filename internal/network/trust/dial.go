package trust

import (
	"context"
	"fmt"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/reach"
)

// answerWindow is how much a node may send unasked. gRPC would find a size by probing
// with pings, and keep it so small that every few answers need an update, which wakes the node.
const answerWindow = 16 << 20

// giveUpIfUnacknowledged breaks a connection on which what was sent goes unacknowledged: gRPC sets TCP_USER_TIMEOUT
// to the Timeout. After a long cut, TCP would not try again for up to two minutes, and the node would seem to be down. And
// where large packets are lost, the break shows the node that it has lost a publisher. Pings are too rare for a node to object.
var giveUpIfUnacknowledged = grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Minute, Timeout: 5 * time.Second})

// Scheme begins the target of every connection. It has gRPC hand an address to the dialer as it is.
const Scheme = "passthrough:///"

// connect uses no proxy: nodes place a caller by its address, and https_proxy is meant for the internet.
// It leaves keep-alive probes to the node, since under giveUpIfUnacknowledged one lost probe would break the connection.
func connect(ctx context.Context, address string) (net.Conn, error) {
	systemsOwn := net.KeepAliveConfig{Enable: true, Idle: -1, Interval: -1, Count: -1}
	return reach.Dial(ctx, &net.Dialer{KeepAliveConfig: systemsOwn}, address)
}

// Dial returns a gRPC connection that connects when first used, and under TLS only to a node
// of the role. A node counts as down if it has not accepted within the timeout. The options win.
func Dial(role Role, address string, timeout time.Duration, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	// gRPC's own backoff grows to two minutes, which would hide a restarted node for that long.
	retry := backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 500 * time.Millisecond}
	defaults := []grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		Expect(role),
		grpc.WithContextDialer(connect),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: retry, MinConnectTimeout: timeout}),
		grpc.WithStaticStreamWindowSize(answerWindow),
		grpc.WithStaticConnWindowSize(answerWindow),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(freshetv1.MaxMessageBytes)),
		giveUpIfUnacknowledged,
	}
	connection, err := grpc.NewClient(Scheme+address, append(defaults, options...)...)
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", address, err)
	}
	return connection, nil
}
