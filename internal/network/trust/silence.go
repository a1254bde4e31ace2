package trust

import (
	"context"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"github.com/larkfeed/freshet/internal/network/reach"
)

// silenceAdvice is for a caller whose SYNs get no answer. It cannot tell a node that ignores it from a machine that is down.
const silenceAdvice = "if that node is up, it may be ignoring a caller from outside its site: " +
	"run this in its site, or add this machine's address to that site's `networks`"

// ExplainSilence is the option that adds that advice to the error of a call which timed out before it had a connection.
var ExplainSilence = grpc.WithChainUnaryInterceptor(
	func(ctx context.Context, method string, request, answer any, connection *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := call(ctx, method, request, answer, connection, options...)
		if err == nil || connection.GetState() == connectivity.Ready {
			return err
		}
		failure := status.Convert(err)
		// gRPC passes on only the text of a failed attempt to connect.
		stillConnecting := failure.Code() == codes.DeadlineExceeded && connection.GetState() == connectivity.Connecting
		if unresolved := reach.Unresolved(strings.TrimPrefix(connection.Target(), Scheme)); stillConnecting && unresolved != nil {
			return status.Errorf(failure.Code(), "%s (%v)", failure.Message(), unresolved)
		}
		if stillConnecting || strings.Contains(failure.Message(), "dial tcp") && strings.Contains(failure.Message(), "i/o timeout") {
			return status.Errorf(failure.Code(), "%s (%s)", failure.Message(), silenceAdvice)
		}
		return err
	})
