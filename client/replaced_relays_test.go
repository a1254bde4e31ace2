package client

import (
	"cmp"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// fixedDirectory gives one description, until it is gone.
type fixedDirectory struct {
	freshetv1.UnimplementedDirectoryServiceServer
	description *freshetv1.DescribeResponse
	gone        atomic.Bool
	calls       atomic.Int64
	// later replaces the description once it is set.
	later atomic.Pointer[freshetv1.DescribeResponse]
}

func (f *fixedDirectory) Describe(context.Context, *freshetv1.DescribeRequest) (*freshetv1.DescribeResponse, error) {
	f.calls.Add(1)
	if f.gone.Load() {
		return nil, status.Error(codes.Unavailable, "gone")
	}
	return cmp.Or(f.later.Load(), f.description), nil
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

// oldRelay is a reader's only relay. It lists one host, which names another relay.
type oldRelay struct {
	*discovery
	old, host                *fixedDirectory
	hostAddress, hintAddress string
}

func newOldRelay(t *testing.T, ready bool, old, hinted *freshetv1.DescribeResponse) (o oldRelay) {
	old.Role, hinted.Role = freshetv1.Role_ROLE_RELAY, freshetv1.Role_ROLE_RELAY
	_, o.hintAddress = serveDirectory(t, hinted)
	o.host, o.hostAddress = serveDirectory(t, &freshetv1.DescribeResponse{Role: freshetv1.Role_ROLE_HOST, Site: old.Site, Relays: []*freshetv1.Node{{Address: o.hintAddress}}})
	old.Hosts = []*freshetv1.Host{{Address: o.hostAddress, ShardCount: 1, Ready: ready}}
	var address string
	o.old, address = serveDirectory(t, old)
	o.discovery = &discovery{given: []string{address}, relays: map[string]*grpc.ClientConn{}, servers: map[string]*server{}}
	t.Cleanup(o.close)
	if _, err := firstRoutes(t.Context(), o.discovery, o.given); err != nil {
		t.Fatal(err)
	}
	return o
}

// refreshAfterRests refreshes a few times, as if hintRest had passed before each.
func (o oldRelay) refreshAfterRests(t *testing.T) {
	for range 5 {
		o.hinted = time.Time{}
		if _, err := o.refresh(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
}

// Old relays serve until the bound, by when the reader would have forgotten the host.
func TestAReaderAsksAHostThatHasLeftRelaysWhichStillServe(t *testing.T) {
	o := newOldRelay(t, true, &freshetv1.DescribeResponse{}, &freshetv1.DescribeResponse{})
	if o.refreshAfterRests(t); o.host.calls.Load() > 0 {
		t.Error("the reader asks a host while all is well")
	}
	o.old.later.Store(&freshetv1.DescribeResponse{
		Role: freshetv1.Role_ROLE_RELAY, Partitions: 1, Groups: 1, Hosts: []*freshetv1.Host{{Address: o.given[0], ShardCount: 1, Ready: true}},
	})
	if o.refreshAfterRests(t); o.relays[o.hintAddress] == nil {
		t.Error("the reader has not found the relay that the host has gone to")
	}
}

func TestAHostThatOnlyClaimsToBeReadyHidesNoNewRelay(t *testing.T) {
	o := newOldRelay(t, true, &freshetv1.DescribeResponse{}, &freshetv1.DescribeResponse{})
	o.servers[o.hostAddress].avoid(time.Now())
	if o.refreshAfterRests(t); o.relays[o.hintAddress] == nil {
		t.Error("lookups fail, and the reader has not found the new relay")
	}
}

func TestAReaderWhoseRelayAnswersAsksHostsOnlyNowAndThen(t *testing.T) {
	o, start := newOldRelay(t, false, &freshetv1.DescribeResponse{}, &freshetv1.DescribeResponse{}), time.Now()
	for range 50 {
		_, _ = o.refresh(t.Context())
	}
	if calls := o.host.calls.Load(); calls > 1+int64(time.Since(start)/hintRest) {
		t.Errorf("it asked %d times in %v", calls, time.Since(start))
	}
}

func TestAHintAtAStrangersRelayDisturbsNoReaderWhoseRelayAnswers(t *testing.T) {
	for name, stranger := range map[string]*freshetv1.DescribeResponse{
		"region":  {Site: "asia", ClusterId: "ours"},
		"cluster": {Site: "europe", ClusterId: "theirs"},
		"shape":   {Site: "europe", ClusterId: "ours", Fingerprint: "other"},
	} {
		t.Run(name, func(t *testing.T) {
			stranger.Hosts = []*freshetv1.Host{{Address: "127.0.0.1:1", ShardCount: 1, Ready: true}}
			o := newOldRelay(t, false, &freshetv1.DescribeResponse{Site: "europe", ClusterId: "ours", ClusterIdDoubt: "cut off"}, stranger)
			if o.refreshAfterRests(t); len(o.relays) != 1 || len(o.servers) != 1 || o.clusterID() == "theirs" {
				t.Errorf("the reader has %d relays and %d hosts, of cluster %q", len(o.relays), len(o.servers), o.clusterID())
			}
		})
	}
}
