package origin

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/leader"
	"github.com/larkfeed/freshet/internal/publishing/batch"
)

// lossyStream loses the first acknowledgement of a publish, after calling meanwhile.
type lossyStream struct {
	grpc.ClientStream
	once      *sync.Once
	meanwhile func()
}

func (s lossyStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if response, ok := message.(*freshetv1.PublishToNodeResponse); ok && err == nil && response.Answers[0].Published != nil {
		s.once.Do(func() { s.meanwhile(); err = status.Error(codes.Unavailable, "the connection broke") })
	}
	return err
}

func groupOfItem(id uint64) uint32 {
	rows := batch.Batch{Table: row.NewTable("items", row.FP16, 128), IDs: []uint64{id}}
	return uint32(rows.Group(0, partition.Shape{Partitions: 24, Groups: 6}))
}

func TestAPublishThatIsPassedOnTwiceLandsOnce(t *testing.T) {
	publisher, address := startOrigin(t)
	older, newer := items(1, 1), items(1, 1)
	newer.Values[0] = 1
	lossy := lossyStream{once: new(sync.Once), meanwhile: func() {
		if _, err := publisher.Publish(t.Context(), newer); err != nil {
			t.Error(err)
		}
	}}
	intercept := func(ctx context.Context, d *grpc.StreamDesc, c *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		stream, err := open(ctx, d, c, method, options...)
		return lossyStream{stream, lossy.once, lossy.meanwhile}, err
	}
	leaders := leader.NewFinder([]string{address}, func(address string) (*grpc.ClientConn, error) {
		return grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStreamInterceptor(intercept))
	})
	defer leaders.Close()
	whole := firstRequest(t, publishService(t, address), older)
	request := &freshetv1.PublishToGroupRequest{Group: groupOfItem(older.IDs[0]), Rows: whole.Rows, Stamp: whole.Stamp}
	if _, err := leaders.PublishBefore(t.Context(), leader.Now()+time.Minute, request); err != nil {
		t.Error(err)
	}

	origin, err := client.DialOrigin(t.Context(), []string{address})
	if err != nil {
		t.Fatal(err)
	}
	defer origin.Close()
	if got, err := origin.Read(t.Context(), "items", newer.IDs); err != nil || got[0].Value[0] != 1 {
		t.Errorf("a repeat of the older value overwrote the newer one (%v)", err)
	}
}

func TestBothKindsOfAcknowledgementHaveAChecksum(t *testing.T) {
	_, address := startOrigin(t)
	service := publishService(t, address)
	whole, err := service.Publish(t.Context(), firstRequest(t, service, items(1, 20)))
	if err != nil || whole.Checksum != batch.VersionsChecksum(whole.Versions) {
		t.Errorf("Publish answered %v, %v", whole, err)
	}
	leaders := leader.NewFinder([]string{address}, func(address string) (*grpc.ClientConn, error) {
		return grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	})
	defer leaders.Close()
	part, err := leaders.Publish(t.Context(), &freshetv1.PublishToGroupRequest{})
	if err != nil || part.Checksum != batch.AcknowledgementChecksum(part) {
		t.Errorf("PublishToGroup answered %v, %v", part, err)
	}
}

func TestRowsThatChangeAfterTheyWereSummedAreNotSent(t *testing.T) {
	publisher, address := startOrigin(t)
	origin, err := client.DialOrigin(t.Context(), []string{address})
	if err != nil {
		t.Fatal(err)
	}
	defer origin.Close()
	summed := items(1, 1).Summed()
	rescue := &freshetv1.RescueRequest{Table: summed.Table, Ids: summed.IDs, Values: summed.Values, Versions: []uint64{1}}
	rescue.Checksum = batch.RescueChecksum(rescue)
	summed.Values[0] ^= 1
	if _, err := publisher.Publish(t.Context(), summed); err == nil {
		t.Error("a damaged batch was published")
	}
	if _, err := origin.Rescue(t.Context(), rescue); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("a damaged rescue ended with %v", err)
	}
	summed.Values[0] ^= 1
	if _, err := publisher.Publish(t.Context(), summed); err != nil {
		t.Error(err)
	}
}
