package client_test

import (
	"context"
	"net"
	"testing"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
)

// statusNode is an origin node that reaches some of three, and answers once it may.
type statusNode struct {
	freshetv1.UnimplementedDirectoryServiceServer
	freshetv1.UnimplementedOperatorServiceServer
	reaches   int
	mayAnswer <-chan struct{}
	answered  func()
}

func (n *statusNode) Describe(context.Context, *freshetv1.DescribeRequest) (*freshetv1.DescribeResponse, error) {
	return &freshetv1.DescribeResponse{Role: freshetv1.Role_ROLE_ORIGIN, Partitions: 1, Groups: 1}, nil
}

func (n *statusNode) Status(ctx context.Context, _ *freshetv1.StatusRequest) (*freshetv1.StatusResponse, error) {
	select {
	case <-n.mayAnswer:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	// The call's context ends when the client has the answer.
	context.AfterFunc(ctx, n.answered)
	status := &freshetv1.StatusResponse{}
	for i := range 3 {
		status.Origins = append(status.Origins, &freshetv1.OriginStatus{Up: i < n.reaches})
	}
	return status, nil
}

func (n *statusNode) serve(t *testing.T) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	freshetv1.RegisterDirectoryServiceServer(server, n)
	freshetv1.RegisterOperatorServiceServer(server, n)
	go func() { _ = server.Serve(listener) }() // it returns when it is stopped
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func TestStatusPrefersANodeThatReachesMostOthers(t *testing.T) {
	now := make(chan struct{})
	close(now)
	afterFirst, firstAnswered := context.WithCancel(t.Context())
	cutOff := (&statusNode{reaches: 1, mayAnswer: now, answered: firstAnswered}).serve(t)
	connected := (&statusNode{reaches: 2, mayAnswer: afterFirst.Done(), answered: func() {}}).serve(t)
	stuck := (&statusNode{}).serve(t)

	status, err := client.Status(t.Context(), []string{stuck, cutOff, connected})
	if err != nil || !status.Origins[1].Up {
		t.Errorf("got %v, %v; want the answer of the node that reaches another", status, err)
	}
	if _, err := client.Status(t.Context(), []string{stuck, cutOff}); err != nil {
		t.Errorf("with no better answer: %v", err)
	}
}
