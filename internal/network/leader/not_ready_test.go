package leader

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// lateNode refuses its first watches, and then leads group 0.
type lateNode struct {
	freshetv1.UnimplementedPublishServiceServer
	refusalsLeft atomic.Int64
}

func (n *lateNode) WatchLeaders(_ *freshetv1.WatchLeadersRequest, stream freshetv1.PublishService_WatchLeadersServer) error {
	if n.refusalsLeft.Add(-1) >= 0 {
		return status.Error(codes.Unavailable, "it has no cluster yet")
	}
	err := stream.Send(&freshetv1.WatchLeadersResponse{Terms: map[uint32]uint64{0: 1}})
	<-stream.Context().Done()
	return err
}

func TestANodeThatIsNotReadyIsAskedAgainWithoutAnotherHandshake(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server, node := grpc.NewServer(), &lateNode{}
	node.refusalsLeft.Store(4)
	freshetv1.RegisterPublishServiceServer(server, node)
	go server.Serve(listener)
	defer server.Stop()

	var dials atomic.Int64
	f := NewFinder([]string{listener.Addr().String()}, func(address string) (*grpc.ClientConn, error) {
		dials.Add(1)
		return grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	})
	defer f.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := f.Do(ctx, 0, func(context.Context, *grpc.ClientConn) error { return nil }); err != nil {
		t.Fatal(err)
	}
	if dials.Load() != 1 {
		t.Errorf("the node was dialled %d times", dials.Load())
	}
}
