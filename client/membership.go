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
	"github.com/larkfeed/freshet/internal/leader"
)

// Replace moves the seats of an origin node that is gone for good to other origin
// nodes, preferring successor unless it is empty. It returns once every group has
// three voters again, and calls progress whenever a group's members change.
// Stopping early undoes nothing, and calling it again is safe.
func Replace(ctx context.Context, origins []string, dead, successor string, progress func(group int, members []string), options ...grpc.DialOption) error {
	cluster, err := describeOrigin(ctx, origins, options)
	if err != nil {
		return err
	}
	latest := make([]*freshetv1.GroupReplacement, cluster.Groups)
	for {
		answers, err := askOrigins(ctx, cluster, options, freshetv1.MembershipServiceClient.Replace,
			&freshetv1.ReplaceRequest{Dead: dead, Successor: successor})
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
		if err != nil || behind < 0 {
			return err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("group %d is not yet whole (`freshet status` says why): %w", behind, ctx.Err())
		case <-time.After(200 * time.Millisecond):
		}
	}
}

// Override has the given groups, or all, go on with the origin nodes that are up,
// if they are without a leader. Acknowledged rows that only other nodes hold are
// lost. It returns what was done, by group.
func Override(ctx context.Context, origins []string, groups []int, options ...grpc.DialOption) (map[int][]string, error) {
	cluster, err := describeOrigin(ctx, origins, options)
	if err != nil {
		return nil, err
	}
	request := &freshetv1.OverrideRequest{AcceptDataLoss: true}
	for _, group := range groups {
		request.Groups = append(request.Groups, uint32(group))
	}
	answers, err := askOrigins(ctx, cluster, options, freshetv1.MembershipServiceClient.Override, request)
	outcomes := map[int][]string{}
	for i, answer := range answers {
		for group, outcome := range answer.GetOutcomes() {
			outcomes[int(group)] = append(outcomes[int(group)], cluster.Origins[i].Name+" "+outcome)
		}
	}
	return outcomes, err
}

func describeOrigin(ctx context.Context, origins []string, options []grpc.DialOption) (*freshetv1.DescribeResponse, error) {
	connection, err := quickestOrigin(ctx, origins, options)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, describePatience)
	defer cancel()
	return describe(ctx, connection)
}

// askOrigins makes a call on every origin node. One that is down has a nil answer, and is no error.
func askOrigins[Request, Response any](
	ctx context.Context, cluster *freshetv1.DescribeResponse, options []grpc.DialOption,
	call func(freshetv1.MembershipServiceClient, context.Context, *Request, ...grpc.CallOption) (*Response, error), request *Request,
) ([]*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, describePatience)
	defer cancel()
	answers, refusals := make([]*Response, len(cluster.Origins)), make([]error, len(cluster.Origins))
	var asking sync.WaitGroup
	for i, node := range cluster.Origins {
		asking.Go(func() {
			connection, err := dial(node.Address, options)
			if err == nil {
				defer connection.Close()
				answers[i], err = call(freshetv1.NewMembershipServiceClient(connection), ctx, request)
			}
			if err != nil && !leader.Passing(err) {
				refusals[i] = errors.New(status.Convert(err).Message())
			}
		})
	}
	asking.Wait()
	return answers, cmp.Or(refusals...)
}
