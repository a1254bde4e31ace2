package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/leader"
	"github.com/larkfeed/freshet/internal/network/trust"
)

// replaceTimeout outlasts the few seconds for which a leader takes a silent node to be up.
// Each leader counts them for itself, so giving up sooner could leave only some groups moved.
const replaceTimeout = 10 * time.Second

// Replace moves the seats of an origin node that is gone for good to other origin
// nodes, preferring successor unless it is empty. It returns once every group has
// three voters again, and calls progress whenever a group's members change.
// Stopping early undoes nothing, and calling it again is safe.
func Replace(ctx context.Context, origins []string, dead, successor string, progress func(group int, members []string), options ...grpc.DialOption) error {
	cluster, err := describeOrigin(ctx, origins, options, describeNodes)
	if err != nil {
		return err
	}
	latest := make([]*freshetv1.GroupReplacement, cluster.Groups)
	for began := time.Now(); ; {
		answers, err := askOrigins(ctx, cluster, options, func(ctx context.Context, node *grpc.ClientConn) (*freshetv1.ReplaceResponse, error) {
			return freshetv1.NewMembershipServiceClient(node).Replace(ctx, &freshetv1.ReplaceRequest{Dead: dead, Successor: successor})
		})
		for _, answer := range answers {
			for _, g := range answer.GetGroups() {
				if g.Group < cluster.Groups {
					if !slices.Equal(g.Members, latest[g.Group].GetMembers()) {
						progress(int(g.Group), g.Members)
					}
					latest[g.Group] = g
				}
			}
		}
		behind := slices.IndexFunc(latest, func(g *freshetv1.GroupReplacement) bool { return !g.GetWhole() })
		if behind < 0 {
			return nil
		}
		if err != nil && time.Since(began) > replaceTimeout {
			return fmt.Errorf("%w; then run the same command again, since a group that has not moved can stand no other fault", err)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("group %d is not yet whole (`freshet status` says why): %w", behind, ctx.Err())
		case <-time.After(200 * time.Millisecond):
		}
		// The successor may be listed only now, and may already lead a group.
		if newer, err := describeOrigin(ctx, origins, options, describeNodes); err == nil {
			cluster = newer
		}
	}
}

// askOrigins makes a call on every origin node. One that is down has a nil answer, and is no error.
func askOrigins[Response any](
	ctx context.Context, cluster *freshetv1.DescribeResponse, options []grpc.DialOption,
	call func(context.Context, *grpc.ClientConn) (*Response, error),
) ([]*Response, error) {
	return askOriginsWithin(ctx, describeTimeout, cluster, options, call)
}

func askOriginsWithin[Response any](
	ctx context.Context, timeout time.Duration, cluster *freshetv1.DescribeResponse, options []grpc.DialOption,
	call func(context.Context, *grpc.ClientConn) (*Response, error),
) ([]*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answers, refusals := make([]*Response, len(cluster.Origins)), make([]error, len(cluster.Origins))
	var asking sync.WaitGroup
	for i, node := range cluster.Origins {
		asking.Go(func() {
			connection, err := dial(trust.Origin, node.Address, options)
			if err == nil {
				defer connection.Close()
				answers[i], err = call(ctx, connection)
			}
			if err != nil && !leader.Transient(err) {
				refusals[i] = errors.New(status.Convert(err).Message())
			}
		})
	}
	asking.Wait()
	return answers, cmp.Or(refusals...)
}
