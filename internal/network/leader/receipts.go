package leader

import (
	"context"
	"math"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/timestamppb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// AskReleases is Ask for the ReleaseService.
func AskReleases[Request, Response any](
	ctx context.Context, f *Finder, group int,
	call func(freshetv1.ReleaseServiceClient, context.Context, *Request, ...grpc.CallOption) (*Response, error), request *Request,
) (response *Response, err error) {
	err = f.Do(ctx, group, func(ctx context.Context, leader *grpc.ClientConn) (err error) {
		response, err = call(freshetv1.NewReleaseServiceClient(leader), ctx, request, grpc.MaxCallRecvMsgSize(math.MaxInt32))
		return err
	})
	return response, err
}

// leastWhole orders the states. Where groups differ about a moment, the higher counts.
var leastWhole = map[freshetv1.Receipt_State]int{
	freshetv1.Receipt_STATE_UNSPECIFIED: 1, freshetv1.Receipt_STATE_OPEN: 2, freshetv1.Receipt_STATE_FIRST_LOAD: 3,
}

// ListReceipts returns those of some tables, or of all. Unless at is zero, a table counts as whole only if each of so many groups says that it was then.
func (f *Finder) ListReceipts(ctx context.Context, groups int, tables []string, at time.Time) (map[string]*freshetv1.Receipt, error) {
	var moment *timestamppb.Timestamp
	answers := make([]*freshetv1.ListReceiptsResponse, 1)
	if !at.IsZero() {
		moment, answers = timestamppb.New(at), make([]*freshetv1.ListReceiptsResponse, groups)
	}
	calls, ctx := errgroup.WithContext(ctx)
	for group := range answers {
		calls.Go(func() (err error) {
			request := &freshetv1.ListReceiptsRequest{Tables: tables, Group: uint32(group), At: moment}
			answers[group], err = AskReleases(ctx, f, group, freshetv1.ReleaseServiceClient.ListReceipts, request)
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	for table, receipt := range answers[0].Receipts {
		for _, answer := range answers[1:] {
			if other := answer.Receipts[table].GetState(); leastWhole[other] > leastWhole[receipt.State] {
				receipt.State = other
			}
		}
	}
	return answers[0].Receipts, nil
}
