package host

import (
	"bytes"
	"context"
	"path"
	"runtime"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/network/answer"
)

// hostWithLayer starts a host whose tower has one layer, of id 1, and returns a plain gRPC client of it.
func (r *region) hostWithLayer(layer []byte) (service freshetv1.LookupServiceClient, address string) {
	r.publish(tower, map[uint64][]byte{1: layer})
	options := r.hostOptions(whole)
	host, _ := r.startHost(options)
	r.await(r.holds(host, "tower", map[uint64][]byte{1: layer}))
	connection, err := grpc.NewClient(options.Listen, grpc.WithTransportCredentials(insecure.NewCredentials()))
	r.check(err)
	r.Cleanup(func() { connection.Close() })
	return freshetv1.NewLookupServiceClient(connection), options.Listen
}

func TestALookupThatRepeatsALayerIsRefusedAtOnce(t *testing.T) {
	t.Parallel()
	service, _ := newRegion(t).hostWithLayer(make([]byte, 4<<20))
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err := service.Lookup(ctx, &freshetv1.LookupRequest{Table: "tower", Ids: slices.Repeat([]uint64{1}, 60_000)})
	if status.Code(err) != codes.InvalidArgument {
		t.Fatalf("a lookup of 250 GB gave %v", err)
	}
}

// It is not parallel, since it counts allocations.
func TestARefusedLookupWithALayerTakesNoMemoryForItsRows(t *testing.T) {
	const rows = 60_000
	service, _ := newRegion(t).hostWithLayer(make([]byte, 1<<20))
	request := &freshetv1.LookupManyRequest{
		Tables: []string{"items", "tower"}, Counts: []uint32{rows, 64}, Ids: answer.Pack(slices.Repeat([]uint64{1}, rows+64)),
	}
	const calls = 10
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range calls {
		if _, err := service.LookupMany(t.Context(), request); status.Code(err) != codes.InvalidArgument {
			t.Fatalf("a lookup of 79 MB gave %v", err)
		}
	}
	runtime.ReadMemStats(&after)
	if each := int(after.TotalAlloc-before.TotalAlloc) / calls; each >= rows*items.Width() {
		t.Errorf("each refusal took %d MB", each>>20)
	}
}

func TestALayerIsServedWholeWhileItChangesSize(t *testing.T) {
	t.Parallel()
	r := newRegion(t)
	r.publish(items, model(1, 7))
	service, _ := r.hostWithLayer([]byte{2, 2})
	r.run(func(ctx context.Context) error {
		for size := 0; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			size = size%200 + 2
			r.publish(tower, map[uint64][]byte{1: bytes.Repeat([]byte{byte(size)}, size)})
		}
		return nil
	})
	const layers = 50
	request := &freshetv1.LookupManyRequest{
		Tables: []string{"tower", "items"}, Counts: []uint32{layers, 1}, Ids: answer.Pack(append(slices.Repeat([]uint64{1}, layers), 0)),
	}
	for range 2000 {
		response, err := service.LookupMany(t.Context(), request)
		r.check(err)
		var want []byte
		for _, size := range response.Lengths {
			want = append(want, bytes.Repeat([]byte{byte(size)}, int(size))...)
		}
		if want = append(want, model(1, 7)[0]...); len(response.Lengths) != layers || !bytes.Equal(response.Values, want) {
			t.Fatalf("layers of %v bytes came as %v", response.Lengths, response.Values)
		}
	}
}

// It is not parallel, since it stops the collector, which would take the room back too.
func TestTheRoomOfASmallAnswerComesBackOnceItIsSent(t *testing.T) {
	r := newRegion(t)
	service, address := r.hostWithLayer([]byte{1, 2})
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for range 200 {
		_, err := service.Lookup(t.Context(), &freshetv1.LookupRequest{Table: "items", Ids: []uint64{1}})
		r.check(err)
	}
	if held := r.metric(address, unsent); held > 4<<10 {
		t.Errorf("%v bytes count as unsent, with no call under way", held)
	}
}

func TestALargeLookupHasFewCallsInFlightToAHost(t *testing.T) {
	t.Parallel()
	r := newRegion(t)
	r.hostWithLayer([]byte{1, 2})
	var calls atomic.Int32
	stall := func(ctx context.Context, method string, request, reply any, cc *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if path.Base(method) == "LookupMany" && ctx.Err() == nil {
			calls.Add(1)
			<-ctx.Done()
		}
		return call(ctx, method, request, reply, cc, options...)
	}
	reader, err := client.NewReader(t.Context(), r.relays[:], grpc.WithChainUnaryInterceptor(stall))
	r.check(err)
	defer reader.Close()
	r.await(func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if _, err := reader.Lookup(ctx, "items", make([]uint64, 4*freshetv1.MaxLookupRows)); calls.Load() == 0 {
			return err
		}
		return nil
	})
	if calls.Load() > 2 {
		t.Errorf("%d full calls were in flight, and a host's queue holds two for each core", calls.Load())
	}
}
