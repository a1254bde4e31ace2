package origin

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/publishing/pacing"
)

// requestOfAHeldLoad tells a small load once that it is paced, and returns its next request.
func requestOfAHeldLoad(t *testing.T) pacing.Request {
	_, address := startOrigin(t)
	var last pacing.Request
	hold := func(ctx context.Context, method string, request, reply any, c *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := call(ctx, method, request, reply, c, options...)
		if reserve, is := request.(*freshetv1.ReserveRequest); is {
			reply.(*freshetv1.ReserveResponse).PacedBy = "europe"
			last, _ = pacingRequest(reserve) // the origin has taken the same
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
	return last
}

// The load may have waited behind others that have ended. A pacer that does not know it cannot know of their rows either.
func TestALoadThatWasHeldBackWaitsUnderANewLeader(t *testing.T) {
	last, pacer := requestOfAHeldLoad(t), pacing.New()
	for now := time.Hour; now < time.Hour+time.Minute; now += time.Second {
		pacer.Observe(10*time.Minute, 15*time.Minute, []pacing.Region{{Name: "europe", CompleteAt: time.Hour - time.Second, BytesPerSecond: 1e6}})
		if rows, _ := pacer.Reserve(now, last); rows > 0 {
			t.Fatalf("it got room for %d more rows, before the region had shown what is on its way", rows)
		}
	}
}

func TestASmallLoadThatWasHeldBackWaitsNoBoundForAnUnheardRegion(t *testing.T) {
	last, pacer := requestOfAHeldLoad(t), pacing.New()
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
