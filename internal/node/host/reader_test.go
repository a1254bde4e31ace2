package host

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"github.com/larkfeed/freshet/client"
)

// A copy that has just come back may be all that is left of its shard.
func TestAReaderFindsAHostAsSoonAsItIsBack(t *testing.T) {
	t.Parallel()
	testFindingAHostThatIsBack(t)
}

// On a busy machine, the reader may look for a second copy before the first call has had time to fail.
func TestAReaderFindsAHostThatIsBackThoughItsFirstCallFailsSlowly(t *testing.T) {
	t.Parallel()
	slowly := func(ctx context.Context, method string, request, reply any, cc *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := call(ctx, method, request, reply, cc, options...)
		if err != nil {
			time.Sleep(300 * time.Millisecond)
		}
		return err
	}
	testFindingAHostThatIsBack(t, grpc.WithChainUnaryInterceptor(slowly))
}

func testFindingAHostThatIsBack(t *testing.T, dialOptions ...grpc.DialOption) {
	r := newRegion(t)
	r.publish(items, model(10, 1))
	options := r.hostOptions(whole)
	_, stop := r.startHost(options)

	// gRPC fails calls between its attempts to connect. This makes that moment last.
	seldom := grpc.WithConnectParams(grpc.ConnectParams{
		Backoff: backoff.Config{BaseDelay: time.Hour, MaxDelay: time.Hour}, MinConnectTimeout: testTimeout,
	})
	reader, err := client.NewReader(t.Context(), r.relays[:], append(dialOptions, seldom)...)
	r.check(err)
	defer reader.Close()
	lookUp := func() error { _, err := reader.Lookup(t.Context(), "items", []uint64{1}); return err }
	r.await(lookUp)

	stop()
	for range 3 {
		if lookUp() == nil {
			t.Fatal("a host that has stopped answered")
		}
	}
	host, _ := r.startHost(options)
	r.await(r.holds(host, "items", model(10, 1)))
	for range 10 {
		r.check(lookUp())
	}
}
