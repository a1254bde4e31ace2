package origin

import (
	"errors"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/node/intake"
)

func TestEveryRequestOfAMessageIsAnsweredAndNestedOnesAreRefused(t *testing.T) {
	type requests = []*freshetv1.PublishToGroupRequest
	_, address := startOrigin(t)
	stream, err := publishService(t, address).PublishToNode(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if err := stream.Send(&freshetv1.PublishToGroupRequest{Call: 1, More: requests{{Call: 2, Group: 1}, {Call: 3, Group: 2}}}); err != nil {
		t.Fatal(err)
	}
	for answered := map[uint64]bool{}; len(answered) < 3; {
		response, err := stream.Recv()
		if err != nil {
			t.Fatal(err)
		}
		for _, answer := range response.Answers {
			answered[answer.Call] = true
		}
	}
	if err := stream.Send(&freshetv1.PublishToGroupRequest{Call: 4, More: requests{{Call: 5, More: requests{{Call: 6}}}}}); err != nil {
		t.Fatal(err)
	}
	if response, err := stream.Recv(); status.Code(err) != codes.InvalidArgument {
		t.Errorf("nested requests gave %v, %v", response, err)
	}
}

func TestAMessageWithTooManyRequestsIsInvalid(t *testing.T) {
	_, address := startOrigin(t)
	service := publishService(t, address)
	request := &freshetv1.PublishToGroupRequest{More: make([]*freshetv1.PublishToGroupRequest, intake.MaxMore+1)}
	toNode, err := service.PublishToNode(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	toGroup, err := service.PublishToGroup(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(toNode.Send(request), toGroup.Send(request)); err != nil {
		t.Fatal(err)
	}
	_, ofNode := toNode.Recv()
	_, ofGroup := toGroup.Recv()
	if status.Code(ofNode) != codes.InvalidArgument || status.Code(ofGroup) != codes.InvalidArgument {
		t.Errorf("PublishToNode gave %v, and PublishToGroup %v", ofNode, ofGroup)
	}
}
