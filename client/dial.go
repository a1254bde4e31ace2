package client

import (
	"log/slog"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"

	"github.com/larkfeed/freshet/internal/network/direct"
	"github.com/larkfeed/freshet/internal/network/trust"
)

const (
	// describeTimeout is how long to wait for one node of several, when another would do.
	describeTimeout = 3 * time.Second
	// connectTimeout is how long a node may take to accept a connection before it counts as down.
	connectTimeout = 20 * time.Second
)

// TLS returns the option that has a client use a folder from `freshet certs`. Each
// new connection takes the files as they are then, so renewing them needs no restart.
// The folder "" is for a cluster without TLS.
//
// It warns through log/slog if the certificate is about to end, or if the folder cannot be read again.
func TLS(folder string) (grpc.DialOption, error) {
	credentials, err := trust.Load(folder)
	if err != nil {
		return nil, err
	}
	credentials.Watch(func(folder string, trouble error) {
		slog.Warn("freshet: this client will be unable to connect unless its certificate is renewed", "folder", folder, "trouble", trouble)
	})
	return credentials.DialOption(), nil
}

func dial(role trust.Role, address string, options []grpc.DialOption) (*grpc.ClientConn, error) {
	return trust.Dial(role, address, connectTimeout, append(slices.Clip(options), grpc.WithChainUnaryInterceptor(printableAnswers), trust.ExplainSilence)...)
}

// directPool returns the pool for lookups that bypass gRPC. That would bypass a caller's
// own dialer or interceptor too, so it is nil if there is any option but those of [TLS] and [Dialer].
func directPool(address, region string, clusterID func() string, options []grpc.DialOption) *direct.Pool {
	target := direct.Target{Address: address, Region: region, ClusterID: clusterID}
	for _, option := range options {
		switch own := option.(type) {
		case trust.Option:
			target.Credentials = own.Credentials
		case dialerOption:
			target.Dial = own.dial
		default:
			return nil
		}
	}
	return direct.NewPool(target)
}

func addressOf(connection *grpc.ClientConn) string {
	return strings.TrimPrefix(connection.Target(), trust.Scheme)
}

// inCluster adds the option that has nodes of any other cluster refuse the calls.
func inCluster(options []grpc.DialOption, id string) []grpc.DialOption {
	return append(slices.Clip(options), trust.InCluster(func() string { return id }))
}
