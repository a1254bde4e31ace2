package e2e

import (
	"slices"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

func TestARepeatGetsItsVersionThoughTheTableHasBeenRetired(t *testing.T) {
	plan := smallest()
	plan.Copies = 0
	c := start(t, plan)
	service := freshetv1.NewPublishServiceClient(c.dial(c.Origins[0].Address))
	opened, err := service.OpenWriter(c.ctx, &freshetv1.OpenWriterRequest{Writer: "by-hand"})
	c.must(err)
	request := &freshetv1.PublishRequest{
		Rows:    &freshetv1.Rows{Table: "items", Deletes: hundredUsers(0)},
		Stamp:   &freshetv1.Stamp{Writer: "by-hand", Epoch: opened.Epoch, Sequence: 1},
		Expires: &freshetv1.ClockReading{Clock: opened.Now.Clock, Milliseconds: opened.Now.Milliseconds + 3_600_000},
	}
	first, err := publishByHand(c.ctx, service, request)
	c.must(err)
	c.retire("items", true)
	if again, err := publishByHand(c.ctx, service, request); err != nil || !slices.Equal(again.Versions, first.Versions) {
		t.Errorf("the repeat got %v (%v)", again, err)
	}
	request.Stamp.Sequence++
	if _, err := publishByHand(c.ctx, service, request); status.Code(err) != codes.InvalidArgument {
		t.Errorf("a new publish got %v", err)
	}
}
