package e2e

import (
	"context"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/leader"
)

// firstRequest opens a writer through the plain API, and returns its first request to that node. It is good for an hour.
func firstRequest(ctx context.Context, node freshetv1.PublishServiceClient, writer string, rows *freshetv1.Rows) (*freshetv1.PublishRequest, error) {
	opened, err := node.OpenWriter(ctx, &freshetv1.OpenWriterRequest{Writer: writer})
	if err != nil {
		return nil, err
	}
	return &freshetv1.PublishRequest{Rows: rows, Stamp: &freshetv1.Stamp{Writer: writer, Epoch: opened.Epoch, Sequence: 1}, Expires: anHourAfter(opened.Now)}, nil
}

// publishByHand sends a request again for as long as it is refused as overtaken, which any change of leader can cause.
func publishByHand(ctx context.Context, node freshetv1.PublishServiceClient, request *freshetv1.PublishRequest) (*freshetv1.PublishResponse, error) {
	for {
		var trailer metadata.MD
		response, err := node.Publish(ctx, request, grpc.Trailer(&trailer))
		if !leader.IsOvertaken(err) {
			return response, err
		}
		var now freshetv1.ClockReading
		if _, err := fmt.Sscan(trailer.Get(leader.ClockTrailer)[0], &now.Clock, &now.Milliseconds); err != nil {
			return nil, err
		}
		request.Expires = anHourAfter(&now)
	}
}

func anHourAfter(now *freshetv1.ClockReading) *freshetv1.ClockReading {
	return &freshetv1.ClockReading{Clock: now.Clock, Milliseconds: now.Milliseconds + 3_600_000}
}
