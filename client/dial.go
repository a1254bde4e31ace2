package client

import (
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/trust"
)

const (
	// describePatience is how long to wait for one node of several, when another would do.
	describePatience = 3 * time.Second
	// connectPatience is how long a node may take to accept a connection before it counts as down.
	connectPatience = 20 * time.Second
	// answerWindow is how much a node may send unasked. gRPC would find a size by probing
	// with pings, and keep it so small that every few answers need an update, which wakes the host.
	answerWindow = 16 << 20
)

// TLS returns the option that has a client use a folder from `freshet certs`. Each
// new connection takes the files as they are then, so renewing them needs no restart.
// The folder "" is for a cluster without TLS.
func TLS(folder string) (grpc.DialOption, error) {
	credentials, err := trust.Load(folder)
	if err != nil {
		return nil, err
	}
	return credentials.DialOption(), nil
}

// dial returns a connection that connects when first used, and under TLS only to
// a node of the role. The caller's options win.
func dial(role trust.Role, address string, options []grpc.DialOption) (*grpc.ClientConn, error) {
	// gRPC's own backoff grows to two minutes, which would hide a restarted node for that long.
	retry := backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: time.Second}
	defaults := []grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		trust.Expect(role),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: retry, MinConnectTimeout: connectPatience}),
		grpc.WithStaticStreamWindowSize(answerWindow),
		grpc.WithStaticConnWindowSize(answerWindow),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(freshetv1.MaxMessageBytes)),
	}
	connection, err := grpc.NewClient("passthrough:///"+address, append(defaults, options...)...)
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", address, err)
	}
	return connection, nil
}

func addressOf(connection *grpc.ClientConn) string {
	return strings.TrimPrefix(connection.Target(), "passthrough:///")
}
