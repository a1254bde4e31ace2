package client

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/trust"
)

// Status returns the state of the whole cluster, given the address of one or more origin nodes.
func Status(ctx context.Context, origins []string, options ...grpc.DialOption) (*freshetv1.StatusResponse, error) {
	connection, err := quickestOrigin(ctx, origins, options)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	return freshetv1.NewOperatorServiceClient(connection).Status(ctx, &freshetv1.StatusRequest{})
}

// Verify compares every copy in the cluster with the one that feeds it, and
// mends what differs. It waits until that is done, which on a large model is slow.
func Verify(ctx context.Context, origins []string, options ...grpc.DialOption) (*freshetv1.VerifyResponse, error) {
	connection, err := quickestOrigin(ctx, origins, options)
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
	description, err := describe(ctx, connection)
	if err == nil && description.Role != freshetv1.Role_ROLE_RELAY {
		return nil, fmt.Errorf("%s is not a relay: give a relay's address", description.Node)
	}
	return description.GetHosts(), err
}

// quickestOrigin returns a connection to the origin node that answers first.
func quickestOrigin(ctx context.Context, addresses []string, options []grpc.DialOption) (*grpc.ClientConn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reached, failed := make(chan *grpc.ClientConn), make(chan error, len(addresses))
	for _, address := range addresses {
		go func() {
			connection, err := reachOrigin(ctx, address, options)
			if err != nil {
				failed <- fmt.Errorf("%s: %w", address, err)
				return
			}
			select {
			case reached <- connection:
			case <-ctx.Done():
				failed <- errors.Join(ctx.Err(), connection.Close())
			}
		}()
	}
	failures := []error{errors.New("no origin node answered")}
	for range addresses {
		select {
		case connection := <-reached:
			return connection, nil
		case err := <-failed:
			failures = append(failures, err)
		}
	}
	return nil, errors.Join(failures...)
}

func reachOrigin(ctx context.Context, address string, options []grpc.DialOption) (*grpc.ClientConn, error) {
	connection, err := dial(trust.Origin, address, options)
	if err != nil {
		return nil, err
	}
	description, err := describe(ctx, connection)
	if err == nil && description.Role != freshetv1.Role_ROLE_ORIGIN {
		err = fmt.Errorf("%s is not an origin node: give an origin node's address", description.Node)
	}
	if err != nil {
		connection.Close()
		return nil, err
	}
	return connection, nil
}
