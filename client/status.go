package client

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// Status returns the state of the whole cluster, from whichever of the given
// origin nodes answers first.
func Status(ctx context.Context, origins []string, options ...grpc.DialOption) (*freshetv1.StatusResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		status *freshetv1.StatusResponse
		err    error
	}
	outcomes := make(chan outcome, len(origins))
	for _, address := range origins {
		go func() {
			status, err := operate(address, options, func(node freshetv1.OperatorServiceClient) (*freshetv1.StatusResponse, error) {
				return node.Status(ctx, &freshetv1.StatusRequest{})
			})
			outcomes <- outcome{status, err}
		}()
	}
	failures := []error{errors.New("no origin node answered")}
	for range origins {
		outcome := <-outcomes
		if outcome.err == nil {
			return outcome.status, nil
		}
		failures = append(failures, outcome.err)
	}
	return nil, errors.Join(failures...)
}

// Verify has the origin node or relay at address compare every copy that it
// feeds with its own, and mend what differs. It waits until that is done.
func Verify(ctx context.Context, address string, options ...grpc.DialOption) (*freshetv1.VerifyResponse, error) {
	return operate(address, options, func(node freshetv1.OperatorServiceClient) (*freshetv1.VerifyResponse, error) {
		return node.Verify(ctx, &freshetv1.VerifyRequest{})
	})
}

func operate[T any](address string, options []grpc.DialOption, call func(freshetv1.OperatorServiceClient) (*T, error)) (*T, error) {
	connection, err := dial(address, options)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	response, err := call(freshetv1.NewOperatorServiceClient(connection))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", address, err)
	}
	return response, nil
}
