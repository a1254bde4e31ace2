package origin

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

// stampFlipper damages the stamp of the next request that has rows.
type stampFlipper struct {
	grpc.ClientStream
	next *atomic.Pointer[func(*freshetv1.Stamp)]
}

func (s stampFlipper) SendMsg(message any) error {
	if request, ok := message.(*freshetv1.PublishToGroupRequest); ok && request.Rows != nil {
		if flip := s.next.Swap(nil); flip != nil {
			request = proto.CloneOf(request)
			(*flip)(request.Stamp)
			return s.ClientStream.SendMsg(request)
		}
	}
	return s.ClientStream.SendMsg(message)
}

func TestNoRequestThatWasDamagedOnItsWayPublishesARow(t *testing.T) {
	_, address := startOrigin(t)
	origin, d := dialDamaging(t, address)
	expectAbsent := func(name string, id uint64) {
		if rows, err := origin.Read(t.Context(), "items", []uint64{id}); err != nil || rows[0].Value != nil {
			t.Errorf("%s: the row was published (%v)", name, err)
		}
	}

	var next atomic.Pointer[func(*freshetv1.Stamp)]
	open := func() *client.Publisher {
		publisher, err := client.NewPublisher(t.Context(), []string{address}, "flipped", grpc.WithChainStreamInterceptor(
			func(ctx context.Context, desc *grpc.StreamDesc, cc *grpc.ClientConn, method string, begin grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
				stream, err := begin(ctx, desc, cc, method, options...)
				return stampFlipper{stream, &next}, err
			}))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { publisher.Close() })
		return publisher
	}
	fenced, successor := open(), open()
	var epoch atomic.Uint64
	next.Store(new(func(s *freshetv1.Stamp) { epoch.Store(s.Epoch) }))
	if _, err := successor.Publish(t.Context(), items(1, 1)); err != nil {
		t.Fatal(err)
	}
	for range 2 { // the successor may have used the first sequence
		next.Store(new(func(s *freshetv1.Stamp) { s.Epoch = epoch.Load() })) // two epochs may differ in one bit
		_, _ = fenced.Publish(t.Context(), items(2, 1))
		expectAbsent("a fenced writer's epoch", 2)
	}
	next.Store(new(func(s *freshetv1.Stamp) { s.Sequence ^= 1 << 20 }))
	for range 2 {
		if _, err := successor.Publish(t.Context(), items(1, 1)); err != nil {
			t.Errorf("after a flipped sequence: %v", err)
		}
	}

	for name, flip := range map[string]func(*freshetv1.RescueRequest){
		"a rescue's value":   func(r *freshetv1.RescueRequest) { r.Values[0] ^= 1 },
		"a rescue's version": func(r *freshetv1.RescueRequest) { r.Versions[0] ^= 1 << 8 },
	} {
		damageRequest(d, flip)
		_, err := origin.Rescue(t.Context(), &freshetv1.RescueRequest{Table: "items", Ids: []uint64{3}, Versions: []uint64{5}, Values: make([]byte, 256)})
		if status.Code(err) != codes.DataLoss {
			t.Errorf("%s: got %v", name, err)
		}
		expectAbsent(name, 3)
	}
}

func TestARescueIsChecksummedOnlyIfItsRowsAreThoseOfTheRequest(t *testing.T) {
	table := row.NewTable("items", row.FP16, 1)
	for _, place := range []string{"nowhere", "request", "chosen rows", "entry"} {
		flipIn := func(here string, data []byte) {
			if here == place {
				data[len(data)-2] ^= 1
			}
		}
		request := &freshetv1.RescueRequest{Table: "items", Ids: []uint64{1, 2}, Versions: []uint64{5, 5}, Values: make([]byte, 4)}
		request.Checksum = batch.RescueChecksum(request)
		flipIn("request", request.Values)
		salvaged := batch.Batch{Table: table, IDs: request.Ids, Values: request.Values}
		lost := batch.Batch{Table: table, IDs: []uint64{2}, Values: append([]byte(nil), salvaged.Value(1)...)}
		flipIn("chosen rows", lost.Values)
		data, err := entry.EncodePublish(time.Now(), entry.Stamp{}, lost, partition.Shape{Partitions: 1, Groups: 1}, 0)
		if err != nil {
			t.Fatal(err)
		}
		flipIn("entry", data)
		if _, err := checksumRescue(data, 9, request, salvaged, lost); (err == nil) != (place == "nowhere") {
			t.Errorf("with a flip in %s: %v", place, err)
		}
	}
}
