package client

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/leader"
)

// A fencedStream ends with the refusal of its oldest request, and so answers none of the later ones.
type fencedStream struct {
	freshetv1.PublishService_PublishToGroupClient
}

func (fencedStream) Recv() (*freshetv1.PublishToGroupResponse, error) {
	return nil, status.Error(codes.FailedPrecondition, "the writer has been replaced")
}

func (fencedStream) Trailer() metadata.MD { return nil }

func TestAFencedPublisherWaitsForNoRequestToExpire(t *testing.T) {
	l := &lane{writer: "trainer", epoch: 1, changed: make(chan struct{}), leaderClock: &leader.Clock{}}
	l.leaderClock.Hear(&freshetv1.ClockReading{Clock: 1, Milliseconds: 1})
	ctx, cancel := context.WithCancel(t.Context())
	var parts []*part
	for range 3 {
		p := &part{ctx: ctx, rows: &freshetv1.Rows{}, done: make(chan struct{})}
		l.push(p)
		l.next(ctx)
		parts = append(parts, p)
	}
	l.receive(fencedStream{})

	began := time.Now()
	cancel()
	for _, p := range parts {
		if _, err := p.wait(); err == nil {
			t.Errorf("part %d has no error", p.sequence)
		}
	}
	l.stopSending()
	l.settle()
	if waited := time.Since(began); waited > laneTimeout/2 {
		t.Errorf("cancelling and closing took %v", waited)
	}
}
