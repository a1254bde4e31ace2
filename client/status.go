package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/trust"
)

const (
	// statusNodes is how many origin nodes Status asks at once.
	statusNodes = 3
	// secondOpinion is how long it waits for a better answer than one from a node that reaches few others.
	secondOpinion = 2500 * time.Millisecond
)

// Status returns the state of the whole cluster, given the address of one or more origin nodes.
//
// Give several. A sick node may be slow to answer, and one that is cut off takes all the others to be down.
// So Status prefers the first answer from a node that reaches most origin nodes.
func Status(ctx context.Context, origins []string, options ...grpc.DialOption) (*freshetv1.StatusResponse, error) {
	origins, err := listOrigins(origins)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, failed := make(chan *freshetv1.StatusResponse, len(origins)), make(chan error, len(origins))
	asking := make(chan struct{}, statusNodes)
	for _, address := range origins {
		go func() {
			asking <- struct{}{}
			makeWay := sync.OnceFunc(func() { <-asking })
			defer makeWay()
			defer time.AfterFunc(secondOpinion, makeWay).Stop() // silent addresses must not hold up the rest
			if status, err := askStatus(ctx, address, options); err != nil {
				failed <- fmt.Errorf("%s: %w", address, err)
			} else {
				answers <- status
			}
		}()
	}

	var doubtful *freshetv1.StatusResponse
	var giveUp <-chan time.Time
	failures := []error{errors.New("no origin node answered")}
	for range origins {
		select {
		case status := <-answers:
			if reachesMost(status) {
				return status, nil
			}
			if doubtful == nil {
				doubtful, giveUp = status, time.After(secondOpinion)
			}
		case err := <-failed:
			failures = append(failures, err)
		case <-giveUp:
			return doubtful, nil
		}
	}
	if doubtful != nil {
		return doubtful, nil
	}
	return nil, errors.Join(append(failures, ctx.Err())...)
}

// Status is the function [Status] for the origin's own cluster.
func (o *Origin) Status(ctx context.Context) (*freshetv1.StatusResponse, error) {
	return Status(ctx, o.leaders.Addresses(), o.options...)
}

func askStatus(ctx context.Context, address string, options []grpc.DialOption) (*freshetv1.StatusResponse, error) {
	node, err := reachOrigin(ctx, address, options, describeNodes)
	if err != nil {
		return nil, err
	}
	defer node.connection.Close()
	return freshetv1.NewOperatorServiceClient(node.connection).Status(ctx, &freshetv1.StatusRequest{})
}

func reachesMost(status *freshetv1.StatusResponse) bool {
	up := 0
	for _, origin := range status.Origins {
		if origin.Up {
			up++
		}
	}
	return 2*up > len(status.Origins)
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

// Hosts lists the hosts of a relay's region, and why any is not ready.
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
