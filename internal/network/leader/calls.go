package leader

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/answer"
	"github.com/larkfeed/freshet/internal/publishing/batch"
)

// SequenceTrailer names the trailer in which a PublishToGroup stream that fails gives the refused request's sequence.
const SequenceTrailer = "freshet-sequence"

// OvertakenPrefix begins the message of the ABORTED with which a leader refuses a request that another writer has overtaken.
// The leader has waited for its log before it answers so. The request should therefore go again without a pause.
const OvertakenPrefix = "overtaken:"

// ErrLate says that a leader has refused a request for the time at which its author sent it. Only a new copy from the author can land.
var ErrLate = errors.New("the request was sent too long ago")

// Life is when a request's author sent it, if that is known, and when it expires. Both are on [Now].
type Life struct {
	Sent     *time.Duration
	Deadline time.Duration
}

// Publish sends one request to its group's leader, again if need be, and returns its answer.
// A request with rows needs [Finder.PublishBefore].
func (f *Finder) Publish(ctx context.Context, request *freshetv1.PublishToGroupRequest) (*freshetv1.PublishToGroupResponse, error) {
	return f.PublishBefore(ctx, 0, request)
}

// PublishBefore is Publish for rows, which no leader takes after a deadline on [Now].
func (f *Finder) PublishBefore(ctx context.Context, deadline time.Duration, request *freshetv1.PublishToGroupRequest) (*freshetv1.PublishToGroupResponse, error) {
	return f.PublishIf(ctx, Life{Deadline: deadline}, request, func(time.Duration) error { return nil })
}

// PublishIf is PublishBefore for a caller that can check its own clock. Each try is sent only if
// stillInTime returns nil, which is given [Clock.SurprisedAt] of the readings that its expiry rests on.
func (f *Finder) PublishIf(
	ctx context.Context, life Life, request *freshetv1.PublishToGroupRequest, stillInTime func(surprisedAt time.Duration) error,
) (*freshetv1.PublishToGroupResponse, error) {
	leaderClock := f.Clock(int(request.Group))
	request.PassOn = true
	var acknowledgement *freshetv1.PublishToGroupResponse
	err := f.DoPublish(ctx, int(request.Group), func(ctx context.Context, leader *grpc.ClientConn) error {
		if request.Rows != nil {
			request.Expires, request.LifetimeMs = leaderClock.span(life)
		}
		if err := stillInTime(leaderClock.SurprisedAt()); err != nil {
			return err
		}
		one := &exchange{request: request}
		call := f.Call(ctx, int(request.Group), leader, one)
		call.Offer()
		call.Flush()
		f.burst.add(-1)
		_ = call.Wait() // the answer has any error
		received, err := one.answer.Published, one.answer.Err
		if err != nil {
			if tooSlow := leaderClock.HearRefusal(one.answer.Trailer); tooSlow && life.Sent != nil && request.Expires.GetClock() == leaderClock.Before(0).Clock {
				return ErrLate
			}
			return RetryIfBroken(err)
		}
		if !batch.AcknowledgementIntact(received) {
			return answer.ErrDamaged
		}
		leaderClock.Hear(received.Now)
		acknowledgement = received
		return nil
	})
	return acknowledgement, err
}

// NewEpoch returns an epoch above all earlier ones. It is a version of group 0, so no two callers
// get the same one. Taking it changes nothing, so a first attempt that lands late cannot fence the second.
func (f *Finder) NewEpoch(ctx context.Context) (uint64, error) {
	taken, err := f.Publish(ctx, &freshetv1.PublishToGroupRequest{})
	return taken.GetVersion(), err
}

// OpenWriter moves a writer to a new epoch in every group.
func (f *Finder) OpenWriter(ctx context.Context, writer string, groups int) (epoch uint64, err error) {
	epoch, err = f.NewEpoch(ctx)
	if err != nil {
		return 0, err
	}
	if err := f.awaitLeaders(ctx, groups); err != nil {
		return 0, err
	}
	f.burst.add(groups)
	stamp := batch.NewStamp(writer, epoch)
	calls, ctx := errgroup.WithContext(ctx)
	for group := range groups {
		calls.Go(func() error {
			_, err := f.Publish(ctx, &freshetv1.PublishToGroupRequest{Group: uint32(group), Stamp: stamp})
			return err
		})
	}
	return epoch, calls.Wait()
}

// FenceEpoch ends one epoch of a writer in every group, and leaves any later one alone.
func (f *Finder) FenceEpoch(ctx context.Context, writer string, epoch uint64, groups int) error {
	stamp := batch.NewStamp(writer, epoch+1)
	calls, ctx := errgroup.WithContext(ctx)
	for group := range groups {
		calls.Go(func() error {
			_, err := f.Publish(ctx, &freshetv1.PublishToGroupRequest{Group: uint32(group), Stamp: stamp})
			if code := status.Code(err); code == codes.FailedPrecondition || code == codes.InvalidArgument {
				return nil // that epoch has ended already, or never began
			}
			return err
		})
	}
	return calls.Wait()
}

// awaitLeaders lets a new client send all its openings at once. Each node asks group 0 about
// an opening, and that group checks the epoch only once for the questions that come together.
func (f *Finder) awaitLeaders(ctx context.Context, groups int) error {
	for group := range groups {
		if err := f.DoPublish(ctx, group, func(context.Context, *grpc.ClientConn) error { return nil }); err != nil {
			return err
		}
	}
	return nil
}

// Read returns rows of the named table from their leaders.
func (f *Finder) Read(ctx context.Context, shape partition.Shape, name string, table row.Table, ids []uint64) (*freshetv1.ReadResponse, error) {
	whole := &freshetv1.ReadResponse{Versions: make([]uint64, len(ids)), Values: make([][]byte, len(ids))}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(2 * shape.Groups)
	parts := batch.Batch{Table: table, Deletes: ids}.Split(shape, batch.PartRows(table))
	sums := make([]answer.Part, len(parts))
	for n, part := range parts {
		request := &freshetv1.ReadRequest{Table: name, Ids: part.Deletes, LocalOnly: true}
		calls.Go(func() error {
			return f.Do(ctx, part.Group, func(ctx context.Context, leader *grpc.ClientConn) error {
				some, err := freshetv1.NewPublishServiceClient(leader).Read(ctx, request)
				if err == nil {
					err = answer.CheckRead(request, some)
				}
				if err != nil {
					return err
				}
				if len(some.Versions) != len(part.Rows) || len(some.Values) != len(part.Rows) {
					return fmt.Errorf("group %d answered %d of %d ids", part.Group, len(some.Versions), len(part.Rows))
				}
				for i, at := range part.Rows {
					whole.Versions[at], whole.Values[at] = some.Versions[i], some.Values[i]
				}
				sums[n] = answer.Part{Places: part.Rows, Checksum: some.Checksum}
				return nil
			})
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	if err := answer.Join(&freshetv1.ReadRequest{Table: name, Ids: ids}, whole, sums); err != nil {
		return nil, err
	}
	return whole, nil
}

// List returns a page of a listing from its group's leader. It asks again for one that arrives damaged.
func (f *Finder) List(ctx context.Context, group int, request *freshetv1.ListRequest) (page *freshetv1.ListResponse, err error) {
	err = f.Do(ctx, group, func(ctx context.Context, leader *grpc.ClientConn) (err error) {
		page, err = freshetv1.NewTableServiceClient(leader).List(ctx, request)
		if err != nil {
			return err
		}
		return answer.CheckList(request, page)
	})
	return page, err
}

// Ask makes a call of the TableService to a group's leader, as Do does.
func Ask[Request, Response any](
	ctx context.Context, f *Finder, group int,
	call func(freshetv1.TableServiceClient, context.Context, *Request, ...grpc.CallOption) (*Response, error), request *Request,
) (response *Response, err error) {
	err = f.Do(ctx, group, func(ctx context.Context, leader *grpc.ClientConn) (err error) {
		response, err = call(freshetv1.NewTableServiceClient(leader), ctx, request)
		return err
	})
	return response, err
}
