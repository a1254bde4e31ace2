package client

import (
	"context"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/trust"
)

// returnedRelay has only just started, and no host has found it yet.
type returnedRelay struct {
	freshetv1.UnimplementedDirectoryServiceServer
}

func (returnedRelay) Describe(context.Context, *freshetv1.DescribeRequest) (*freshetv1.DescribeResponse, error) {
	return &freshetv1.DescribeResponse{Role: freshetv1.Role_ROLE_RELAY, Partitions: 1, Groups: 1}, nil
}

func TestAReaderKeepsItsHostsWhenARelayReturns(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	relay := grpc.NewServer()
	freshetv1.RegisterDirectoryServiceServer(relay, returnedRelay{})
	go relay.Serve(listener)
	defer relay.Stop()
	host, err := dial(trust.Host, "127.0.0.1:1", nil)
	if err != nil {
		t.Fatal(err)
	}
	address, longAgo := listener.Addr().String(), time.Now().Add(-2*forgetAfter)
	d := &discovery{
		given: []string{address}, relays: map[string]*grpc.ClientConn{},
		servers:   map[string]*server{"host": {connection: host, listed: longAgo}},
		refreshed: longAgo, resumed: longAgo,
	}
	defer d.close()
	if err := d.addRelay(address); err != nil {
		t.Fatal(err)
	}
	if _, err := d.refresh(t.Context()); err != nil || len(d.servers) != 1 {
		t.Errorf("the reader has %d hosts once the relay is back: %v", len(d.servers), err)
	}
	d.resumed = longAgo
	if _, err := d.refresh(t.Context()); err != nil || len(d.servers) != 0 {
		t.Errorf("the reader has %d hosts after a minute in which none was listed: %v", len(d.servers), err)
	}
}
