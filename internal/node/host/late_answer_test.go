package host

import (
	"context"
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
)

// Every answer is given a moment to live, and is then held up for longer.
func TestNoKindOfReadTakesAnAnswerWhoseTimeIsUp(t *testing.T) {
	t.Parallel()
	const moment = 20 * time.Millisecond
	late := grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, reply any, cc *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := call(ctx, method, request, reply, cc, options...)
		var goodFor **durationpb.Duration
		switch answer := reply.(type) {
		case *freshetv1.LookupManyResponse:
			goodFor = &answer.GoodFor
		case *freshetv1.ScanResponse:
			goodFor = &answer.GoodFor
		}
		if err == nil && goodFor != nil {
			if (*goodFor).AsDuration() <= 0 {
				t.Errorf("%s is good for %v", method, *goodFor)
			}
			*goodFor = durationpb.New(moment)
			time.Sleep(2 * moment)
		}
		return err
	})
	r := newRegion(t)
	r.publish(items, model(10, 1))
	options := r.hostOptions(whole)
	prompt, _ := r.startHost(options)
	r.await(r.holds(prompt, "items", model(10, 1)))

	expectRefusal := func(name string, err error) {
		if _, refused := errors.AsType[*client.NotReadyError](err); !refused {
			t.Errorf("%s: got %v", name, err)
		}
	}
	host, err := client.DialHost(t.Context(), options.Listen, late)
	r.check(err)
	defer host.Close()
	_, err = host.Lookup(t.Context(), "items", []uint64{1})
	expectRefusal("a lookup", err)
	for _, err := range host.Scan(t.Context(), "items") {
		expectRefusal("a scan", err)
	}
}
