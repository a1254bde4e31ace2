package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/leader"
	"github.com/larkfeed/freshet/internal/network/reach"
	"github.com/larkfeed/freshet/internal/network/trust"
)

// describer is describe, describeNodes, or a form of them that waits.
type describer func(context.Context, *grpc.ClientConn) (*freshetv1.DescribeResponse, error)

// describe asks one node for the shape of the cluster.
func describe(ctx context.Context, connection *grpc.ClientConn) (*freshetv1.DescribeResponse, error) {
	return askDirectory(ctx, connection, &freshetv1.DescribeRequest{})
}

// describeNodes leaves out the tables. It is for an operator's calls, which must work on a cluster that has yet to record them.
func describeNodes(ctx context.Context, connection *grpc.ClientConn) (*freshetv1.DescribeResponse, error) {
	return askDirectory(ctx, connection, &freshetv1.DescribeRequest{WithoutTables: true})
}

func askDirectory(ctx context.Context, connection *grpc.ClientConn, request *freshetv1.DescribeRequest) (*freshetv1.DescribeResponse, error) {
	var answered peer.Peer
	description, err := freshetv1.NewDirectoryServiceClient(connection).Describe(ctx, request, grpc.Peer(&answered))
	if err == nil && description.Role != freshetv1.Role_ROLE_ORIGIN {
		err = trust.CheckRegion(&answered, description.Site)
	}
	if err != nil {
		return nil, err
	}
	if description.Partitions == 0 || description.Groups == 0 {
		return nil, errors.New("its description of the cluster has no partitions or no groups")
	}
	return description, nil
}

// describeWhenUp is describeNodes, and waits for a node that is down, until ctx ends.
func describeWhenUp(ctx context.Context, connection *grpc.ClientConn) (*freshetv1.DescribeResponse, error) {
	return persist(ctx, connection, describeNodes)
}

// describeOnceConfirmed also waits until the node can vouch for its cluster id. The
// quickest node to answer could otherwise be one that was started on the wrong folder.
func describeOnceConfirmed(ctx context.Context, connection *grpc.ClientConn) (*freshetv1.DescribeResponse, error) {
	return persist(ctx, connection, func(ctx context.Context, connection *grpc.ClientConn) (*freshetv1.DescribeResponse, error) {
		description, err := describe(ctx, connection)
		if doubt := description.GetClusterIdDoubt(); doubt != "" && description.Role == freshetv1.Role_ROLE_ORIGIN {
			return nil, status.Errorf(codes.Unavailable, "%s is not ready: %s", description.Node, doubt)
		}
		return description, err
	})
}

// persist asks again after any failure that may pass, until ctx ends.
func persist(ctx context.Context, connection *grpc.ClientConn, ask describer) (*freshetv1.DescribeResponse, error) {
	var last error // from before ctx ended, which makes any call fail
	for {
		description, err := ask(ctx, connection)
		if !leader.Transient(err) || trust.Distrusted(err) {
			return description, err
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		select {
		case <-ctx.Done():
			return nil, last
		case <-time.After(50 * time.Millisecond):
		}
	}
}

// describeOrigin returns the answer of the origin node that gives one first.
func describeOrigin(ctx context.Context, addresses []string, options []grpc.DialOption, ask describer) (*freshetv1.DescribeResponse, error) {
	connection, description, err := quickestOrigin(ctx, addresses, options, ask)
	if err == nil {
		connection.Close()
	}
	return description, err
}

// nextOriginAfter is how long a new client waits for one origin node before it asks another too.
// The wait then doubles up to longestHeadStart, since several slow nodes are more likely busy than down.
const (
	nextOriginAfter  = 250 * time.Millisecond
	longestHeadStart = time.Second
)

// describeAnyOrigin is describeOrigin for trainers, which may start in thousands. As a rule it dials one node, at random.
func describeAnyOrigin(ctx context.Context, addresses []string, options []grpc.DialOption) (*freshetv1.DescribeResponse, error) {
	shuffled := slices.Clone(addresses)
	rand.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	connection, description, err := raceOrigins(ctx, shuffled, nextOriginAfter, options, describeOnceConfirmed)
	if err == nil {
		connection.Close()
	}
	return description, err
}

// quickestOrigin is describeOrigin, and leaves the connection to that node open.
func quickestOrigin(ctx context.Context, addresses []string, options []grpc.DialOption, ask describer) (*grpc.ClientConn, *freshetv1.DescribeResponse, error) {
	addresses, err := listOrigins(addresses)
	if err != nil {
		return nil, nil, err
	}
	return raceOrigins(ctx, addresses, 0, options, ask)
}

// raceOrigins gives each node a head start on the next, or less if one fails for good meanwhile.
func raceOrigins(
	ctx context.Context, addresses []string, headStart time.Duration, options []grpc.DialOption, ask describer,
) (*grpc.ClientConn, *freshetv1.DescribeResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reached, failed := make(chan reachedOrigin), make(chan error, len(addresses))
	try := func(address string) {
		node, err := reachOrigin(ctx, address, options, ask)
		if err != nil {
			failed <- fmt.Errorf("%s: %w", address, err)
			return
		}
		select {
		case reached <- node:
		case <-ctx.Done():
			failed <- node.connection.Close()
		}
	}
	var failures []error
	for tried := 0; len(failures) < len(addresses); {
		var tryNext <-chan time.Time
		if tried < len(addresses) {
			go try(addresses[tried])
			tried++
			tryNext = time.After(headStart)
			headStart = min(2*headStart, longestHeadStart)
		}
		select {
		case node := <-reached:
			return node.connection, node.description, nil
		case err := <-failed:
			failures = append(failures, err)
		case <-tryNext:
		}
	}
	return nil, nil, errors.Join(errors.New("no origin node answered"), errors.Join(failures...), ctx.Err())
}

// listOrigins reads the addresses that a caller has given, as it typed them.
func listOrigins(typed []string) ([]string, error) {
	if len(typed) == 0 {
		return nil, errors.New("origins: give the address of at least one origin node")
	}
	addresses, err := reach.List(typed...)
	if err != nil {
		return nil, fmt.Errorf("origins: %w", err)
	}
	return addresses, nil
}

type reachedOrigin struct {
	connection  *grpc.ClientConn
	description *freshetv1.DescribeResponse
}

func reachOrigin(ctx context.Context, address string, options []grpc.DialOption, ask describer) (reachedOrigin, error) {
	connection, err := dial(trust.Origin, address, options)
	if err != nil {
		return reachedOrigin{}, err
	}
	description, err := ask(ctx, connection)
	if err == nil && description.Role != freshetv1.Role_ROLE_ORIGIN {
		err = fmt.Errorf("%s is not an origin node: give an origin node's address", description.Node)
	}
	if err != nil {
		connection.Close()
		return reachedOrigin{}, err
	}
	return reachedOrigin{connection, description}, nil
}
