package client

import (
	"context"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/leader"
)

// pushEmpty queues a batch of one part, which has no rows.
func pushEmpty(ctx context.Context, l *lane) *part {
	p, unsent := &part{ctx: ctx, rows: &freshetv1.Rows{}, batch: newSubmission(ctx, 1, []*lane{l})}, offers{}
	l.push(p, nil, &unsent)
	unsent.flush()
	return p
}

// As when a trainer's certificate is replaced by a reader's: no origin node will say who leads.
func TestAPublishThatIsDeniedBeforeItFindsALeaderFails(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error { return status.Error(codes.PermissionDenied, "no") }))
	go server.Serve(listener)
	defer server.Stop()
	leaders := leader.NewFinder([]string{listener.Addr().String()}, (&Origin{}).dial)
	defer leaders.Close()

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	l := &lane{}
	p := pushEmpty(ctx, l)
	go l.run(ctx, leaders)
	if _, err := p.wait(); status.Code(err) != codes.PermissionDenied {
		t.Errorf("got %v", err)
	}
}
