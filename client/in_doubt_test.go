package client

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/leader"
)

func TestAFencedPublisherWaitsForNoRequestToExpire(t *testing.T) {
	l := &lane{writer: "trainer", epoch: 1, leaderClock: &leader.Clock{}}
	l.leaderClock.Hear(&freshetv1.ClockReading{Clock: 1, Milliseconds: 1})
	ctx, cancel := context.WithCancel(t.Context())
	var parts []*part
	for range 3 {
		p := pushEmpty(ctx, l)
		l.Next()
		parts = append(parts, p)
	}
	// The stream ends with the refusal of its oldest request, and so answers none of the later ones.
	l.Take(leader.Answer{Err: status.Error(codes.FailedPrecondition, "the writer has been replaced")})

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
