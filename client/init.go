package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/clusterid"
)

// InitOptions changes what [Init] does.
type InitOptions struct {
	// AbandonRegions makes a new cluster even if relays hold the rows of an earlier one.
	// Those rows stay on their disks, and are no longer served.
	// It lets a new cluster begin where an old one's relays still run. That gain has no figure. It is off by default because an origin
	// that has only lost its volumes looks the same, and its regions may hold the last copy of the model. Turn it on when the old rows
	// are not wanted, or have been salvaged. See journal/a-clusters-id.md.
	AbandonRegions bool
}

// InitResult is the cluster that [Init] made or found.
type InitResult struct {
	ClusterID string
	// Created is false if the cluster was there already, or another call made it.
	Created bool
}

// Init begins a new cluster on origin nodes that are all running on empty folders, and
// returns once its groups have been founded. It waits for the nodes to start until ctx ends.
// If they already belong to a cluster it changes nothing. It is safe to interrupt and to repeat.
func Init(ctx context.Context, origins []string, how InitOptions, options ...grpc.DialOption) (InitResult, error) {
	cluster, err := describeOrigin(ctx, origins, options, describeWhenUp)
	if err != nil {
		return InitResult{}, err
	}
	var result InitResult
	var waitingFor error
	for {
		round := askToInit(ctx, cluster, how, options)
		if round.refusal != nil {
			return InitResult{}, round.refusal
		}
		result.Created = result.Created || round.created
		result.ClusterID = string(clusterid.Prevailing(round.ids))
		switch {
		case result.ClusterID != "" && !round.founding:
			return result, nil
		case result.ClusterID == "" && len(round.ids) > 1:
			return InitResult{}, errors.New("the origin nodes have the folders of different clusters: see `freshet status`")
		case ctx.Err() == nil:
			waitingFor = cmp.Or(round.delay, errors.New("its groups are not yet founded: see `freshet status`"))
		}
		select {
		case <-ctx.Done():
			return InitResult{}, fmt.Errorf("%w; it is safe to run this again", cmp.Or(waitingFor, ctx.Err()))
		case <-time.After(100 * time.Millisecond):
		}
	}
}

// initRound is what the origin nodes answered to one call of Init each.
type initRound struct {
	// ids has those of the nodes that have one.
	ids               []clusterid.ID
	created, founding bool
	// A delay may pass by itself, and a refusal will not.
	delay, refusal error
}

func askToInit(ctx context.Context, cluster *freshetv1.DescribeResponse, how InitOptions, options []grpc.DialOption) (round initRound) {
	type outcome struct {
		answer *freshetv1.InitResponse
		err    error
	}
	outcomes, _ := askOrigins(ctx, cluster, options, func(ctx context.Context, node *grpc.ClientConn) (*outcome, error) {
		answer, err := freshetv1.NewMembershipServiceClient(node).Init(ctx, &freshetv1.InitRequest{AbandonRegions: how.AbandonRegions})
		return &outcome{answer, err}, nil
	})
	for i, o := range outcomes {
		if o == nil {
			continue
		}
		switch problem := status.Convert(o.err); problem.Code() {
		case codes.OK:
			if o.answer.ClusterId != "" {
				round.ids = append(round.ids, clusterid.ID(o.answer.ClusterId))
			}
			round.created = round.created || o.answer.Created
			round.founding = round.founding || o.answer.Founding
		case codes.Unavailable, codes.DeadlineExceeded, codes.Canceled:
			round.delay = errors.Join(round.delay, fmt.Errorf("%s: %s", cluster.Origins[i].Name, problem.Message()))
		default:
			round.refusal = errors.New(problem.Message())
		}
	}
	return round
}
