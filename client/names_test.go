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
	"github.com/larkfeed/freshet/internal/network/reach/reachtest"
)

type bareRelay struct {
	freshetv1.UnimplementedDirectoryServiceServer
}

func (bareRelay) Describe(context.Context, *freshetv1.DescribeRequest) (*freshetv1.DescribeResponse, error) {
	return &freshetv1.DescribeResponse{Role: freshetv1.Role_ROLE_RELAY, Partitions: 1, Groups: 1}, nil
}

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

func TestAReaderOpensWithASlowResolverOrAListAsTyped(t *testing.T) {
	t.Parallel()
	listener, relay := listen(t), grpc.NewServer()
	freshetv1.RegisterDirectoryServiceServer(relay, bareRelay{})
	go relay.Serve(listener)
	defer relay.Stop()
	address := listener.Addr().String()
	for _, typed := range []string{reachtest.Name(address, reachtest.Slow), " " + address + ", " + address + "\n"} {
		reader, err := client.NewReader(t.Context(), []string{typed})
		if err != nil {
			t.Errorf("%q: %v", typed, err)
			continue
		}
		reader.Close()
	}
}

func TestStatusGetsPastSilentAddresses(t *testing.T) {
	t.Parallel()
	now := make(chan struct{})
	close(now)
	var addresses []string
	for i := range 7 {
		if i == 4 {
			addresses = append(addresses, (&statusNode{reaches: 3, mayAnswer: now, answered: func() {}}).serve(t))
		} else {
			addresses = append(addresses, listen(t).Addr().String())
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second) // as the command allows
	defer cancel()
	if _, err := client.Status(ctx, []string{strings.Join(addresses, ", ")}); err != nil {
		t.Error(err)
	}
}
