package origin

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
)

func TestAStalledRequestDoesNotLandOverASuccessorWithAnotherName(t *testing.T) {
	overtakeAStalledRequest(t, false)
}

func TestAStalledRequestDoesNotLandOverAWriterThatWasOpenAlready(t *testing.T) {
	overtakeAStalledRequest(t, true)
}

func overtakeAStalledRequest(t *testing.T, openEarly bool) {
	_, address := startOrigin(t)
	open := func(writer string, options ...grpc.DialOption) *client.Publisher {
		publisher, err := client.NewPublisher(t.Context(), []string{address}, writer, options...)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { publisher.Close() })
		return publisher
	}
	var successor *client.Publisher
	if openEarly {
		successor = open("successor")
	}
	held := make(chan *freshetv1.PublishToGroupRequest, 100)
	hold := func(ctx context.Context, d *grpc.StreamDesc, c *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		stream, err := open(ctx, d, c, method, options...)
		return holdingStream{stream, held}, err
	}
	if _, err := open("killed", grpc.WithChainStreamInterceptor(hold)).Submit(t.Context(), items(1, 1)); err != nil {
		t.Fatal(err)
	}
	late := <-held
	late.Expires.Milliseconds += 3_600_000 // so that a slow machine does not pass the test
	late.LifetimeMs += 3_600_000
	time.Sleep(time.Second)
	if !openEarly {
		successor = open("successor")
	}
	if _, err := successor.Publish(t.Context(), items(1, 1)); err != nil {
		t.Fatal(err)
	}
	if err := deliver(t, publishService(t, address), late); status.Code(err) != codes.Aborted {
		t.Errorf("the stalled request got %v", err)
	}
}
