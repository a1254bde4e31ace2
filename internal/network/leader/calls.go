package leader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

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

// Publish sends one request to its group's leader, and returns its answer. Rows without a
// stamp are not sent again once they may have been taken: the repeat could land over a newer value.
func (f *Finder) Publish(ctx context.Context, request *freshetv1.PublishToGroupRequest) (acknowledgement *freshetv1.PublishToGroupResponse, err error) {
	repeatable := request.Rows == nil || request.Stamp.GetWriter() != ""
	var unknown error
	request.PassOn = true
	err = f.DoPublish(ctx, int(request.Group), func(ctx context.Context, leader *grpc.ClientConn) error {
		stream, err := freshetv1.NewPublishServiceClient(leader).PublishToGroup(ctx)
		if err != nil {
			return err
		}
		if err := stream.Send(request); err != nil && !errors.Is(err, io.EOF) { // after EOF, Recv has the cause
			return err
		}
		acknowledgement, err = stream.Recv()
		if err == nil && !batch.AcknowledgementIntact(acknowledgement) {
			acknowledgement, err = nil, answer.ErrDamaged
		}
		if !repeatable && Transient(err) && status.Code(err) != codes.ResourceExhausted {
			unknown = status.Errorf(codes.Unavailable, "group %d may or may not have published the rows (%s): "+
				"give publishes a stamp, so that they can be retried", request.Group, status.Convert(err).Message())
			return nil
		}
		return err
	})
	return acknowledgement, cmp.Or(err, unknown)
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
