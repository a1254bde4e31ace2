package client

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/leader"
)

// PrepareImport is for `freshet import`. It sends a request to every group, and returns their answers in order. It is safe to repeat.
func (o *Origin) PrepareImport(ctx context.Context, request *freshetv1.PrepareImportRequest) ([]*freshetv1.PrepareImportResponse, error) {
	answers := make([]*freshetv1.PrepareImportResponse, o.shape.Groups)
	var calls errgroup.Group
	for group := range answers {
		calls.Go(func() (err error) {
			own := proto.CloneOf(request)
			own.Group = uint32(group)
			answers[group], err = leader.Ask(ctx, o.leaders, group, freshetv1.TableServiceClient.PrepareImport, own)
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, fmt.Errorf("ask whether the origin takes the rows: %w", err)
	}
	return answers, nil
}
