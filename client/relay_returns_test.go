package client

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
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

// listingRelay lists the host that it is given.
type listingRelay struct {
	freshetv1.UnimplementedDirectoryServiceServer
	host atomic.Pointer[freshetv1.Host]
}

func (r *listingRelay) Describe(context.Context, *freshetv1.DescribeRequest) (*freshetv1.DescribeResponse, error) {
	return &freshetv1.DescribeResponse{Role: freshetv1.Role_ROLE_RELAY, Partitions: 2, Groups: 1, Hosts: []*freshetv1.Host{r.host.Load()}}, nil
}

// An upgraded relay lists no host of an earlier feed protocol, though that serves until the bound.
func TestAReaderKeepsAnUnlistedHostUntilReadyOnesHaveTakenItsPlace(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	relay, serving := &listingRelay{}, grpc.NewServer()
	freshetv1.RegisterDirectoryServiceServer(serving, relay)
	go serving.Serve(listener)
	defer serving.Stop()
	host, err := dial(trust.Host, "127.0.0.1:1", nil)
	if err != nil {
		t.Fatal(err)
	}
	address, longAgo := listener.Addr().String(), time.Now().Add(-2*forgetAfter)
	unlisted := &server{connection: host, listed: longAgo, shards: []span{{0, 2}}}
	unlisted.answered.Store(true)
	d := &discovery{given: []string{address}, relays: map[string]*grpc.ClientConn{}, servers: map[string]*server{"host": unlisted}}
	defer d.close()
	if err := d.addRelay(address); err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		shards      uint32
		ready, kept bool
	}{{1, false, true}, {2, true, true}, {1, true, false}} {
		relay.host.Store(&freshetv1.Host{Address: "127.0.0.1:2", ShardCount: step.shards, Ready: step.ready})
		d.refreshed, d.resumed = time.Now(), longAgo
		view, err := d.refreshFromRelays(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if kept := slices.Contains(view.holders[1], unlisted); kept != step.kept {
			t.Errorf("beside a host of one shard in %d, whose readiness is %v, it is kept: %v", step.shards, step.ready, kept)
		}
	}
}

// switchedHost serves a region that has gone on to v2.
type switchedHost struct {
	freshetv1.UnimplementedDirectoryServiceServer
}

func (switchedHost) Describe(context.Context, *freshetv1.DescribeRequest) (*freshetv1.DescribeResponse, error) {
	return &freshetv1.DescribeResponse{
		Role: freshetv1.Role_ROLE_HOST, Site: "europe", Partitions: 1, Groups: 1, Hosts: []*freshetv1.Host{{Ready: true}},
		ReleasesRevision: 2, Releases: []*freshetv1.Release{{Name: "v2", LiveIn: []string{"europe"}}},
	}, nil
}

func TestAReaderThatReachesNoRelayHearsOfASwitchFromItsHosts(t *testing.T) {
	for name, listedReady := range map[string]bool{"listed as ready": true, "listed as not ready": false} {
		t.Run(name, func(t *testing.T) {
			followsItsHost(t, &relayOfEurope{hostIsReady: listedReady}, (*grpc.Server).Stop)
		})
	}
}

func TestAReaderWhoseRelayIsCutOffHearsOfASwitchFromItsHosts(t *testing.T) {
	relay := &relayOfEurope{hostIsReady: true}
	followsItsHost(t, relay, func(*grpc.Server) { relay.isCutOff.Store(true) })
}

// followsItsHost makes a reader, does something to its relay, and waits for it to hear of the switch.
func followsItsHost(t *testing.T, relay *relayOfEurope, fault func(*grpc.Server)) {
	start := func(directory freshetv1.DirectoryServiceServer) (*grpc.Server, string) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		serving := grpc.NewServer()
		freshetv1.RegisterDirectoryServiceServer(serving, directory)
		go serving.Serve(listener)
		t.Cleanup(serving.Stop)
		return serving, listener.Addr().String()
	}
	_, relay.host = start(switchedHost{})
	serving, address := start(relay)
	reader, err := NewReader(t.Context(), []string{address})
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	fault(serving)
	for began := time.Now(); reader.Live().Release() != "v2"; time.Sleep(50 * time.Millisecond) {
		if reader.doubtRoutes(); time.Since(began) > time.Minute {
			t.Fatal("the reader stays on base")
		}
	}
}

// relayOfEurope lists one host, and knows of no release.
type relayOfEurope struct {
	freshetv1.UnimplementedDirectoryServiceServer
	host        string
	hostIsReady bool
	isCutOff    atomic.Bool
}

func (r *relayOfEurope) Describe(context.Context, *freshetv1.DescribeRequest) (*freshetv1.DescribeResponse, error) {
	return &freshetv1.DescribeResponse{
		Role: freshetv1.Role_ROLE_RELAY, Site: "europe", Partitions: 1, Groups: 1, ReleasesUnconfirmed: r.isCutOff.Load(),
		Hosts: []*freshetv1.Host{{Address: r.host, Ready: r.hostIsReady}},
	}, nil
}
