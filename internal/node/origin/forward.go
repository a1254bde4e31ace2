package origin

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/publishing/batch"
)

// forwardPatience is how long a call that is passed on may wait for leaders.
const forwardPatience = 15 * time.Second

// OpenWriter is part of the PublishService.
func (o *origin) OpenWriter(ctx context.Context, request *freshetv1.OpenWriterRequest) (*freshetv1.OpenWriterResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, forwardPatience)
	defer cancel()
	epoch, err := o.leaders.OpenWriter(ctx, request.Writer, o.shape.Groups)
	if err != nil {
		return nil, asStatus(err)
	}
	return &freshetv1.OpenWriterResponse{Epoch: epoch}, nil
}

// Publish is part of the PublishService.
func (o *origin) Publish(ctx context.Context, request *freshetv1.PublishRequest) (*freshetv1.PublishResponse, error) {
	if request.Rows == nil {
		return nil, invalid(errors.New("rows: it is missing: give a table, and ids with values or deletes"))
	}
	whole, err := o.batch(ctx, request.Rows)
	if err == nil {
		err = cmp.Or(whole.CheckSize(), whole.Check())
	}
	if err != nil {
		return nil, invalid(err)
	}
	release, err := o.intake.forward(2 * (len(whole.Values) + 8*whole.Len()))
	if err != nil {
		return nil, asStatus(err)
	}
	defer release()

	ctx, cancel := context.WithTimeout(ctx, forwardPatience)
	defer cancel()
	versions := make([]uint64, whole.Len())
	var calls errgroup.Group
	for _, part := range whole.Split(o.shape, batch.MaxRows) { // one part a group, since all carry the same sequence
		calls.Go(func() error {
			answer, err := o.leaders.Publish(ctx, &freshetv1.PublishToGroupRequest{
				Group: uint32(part.Group), Rows: part.ToRows(request.Rows.Table), Stamp: request.Stamp,
			})
			if err != nil {
				return err
			}
			return part.PlaceVersions(versions, answer)
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, asStatus(err)
	}
	return &freshetv1.PublishResponse{Versions: versions}, nil
}
