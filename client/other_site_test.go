package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/trust"
)

// placingRelay refuses its callers for as long as it places them in another site.
type placingRelay struct {
	returnedRelay
	refuses atomic.Bool
	calls   atomic.Int32
}

func (r *placingRelay) Describe(ctx context.Context, request *freshetv1.DescribeRequest) (*freshetv1.DescribeResponse, error) {
	r.calls.Add(1)
	if r.refuses.Load() {
		return nil, status.Error(codes.PermissionDenied, trust.OtherSite)
	}
	return r.returnedRelay.Describe(ctx, request)
}

func TestAReaderLeavesARelayOfAnotherSiteAlone(t *testing.T) {
	d := &discovery{relays: map[string]*grpc.ClientConn{}}
	defer d.close()
	var near, far placingRelay
	for _, relay := range []*placingRelay{&near, &far} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		server := grpc.NewServer()
		freshetv1.RegisterDirectoryServiceServer(server, relay)
		go server.Serve(listener)
		defer server.Stop()
		relay.refuses.Store(true)
		d.given = append(d.given, listener.Addr().String())
		if err := d.addRelay(listener.Addr().String()); err != nil {
			t.Fatal(err)
		}
	}
	for range 3 {
		if _, err := d.refresh(t.Context()); !trust.Misdirected(err) {
			t.Fatalf("with both relays refusing, the reader got %v", err)
		}
	}
	if calls, state := far.calls.Load(), d.relays[d.given[1]].GetState(); calls != 1 || state != connectivity.Idle {
		t.Fatalf("a relay that refuses was called %d times, and its connection is %v", calls, state)
	}

	// One refusal was a mistake in the configuration, which is corrected during the rest.
	near.refuses.Store(false)
	d.refused[d.given[0]] = time.Now().Add(-refusalRest)
	if _, err := d.refresh(t.Context()); err != nil {
		t.Fatal(err)
	}
	if d.relays[d.given[0]] == nil || d.relays[d.given[1]] != nil {
		t.Errorf("the reader keeps %v, and should keep only %s", d.relays, d.given[0])
	}
}
