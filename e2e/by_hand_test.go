package e2e

import (
	"context"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// firstRequest opens a writer through the plain API, and returns its first request to that node. It is good for an hour.
func firstRequest(ctx context.Context, node freshetv1.PublishServiceClient, writer string, rows *freshetv1.Rows) (*freshetv1.PublishRequest, error) {
	opened, err := node.OpenWriter(ctx, &freshetv1.OpenWriterRequest{Writer: writer})
	if err != nil {
		return nil, err
	}
	return &freshetv1.PublishRequest{Rows: rows, Stamp: &freshetv1.Stamp{Writer: writer, Epoch: opened.Epoch, Sequence: 1}, Expires: anHourAfter(opened.Now)}, nil
}

func anHourAfter(now *freshetv1.ClockReading) *freshetv1.ClockReading {
	return &freshetv1.ClockReading{Clock: now.Clock, Milliseconds: now.Milliseconds + 3_600_000}
}
