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

func serveDirectory(t *testing.T, description *freshetv1.DescribeResponse) (*fixedDirectory, string) {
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

func TestAReaderFindsNewRelaysThroughAHostOnceAllTheOldAreGone(t *testing.T) {
	_, newRelay := serveDirectory(t, &freshetv1.DescribeResponse{Role: freshetv1.Role_ROLE_RELAY})
	_, host := serveDirectory(t, &freshetv1.DescribeResponse{Role: freshetv1.Role_ROLE_HOST, Relays: []*freshetv1.Node{{Address: newRelay}}})
	old, oldRelay := serveDirectory(t, &freshetv1.DescribeResponse{Role: freshetv1.Role_ROLE_RELAY, Hosts: []*freshetv1.Host{{Address: host, ShardCount: 1, Ready: true}}})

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

func TestAHostsHintsAreFewAndMoveAReaderToNoOtherRegion(t *testing.T) {
	_, foreign := serveDirectory(t, &freshetv1.DescribeResponse{Role: freshetv1.Role_ROLE_RELAY, Site: "asia"})
	lies := []*freshetv1.Node{{Address: foreign}}
	for range 2 * hintsOfAHost {
		dead, address := serveDirectory(t, &freshetv1.DescribeResponse{})
		dead.gone.Store(true)
		lies = append(lies, &freshetv1.Node{Address: address})
	}
	_, liar := serveDirectory(t, &freshetv1.DescribeResponse{Role: freshetv1.Role_ROLE_HOST, Site: "europe", Relays: lies})
	relay, address := serveDirectory(t, &freshetv1.DescribeResponse{Role: freshetv1.Role_ROLE_RELAY, Site: "europe", Hosts: []*freshetv1.Host{{Address: liar, ShardCount: 1, Ready: true}}})

	d := &discovery{given: []string{address}, relays: map[string]*grpc.ClientConn{}, servers: map[string]*server{}}
	defer d.close()
	if _, err := firstRoutes(t.Context(), d, d.given); err != nil {
		t.Fatal(err)
	}
	relay.gone.Store(true)
	for range 50 {
		if _, err := d.refresh(t.Context()); err == nil {
			t.Fatal("the reader follows a relay of another region")
		}
		if len(d.relays) > 1+hintsOfAHost {
			t.Fatalf("the reader asks %d relays", len(d.relays))
		}
	}
	relay.gone.Store(false)
	if _, err := d.refresh(t.Context()); err != nil || len(d.relays) != 1 {
		t.Errorf("its relay is back, and the reader asks %d: %v", len(d.relays), err)
	}
}

func TestAReaderFindsNewRelaysWhileACutOffOldOneStillAnswers(t *testing.T) {
	if knownbug.StillFails(t, "it has not found the relay that its host names") {
		return
	}
	_, newRelay := serveDirectory(t, &freshetv1.DescribeResponse{Role: freshetv1.Role_ROLE_RELAY})
	_, host := serveDirectory(t, &freshetv1.DescribeResponse{Role: freshetv1.Role_ROLE_HOST, Relays: []*freshetv1.Node{{Address: newRelay}}})
	_, oldRelay := serveDirectory(t, &freshetv1.DescribeResponse{Role: freshetv1.Role_ROLE_RELAY, Hosts: []*freshetv1.Host{{Address: host, ShardCount: 1}}})

	d := &discovery{given: []string{oldRelay}, relays: map[string]*grpc.ClientConn{}, servers: map[string]*server{}}
	defer d.close()
	if err := d.addRelay(oldRelay); err != nil {
		t.Fatal(err)
	}
	for range 10 {
		_, _ = d.refresh(t.Context())
	}
	if d.relays[newRelay] == nil {
		t.Error("no host that the reader knows is ready, and it has not found the relay that its host names")
	}
}
