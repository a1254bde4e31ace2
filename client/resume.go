package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// Resume tells an origin that waits for relays after a cold start that it is on its newest disks, and may go on without them.
// It returns what each group has done, even with an error. Calling it again is safe, and so is calling it when nothing waits.
//
// It first waits until every group has a leader, and resumes none if a relay has versions that any of them lacks.
// Every row is then shown under a higher version, so no host goes backward. But if the origin is on a backup, and no relay
// in reach shows that, the later publishes are lost with no rescue: use [Override] then.
func Resume(ctx context.Context, origins []string, options ...grpc.DialOption) ([]*freshetv1.ResumedGroup, error) {
	cluster, err := describeOrigin(ctx, origins, options, describeWhenUp)
	if err != nil {
		return nil, err
	}
	if _, err := resumeAtLeaders(ctx, cluster, &freshetv1.ResumeRequest{DryRun: true}, options); err != nil {
		return nil, err
	}
	groups, err := resumeAtLeaders(ctx, cluster, &freshetv1.ResumeRequest{}, options)
	return slices.DeleteFunc(groups, func(g *freshetv1.ResumedGroup) bool { return g == nil }), err
}

// resumeAtLeaders repeats a request until each group's leader has answered. A group that has not is nil.
func resumeAtLeaders(
	ctx context.Context, cluster *freshetv1.DescribeResponse, request *freshetv1.ResumeRequest, options []grpc.DialOption,
) ([]*freshetv1.ResumedGroup, error) {
	groups := make([]*freshetv1.ResumedGroup, cluster.Groups)
	outcome := "it may or may not have resumed"
	if request.DryRun {
		outcome = "nothing was resumed"
	}
	for patience := describeTimeout; ; {
		asked := time.Now()
		answers, err := askOriginsWithin(ctx, patience, cluster, options, func(ctx context.Context, node *grpc.ClientConn) (*freshetv1.ResumeResponse, error) {
			return freshetv1.NewMembershipServiceClient(node).Resume(ctx, request)
		})
		for _, answer := range answers {
			for _, g := range answer.GetGroups() {
				if g.Group < cluster.Groups && groups[g.Group] == nil {
					groups[g.Group] = g
				}
			}
		}
		unanswered := slices.Index(groups, nil)
		if err != nil || unanswered < 0 {
			return groups, err
		}
		if time.Since(asked) >= patience {
			patience *= 2 // a node that has just started can be slow at every try
		}
		select {
		case <-ctx.Done():
			return groups, fmt.Errorf("no leader of group %d has answered, so %s. `freshet status` says why. "+
				"If the nodes are still loading, run this again, with a longer --timeout: %w", unanswered, outcome, ctx.Err())
		case <-time.After(200 * time.Millisecond):
		}
	}
}
