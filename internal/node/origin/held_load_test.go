package origin

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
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
