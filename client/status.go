package client

import (
	"context"
	"fmt"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/trust"
)

// Status returns the state of the whole cluster, given the address of one or more origin nodes.
func Status(ctx context.Context, origins []string, options ...grpc.DialOption) (*freshetv1.StatusResponse, error) {
	connection, _, err := quickestOrigin(ctx, origins, options, describeNodes)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	return freshetv1.NewOperatorServiceClient(connection).Status(ctx, &freshetv1.StatusRequest{})
}

// Verify compares every copy in the cluster with the one that feeds it, and
// mends what differs. It waits until that is done, which on a large model is slow.
func Verify(ctx context.Context, origins []string, options ...grpc.DialOption) (*freshetv1.VerifyResponse, error) {
	connection, _, err := quickestOrigin(ctx, origins, options, describeNodes)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	return freshetv1.NewOperatorServiceClient(connection).Verify(ctx, &freshetv1.VerifyRequest{})
}

// Hosts lists the hosts that a relay feeds, and why any is not ready.
func Hosts(ctx context.Context, relay string, options ...grpc.DialOption) ([]*freshetv1.Host, error) {
	connection, err := dial(trust.Relay, relay, options)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	description, err := describeNodes(ctx, connection)
	if err == nil && description.Role != freshetv1.Role_ROLE_RELAY {
		return nil, fmt.Errorf("%s is not a relay: give a relay's address", description.Node)
	}
	return description.GetHosts(), err
}
