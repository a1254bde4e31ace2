package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/answer"
)

// ErrRolledBack says that an operator has rolled the table's release back. The Publisher will never publish to that release again.
var ErrRolledBack = errors.New("a rollback has stopped this writer")

// asRolledBack returns the origin's refusal as an ErrRolledBack, or nil if it is another.
func asRolledBack(err error) error {
	advice, found := strings.CutPrefix(status.Convert(err).Message(), ErrRolledBack.Error())
	if !found || status.Code(err) != codes.FailedPrecondition {
		return nil
	}
	return fmt.Errorf("%w%s", ErrRolledBack, advice)
}

// These calls are for operators; see docs/rollback.md. Each waits through a change of leader, and may be made again after any failure.

const followRollbackEvery = 100 * time.Millisecond

// PlanRollback counts the rows that a rollback would change.
func (o *Origin) PlanRollback(ctx context.Context, request *freshetv1.PlanRollbackRequest) (*freshetv1.PlanRollbackResponse, error) {
	return callRollbacks(ctx, o, 0, freshetv1.RollbackServiceClient.PlanRollback, request)
}

// BeginRollback has the origin stop a release's writers, and restore its rows. That goes on whatever becomes of the caller.
func (o *Origin) BeginRollback(ctx context.Context, request *freshetv1.BeginRollbackRequest) (*freshetv1.Rollback, error) {
	response, err := callRollbacks(ctx, o, 0, freshetv1.RollbackServiceClient.BeginRollback, request)
	return response.GetRollback(), err
}

// AwaitRollback returns once the origin has every row as it was. Meanwhile it calls progress, unless that is nil.
func (o *Origin) AwaitRollback(ctx context.Context, begun *freshetv1.Rollback, progress func(*freshetv1.Rollback)) (*freshetv1.Rollback, error) {
	for {
		response, err := callRollbacks(ctx, o, 0, freshetv1.RollbackServiceClient.GetRollback, &freshetv1.GetRollbackRequest{Release: begun.Release})
		switch latest := response.GetRollback(); {
		case err != nil:
			return nil, err
		case latest.GetId() != begun.Id:
			return nil, errors.New("another command has replaced the rollback, or let the writers go on: see `freshet status`")
		case latest.Phase == freshetv1.RollbackPhase_ROLLBACK_PHASE_FAILED:
			return nil, fmt.Errorf("the rollback has failed, and the writers stay stopped: %s", latest.Trouble)
		case latest.Phase == freshetv1.RollbackPhase_ROLLBACK_PHASE_DONE:
			return latest, nil
		case progress != nil:
			progress(latest)
		}
		select {
		case <-time.After(followRollbackEvery):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// ResumeWriters lets a release that was rolled back take rows again, from publishers that are made afterwards.
func (o *Origin) ResumeWriters(ctx context.Context, request *freshetv1.ResumeWritersRequest) (*freshetv1.ResumeWritersResponse, error) {
	return callRollbacks(ctx, o, 0, freshetv1.RollbackServiceClient.ResumeWriters, request)
}

// Groups returns how many Raft groups the cluster has.
func (o *Origin) Groups() int { return o.shape.Groups }

// ReadHistory is for `freshet export --at`.
func (o *Origin) ReadHistory(ctx context.Context, request *freshetv1.ReadHistoryRequest) (*freshetv1.ReadHistoryResponse, error) {
	return callRollbacks(ctx, o, int(request.Group), readHistoryPage, request)
}

func readHistoryPage(service freshetv1.RollbackServiceClient, ctx context.Context, request *freshetv1.ReadHistoryRequest, options ...grpc.CallOption) (*freshetv1.ReadHistoryResponse, error) {
	page, err := answer.ReceiveHistory(service.ReadHistory(ctx, request, options...))
	if failure, isStatus := status.FromError(err); err != nil && isStatus {
		return nil, printableStatus(failure)
	}
	return page, err
}

func callRollbacks[Request, Response any](
	ctx context.Context, o *Origin, group int,
	call func(freshetv1.RollbackServiceClient, context.Context, *Request, ...grpc.CallOption) (*Response, error), request *Request,
) (response *Response, err error) {
	err = o.leaders.Do(ctx, group, func(ctx context.Context, leader *grpc.ClientConn) (err error) {
		response, err = call(freshetv1.NewRollbackServiceClient(leader), ctx, request, grpc.MaxCallRecvMsgSize(math.MaxInt32))
		return err
	})
	return response, err
}
