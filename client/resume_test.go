package client_test

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
)

// busyLeader resumes its one group at once, and takes a while to say so.
type busyLeader struct {
	freshetv1.UnimplementedDirectoryServiceServer
	freshetv1.UnimplementedMembershipServiceServer
	address string
	delay   time.Duration
}

func (n *busyLeader) Describe(context.Context, *freshetv1.DescribeRequest) (*freshetv1.DescribeResponse, error) {
	return &freshetv1.DescribeResponse{Role: freshetv1.Role_ROLE_ORIGIN, Partitions: 1, Groups: 1, Origins: []*freshetv1.Node{{Address: n.address}}}, nil
}

func (n *busyLeader) Resume(ctx context.Context, request *freshetv1.ResumeRequest) (*freshetv1.ResumeResponse, error) {
	if !request.DryRun {
		select {
		case <-time.After(n.delay):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return &freshetv1.ResumeResponse{Groups: []*freshetv1.ResumedGroup{{}}}, nil
}

func resumeAtBusyLeader(t *testing.T, delay, timeout time.Duration) error {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server, node := grpc.NewServer(), &busyLeader{address: listener.Addr().String(), delay: delay}
	freshetv1.RegisterDirectoryServiceServer(server, node)
	freshetv1.RegisterMembershipServiceServer(server, node)
	go func() { _ = server.Serve(listener) }() // it returns when it is stopped
	defer server.Stop()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, err = client.Resume(ctx, []string{node.address})
	return err
}

func TestResumeWaitsForALeaderThatIsAlwaysSlow(t *testing.T) {
	if err := resumeAtBusyLeader(t, 3500*time.Millisecond, 30*time.Second); err != nil {
		t.Error(err)
	}
}

func TestAResumeThatIsNotAnsweredSaysThatItMayHaveTakenEffect(t *testing.T) {
	if err := resumeAtBusyLeader(t, time.Hour, 6*time.Second); err == nil || !strings.Contains(err.Error(), "may or may not have resumed") {
		t.Errorf("got %v", err)
	}
}
