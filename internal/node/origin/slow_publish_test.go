package origin

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/client"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/network/answer"
	"github.com/larkfeed/freshet/internal/network/leader"
)

// slowStream takes some time to send each request that has rows.
type slowStream struct {
	grpc.ClientStream
	delay time.Duration
}

func (s slowStream) SendMsg(message any) error {
	if request, ok := message.(*freshetv1.PublishToGroupRequest); ok && request.Rows != nil {
		clock.Sleep(s.Context(), s.delay)
	}
	return s.ClientStream.SendMsg(message)
}

// A request's first copy expires after 10 s.
func TestAPublishThatIsSlowerThanItsFirstExpiryGetsThrough(t *testing.T) {
	_, address := startOrigin(t)
	slow := func(ctx context.Context, d *grpc.StreamDesc, c *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		stream, err := open(ctx, d, c, method, options...)
		return slowStream{stream, 10500 * time.Millisecond}, err
	}
	publisher, err := client.NewPublisher(t.Context(), []string{address}, "slow", grpc.WithChainStreamInterceptor(slow))
	if err != nil {
		t.Fatal(err)
	}
	defer publisher.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	defer cancel()
	if _, err := publisher.Publish(ctx, items(1, 1)); err != nil {
		t.Error(err)
	}
}

// The node wakes after the deadline, and each refusal gives it a newer reading of the leader's clock.
func TestANodeThatWasPausedPastAnExpiryPassesNothingOn(t *testing.T) {
	_, address := startOrigin(t)
	service := publishService(t, address)
	leaders := leader.NewFinder([]string{address}, func(address string) (*grpc.ClientConn, error) {
		return grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	})
	defer leaders.Close()
	whole := firstRequest(t, service, items(1, 1))
	request := &freshetv1.PublishToGroupRequest{Group: groupOfItem(1), Rows: whole.Rows, Stamp: whole.Stamp}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := leaders.PublishBefore(ctx, leader.Now(), request); err == nil {
		t.Fatal("the rows were published after their deadline")
	}
	if _, err := leaders.PublishBefore(t.Context(), leader.Now()+time.Minute, request); err != nil {
		t.Errorf("something other than the deadline kept them out: %v", err)
	}
}

func TestEmptyAnswersHaveTheirChecksums(t *testing.T) {
	_, address := startOrigin(t)
	for _, localOnly := range []bool{false, true} {
		request := &freshetv1.ReadRequest{Table: "items", LocalOnly: localOnly}
		read, err := publishService(t, address).Read(t.Context(), request)
		if err == nil {
			err = answer.CheckRead(request, read)
		}
		if err != nil {
			t.Errorf("%v: %v", request, err)
		}
	}
}

// The origin stops answering once the load has begun.
func TestABulkPublishMakesNoCallThatOutlastsItsContext(t *testing.T) {
	_, address := startOrigin(t)
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	stall := func(call context.Context, method string, request, reply any, c *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if asked, _ := request.(*freshetv1.ReserveRequest); asked.GetRows() > 0 {
			giveUp()
			<-call.Done()
		} else if asked.GetFinished() && call.Err() == nil {
			t.Error("the publish waits for the origin after its context has ended")
		}
		return invoke(call, method, request, reply, c, options...)
	}
	batch := items(1, 1)
	batch.Bulk = true
	if _, err := openWriter(t, address, "loader", grpc.WithChainUnaryInterceptor(stall)).Publish(ctx, batch); err == nil {
		t.Error("the publish succeeded")
	}
}
