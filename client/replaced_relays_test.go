package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/knownbug"
)

// fixedDirectory gives one description, until it is gone.
type fixedDirectory struct {
	freshetv1.UnimplementedDirectoryServiceServer
	description *freshetv1.DescribeResponse
	gone        atomic.Bool
}

func (f *fixedDirectory) Describe(context.Context, *freshetv1.DescribeRequest) (*freshetv1.DescribeResponse, error) {
	if f.gone.Load() {
		return nil, status.Error(codes.Unavailable, "gone")
	}
	return f.description, nil
}

func TestAReaderFindsNewRelaysThroughAHostOnceAllTheOldAreGone(t *testing.T) {
	if knownbug.StillFails(t, "the reader does not find the new relay") {
		return
	}
	serve := func(description *freshetv1.DescribeResponse) (*fixedDirectory, string) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		description.Partitions, description.Groups = 1, 1
		node, server := &fixedDirectory{description: description}, grpc.NewServer()
		freshetv1.RegisterDirectoryServiceServer(server, node)
		go server.Serve(listener)
		t.Cleanup(server.Stop)
		return node, listener.Addr().String()
	}
	_, newRelay := serve(&freshetv1.DescribeResponse{Role: freshetv1.Role_ROLE_RELAY})
	_, host := serve(&freshetv1.DescribeResponse{Role: freshetv1.Role_ROLE_HOST, Relays: []*freshetv1.Node{{Address: newRelay}}})
	old, oldRelay := serve(&freshetv1.DescribeResponse{Role: freshetv1.Role_ROLE_RELAY, Hosts: []*freshetv1.Host{{Address: host, ShardCount: 1, Ready: true}}})

	d := &discovery{given: []string{oldRelay}, relays: map[string]*grpc.ClientConn{}, servers: map[string]*server{}}
	defer d.close()
	if err := d.addRelay(oldRelay); err != nil {
		t.Fatal(err)
	}
	if _, err := d.refresh(t.Context()); err != nil {
		t.Fatal(err)
	}
	old.gone.Store(true)
	_, _ = d.refresh(t.Context()) // this one may only learn the address
	if _, err := d.refresh(t.Context()); err != nil {
		t.Errorf("the reader does not find the new relay: %v", err)
	}
}
