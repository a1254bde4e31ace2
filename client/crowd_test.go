package client

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/trust"
	"github.com/larkfeed/freshet/knownbug"
)

type failingHost struct {
	freshetv1.UnimplementedLookupServiceServer
	code codes.Code
}

func (h failingHost) Lookup(context.Context, *freshetv1.LookupRequest) (*freshetv1.LookupResponse, error) {
	return nil, status.Error(h.code, "failed")
}

// listed starts a host, and returns so many ready listings of it.
func listed(t *testing.T, service freshetv1.LookupServiceServer, count int) (servers []*server) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	host := grpc.NewServer()
	freshetv1.RegisterLookupServiceServer(host, packing{service})
	go host.Serve(listener)
	t.Cleanup(host.Stop)
	connection, err := dial(trust.Host, listener.Addr().String(), nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close() })
	for range count {
		s := &server{connection: connection}
		s.ready.Store(true)
		servers = append(servers, s)
	}
	return servers
}

func lookUpAmong(t *testing.T, servers []*server) error {
	reader := &Reader{connections: &connections{}, release: "base"}
	reader.SetHedge(time.Minute)
	reader.routes.Store(&routes{tables: []Table{halvesTable}, holders: slices.Repeat([][]*server{servers}, halvesPartitions)})
	_, err := reader.Lookup(t.Context(), "items", []uint64{1})
	return err
}

var wholeHost = partlyReadyHost{ready: []uint32{0, 1, 2, 3}}

func TestFalseListingsDoNotCrowdOutAHostThatHasAnswered(t *testing.T) {
	honest := listed(t, wholeHost, 1)
	if err := lookUpAmong(t, honest); err != nil {
		t.Fatal(err)
	}
	all := slices.Concat(honest, listed(t, failingHost{code: codes.Unavailable}, 300))
	for range 20 {
		if err := lookUpAmong(t, all); err != nil {
			t.Fatal(err)
		}
	}
}

// An overloaded host cancels calls whose requests it has no room for.
func TestALookupThatAHostCancelsGoesToAnother(t *testing.T) {
	canceller, other := listed(t, failingHost{code: codes.Canceled}, 1), listed(t, wholeHost, 1)
	other[0].ready.Store(false) // so that it is asked second
	if err := lookUpAmong(t, slices.Concat(canceller, other)); err != nil || canceller[0].avoidUntil.Load() == nil {
		t.Errorf("the first host is avoided until %v, and the error is %v", canceller[0].avoidUntil.Load(), err)
	}
}

func TestANewReaderGetsPastDeadRelaysAndTwoDeadHosts(t *testing.T) {
	dead, alive := listed(t, failingHost{code: codes.Unavailable}, 4), listed(t, wholeHost, 1)
	dead[0].isRelay.Store(true)
	dead[1].isRelay.Store(true)
	alive[0].ready.Store(false) // so that it is asked last
	if err := lookUpAmong(t, slices.Concat(dead, alive)); err != nil {
		t.Error(err)
	}
}

func notReady(servers []*server) []*server {
	for _, s := range servers {
		s.ready.Store(false)
	}
	return servers
}

func TestDeadHostsDoNotUseUpTheTriesWhileNoneIsWhollyReady(t *testing.T) {
	alive := notReady(listed(t, wholeHost, 1))
	for range 20 {
		dead := notReady(listed(t, failingHost{code: codes.Unavailable}, 12))
		for range 5 {
			if err := lookUpAmong(t, slices.Concat(dead, alive)); err != nil {
				t.Fatal(err)
			}
		}
	}
}

type countingHost struct {
	failingHost
	calls *atomic.Int64
}

func (h countingHost) Lookup(ctx context.Context, request *freshetv1.LookupRequest) (*freshetv1.LookupResponse, error) {
	h.calls.Add(1)
	return h.failingHost.Lookup(ctx, request)
}

func TestHostsThatAreKnownToBeDeadCountAgain(t *testing.T) {
	host := countingHost{failingHost{code: codes.Unavailable}, new(atomic.Int64)}
	dead := notReady(listed(t, host, 12))
	_ = lookUpAmong(t, dead)
	host.calls.Store(0)
	if err := lookUpAmong(t, dead); err == nil || host.calls.Load() > 2*maxCopies { // each is dialled afresh, too
		t.Errorf("%d calls gave %v", host.calls.Load(), err)
	}
}

func TestRefusingHostsDoNotUseUpTheTriesWhileNoneIsWhollyReady(t *testing.T) {
	hosts := listed(t, partlyReadyHost{}, 8)
	for p := range uint32(halvesPartitions) {
		hosts = append(hosts, listed(t, partlyReadyHost{ready: []uint32{p}}, 1)...)
	}
	reader := &Reader{connections: &connections{}, release: "base"}
	reader.SetHedge(time.Minute)
	reader.routes.Store(&routes{tables: []Table{halvesTable}, holders: slices.Repeat([][]*server{notReady(hosts)}, halvesPartitions)})
	ids := make([]uint64, 100)
	for i := range ids {
		ids[i] = uint64(i)
	}
	for i := range 50 {
		// Each lookup that fails has heard from a host that none had asked.
		if _, err := reader.Lookup(t.Context(), "items", ids); err != nil && i >= len(hosts) {
			t.Fatal(err)
		}
	}
}

func TestAHostThatHasRefusedOrWasDeadIsAskedAgainInTurn(t *testing.T) {
	hosts := notReady(slices.Concat(listed(t, partlyReadyHost{}, 2*maxCopies), listed(t, wholeHost, 1)))
	for _, silent := range []bool{false, true} {
		for i, host := range hosts {
			host.refusal.Store(&refusal{at: time.Now().Add(time.Duration(i)*time.Second - time.Minute), silent: silent && i == len(hosts)-1})
		}
		for i := range 20 {
			if err := lookUpAmong(t, hosts); err != nil && i >= 2 {
				t.Fatal(err)
			}
		}
	}
}

func TestAHostThatHasMendedAnswersBesideManyThatRefuse(t *testing.T) {
	if knownbug.StillFails(t, "no answer for") {
		return
	}
	hosts := notReady(slices.Concat(listed(t, partlyReadyHost{}, 2*maxCopies), listed(t, wholeHost, 1)))
	for i, host := range hosts {
		host.refusal.Store(&refusal{at: time.Now().Add(time.Duration(i)*time.Second - time.Minute)})
	}
	if err := lookUpAmong(t, hosts); err != nil {
		t.Fatal(err)
	}
}
