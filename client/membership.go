package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/leader"
	"github.com/larkfeed/freshet/internal/network/trust"
)

// replacePatience outlasts the few seconds for which a leader takes a silent node to be up.
// Each leader counts them for itself, so giving up sooner could leave only some groups moved.
const replacePatience = 10 * time.Second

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
		if err != nil && time.Since(began) > replacePatience {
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

// Override has the given groups, or all, go on with the origin nodes that are up,
// if they are without a leader. Acknowledged rows that only other nodes hold are
// lost. A group that a region is ahead of, as after a restore from a backup, replaces
// that region's rows by its own. It returns what was done, by group.
func Override(ctx context.Context, origins []string, groups []int, options ...grpc.DialOption) (map[int][]string, error) {
	cluster, err := describeOrigin(ctx, origins, options, describeNodes)
	if err != nil {
		return nil, err
	}
	claims, err := askOrigins(ctx, cluster, options, leadersOf)
	if err != nil {
		return nil, err
	}
	var led, leaderless []uint32
	for group := range cluster.Groups {
		switch {
		case len(groups) > 0 && !slices.Contains(groups, int(group)):
		case slices.ContainsFunc(claims, func(c *freshetv1.WatchLeadersResponse) bool { return c.GetTerms()[group] != 0 }):
			led = append(led, group) // a node that is cut off from a healthy group would go on alone, and prevail
		default:
			leaderless = append(leaderless, group)
		}
	}
	outcomes := map[int][]string{}
	err = overrideOnAll(ctx, cluster, options, leaderless, led, outcomes)
	for lastChange := time.Now(); err == nil && time.Since(lastChange) < overrideSettles; {
		select {
		case <-ctx.Done():
			return outcomes, ctx.Err()
		case <-time.After(200 * time.Millisecond):
		}
		overridden := len(outcomes)
		rest := slices.DeleteFunc(slices.Concat(led, leaderless), func(group uint32) bool { return outcomes[int(group)] != nil })
		err = overrideOnAll(ctx, cluster, options, nil, rest, outcomes)
		if len(outcomes) > overridden {
			lastChange = time.Now()
		}
	}
	return outcomes, err
}

// overrideSettles is how long Override goes on after the last group that it changed. Just after a restore,
// groups elect leaders and find out that they are behind one by one, so a single round would miss some.
// The wait also lets the last override get into its log before the operator restarts the trainers.
const overrideSettles = 3 * time.Second

// overrideOnAll has every node do its part, and adds what they did to outcomes.
func overrideOnAll(
	ctx context.Context, cluster *freshetv1.DescribeResponse, options []grpc.DialOption, leaderless, led []uint32, outcomes map[int][]string,
) error {
	answers, err := askOrigins(ctx, cluster, options, func(ctx context.Context, node *grpc.ClientConn) (*map[uint32]string, error) {
		done, err := overrideOn(ctx, freshetv1.NewMembershipServiceClient(node), leaderless, led)
		return &done, err
	})
	for i, done := range answers {
		if done == nil {
			continue
		}
		for group, outcome := range *done {
			outcomes[int(group)] = append(outcomes[int(group)], cluster.Origins[i].Name+" "+outcome)
		}
	}
	return err
}

// overrideOn has one node do its part, and returns what it did, by group.
func overrideOn(ctx context.Context, node freshetv1.MembershipServiceClient, leaderless, led []uint32) (map[uint32]string, error) {
	done := map[uint32]string{}
	if len(leaderless) > 0 {
		answer, err := node.Override(ctx, &freshetv1.OverrideRequest{AcceptDataLoss: true, Groups: leaderless})
		if err != nil {
			return done, err
		}
		maps.Copy(done, answer.Outcomes)
	}
	if len(led) > 0 {
		answer, err := node.AcceptLoss(ctx, &freshetv1.AcceptLossRequest{AcceptDataLoss: true, Groups: led})
		if err != nil && status.Code(err) != codes.Unimplemented { // an older release never stops for a loss
			return done, err
		}
		maps.Copy(done, answer.GetOutcomes())
	}
	return done, nil
}

func leadersOf(ctx context.Context, node *grpc.ClientConn) (*freshetv1.WatchLeadersResponse, error) {
	stream, err := freshetv1.NewPublishServiceClient(node).WatchLeaders(ctx, &freshetv1.WatchLeadersRequest{})
	if err != nil {
		return nil, err
	}
	return stream.Recv()
}

// askOrigins makes a call on every origin node. One that is down has a nil answer, and is no error.
func askOrigins[Response any](
	ctx context.Context, cluster *freshetv1.DescribeResponse, options []grpc.DialOption,
	call func(context.Context, *grpc.ClientConn) (*Response, error),
) ([]*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, describePatience)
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
