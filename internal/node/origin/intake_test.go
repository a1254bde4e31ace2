package origin

import (
	"context"
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

func TestIntakeFirstHoldsBackAndThenRefuses(t *testing.T) {
	in := newIntake()
	release, err := in.admit(t.Context(), proposedBytes-requestOverhead)
	if err != nil {
		t.Fatal(err)
	}
	brief, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if _, err := in.admit(brief, 1); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("with all proposals outstanding: got %v, want a wait", err)
	}
	if _, err := in.admit(t.Context(), heldBytes-proposedBytes); !errors.Is(err, group.ErrBusy) {
		t.Errorf("past the limit: got %v, want a refusal", err)
	}
	release()
	if _, err := hold(in.held, heldBytes-requestOverhead); err != nil {
		t.Errorf("some bytes were never given back: %v", err)
	}
}

// A publish that is passed on waits for its own parts, which may come back to this node.
func TestPublishesThatArePassedOnLeaveRoomForTheirParts(t *testing.T) {
	in := newIntake()
	for err := error(nil); err == nil; {
		_, err = in.forward(1 << 10)
	}
	if _, err := in.admit(t.Context(), 1<<10); err != nil {
		t.Error(err)
	}
}

func TestReadsAreRefusedAtTheirLimitAndLeaveRoomForOthers(t *testing.T) {
	in := newIntake()
	for reads := 0; ; reads++ {
		if _, err := in.reading(false, 1<<20); errors.Is(err, group.ErrBusy) {
			break
		} else if reads > readBytes>>20 {
			t.Fatalf("%d reads of 1 MB were let in", reads)
		}
	}
	_, ofPart := in.reading(true, 1<<20)
	_, ofPublish := in.forward(1 << 20)
	if err := errors.Join(ofPart, ofPublish); err != nil {
		t.Error(err)
	}
}

func TestStreamsAreRefusedAtTheLimitUntilOneEnds(t *testing.T) {
	publisher, address := startOrigin(t)
	publisher.Close()
	connection, err := new(origin).dial(address)
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	service := freshetv1.NewPublishServiceClient(connection)
	// probe is refused for its group if it gets in at all.
	probe := func() codes.Code {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		stream, err := service.PublishToGroup(ctx)
		if err == nil {
			_ = stream.Send(&freshetv1.PublishToGroupRequest{Group: 999}) // Recv has the cause
			_, err = stream.Recv()
		}
		return status.Code(err)
	}
	idle, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	for opened := 0; opened < maxCalls || probe() != codes.ResourceExhausted; opened++ {
		if _, err := service.PublishToGroup(idle); err != nil || opened > 2*maxCalls {
			t.Fatalf("after %d streams: %v", opened, err)
		}
	}
	hangUp()
	for deadline := time.Now().Add(time.Minute); probe() != codes.InvalidArgument; {
		if time.Now().After(deadline) {
			t.Fatal("the streams' places were never given back")
		}
	}
}
