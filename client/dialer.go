package client

import (
	"context"
	"net"

	"google.golang.org/grpc"
)

// Dialer returns the option that has a client open all its connections with dial, such as from another
// network namespace. Unlike [grpc.WithContextDialer], it leaves a reader its direct connections.
func Dialer(dial func(ctx context.Context, address string) (net.Conn, error)) grpc.DialOption {
	return dialerOption{DialOption: grpc.WithContextDialer(dial), dial: dial}
}

type dialerOption struct {
	grpc.DialOption
	dial func(ctx context.Context, address string) (net.Conn, error)
}
