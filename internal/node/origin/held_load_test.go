package origin

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/publishing/pacing"
	"github.com/larkfeed/freshet/knownbug"
)

// The load may have waited behind others that have ended. A pacer that does not know it cannot know of their rows either.
func TestALoadThatWasHeldBackWaitsUnderANewLeader(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	publisher, address := startOrigin(t)
	_, err := publisher.Publish(t.Context(), items(0, 100)) // a first load is not paced
	must(err)
	id := uint64(1)
	rename := func(ctx context.Context, method string, request, reply any, c *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if reserve, is := request.(*freshetv1.ReserveRequest); is {
			reserve.Load = id
		}
		return call(ctx, method, request, reply, c, options...)
	}
	origin, err := client.DialOrigin(t.Context(), []string{address}, grpc.WithChainUnaryInterceptor(rename))
	must(err)
	defer origin.Close()
	load, err := origin.BeginLoad(t.Context(), client.LoadOptions{})
	must(err)
	const rows, rowBytes = 1 << 20, 1 << 20
	_, err = load.Reserve(t.Context(), "items", rows, rowBytes)
	must(err)

	id++ // which makes the load as strange to this leader as to a new one
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if granted, _ := load.Reserve(ctx, "items", rows, rowBytes); granted > 1 {
		t.Errorf("it got room for %d more rows", granted)
	}
}

// The load is told once that it is paced. Its next request is shown to a new leader's pacer.
func TestASmallLoadThatWasHeldBackWaitsNoBoundForAnUnheardRegion(t *testing.T) {
	if knownbug.StillFails(t, "got no room for a minute") {
		return
	}
	_, address := startOrigin(t)
	var last pacing.Request
	hold := func(ctx context.Context, method string, request, reply any, c *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := call(ctx, method, request, reply, c, options...)
		if reserve, is := request.(*freshetv1.ReserveRequest); is {
			reply.(*freshetv1.ReserveResponse).PacedBy = "europe"
			last = pacing.Request{Load: 1, Rows: int(reserve.Rows), RowBytes: int(reserve.RowBytes)}
			if reserve.BytesGranted != nil {
				last.BytesPublished = new(int(*reserve.BytesGranted))
			}
		}
		return err
	}
	origin, err := client.DialOrigin(t.Context(), []string{address}, grpc.WithChainUnaryInterceptor(hold))
	if err != nil {
		t.Fatal(err)
	}
	defer origin.Close()
	load, err := origin.BeginLoad(t.Context(), client.LoadOptions{})
	for i := 0; i < 2 && err == nil; i++ {
		_, err = load.Reserve(t.Context(), "items", 1, 256)
	}
	if err != nil {
		t.Fatal(err)
	}
	pacer := pacing.New()
	for now := time.Hour; now < time.Hour+time.Minute; now += time.Second {
		pacer.Observe(10*time.Minute, 15*time.Minute, []pacing.Region{
			{Name: "europe", CompleteAt: now - time.Second, BytesPerSecond: 1e6},
			{Name: "asia", OutOfService: true, CutOff: true, Unheard: true, CompleteAt: now, BytesPerSecond: 1e6},
		})
		if rows, _ := pacer.Reserve(now+time.Millisecond, last); rows > 0 {
			return
		}
	}
	t.Error("a load of two rows got no room for a minute")
}
