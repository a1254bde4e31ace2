package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

type clockReadingHost struct {
	failingHost
	micros *atomic.Int64
}

func (h clockReadingHost) Lookup(ctx context.Context, request *freshetv1.LookupRequest) (*freshetv1.LookupResponse, error) {
	h.micros.Store(request.CallerTimeUs)
	return h.failingHost.Lookup(ctx, request)
}

type uptimeReadingHost struct {
	failingHost
	last *atomic.Pointer[freshetv1.LookupRequest]
}

func (h uptimeReadingHost) Lookup(ctx context.Context, request *freshetv1.LookupRequest) (*freshetv1.LookupResponse, error) {
	h.last.Store(request)
	return h.failingHost.Lookup(ctx, request)
}

func TestAProcessKeepsItsNameAndUptimeFromOneConnectionToTheNext(t *testing.T) {
	host := uptimeReadingHost{failingHost{code: codes.Unavailable}, new(atomic.Pointer[freshetv1.LookupRequest])}
	_ = lookUpAmong(t, listed(t, host, 1))
	first := host.last.Load()
	_ = lookUpAmong(t, listed(t, host, 1))
	if second := host.last.Load(); first.CallerId == 0 || second.CallerId != first.CallerId || second.CallerUptimeUs <= first.CallerUptimeUs {
		t.Errorf("the first lookup was %v, and the second %v", first, second)
	}
}

func TestALookupCarriesTheCallersClock(t *testing.T) {
	host := clockReadingHost{failingHost{code: codes.Unavailable}, new(atomic.Int64)}
	before := time.Now().UnixMicro()
	_ = lookUpAmong(t, listed(t, host, 1))
	if got := host.micros.Load(); got < before || got > time.Now().UnixMicro() {
		t.Errorf("the lookup began at %d, and says %d", before, got)
	}
}
