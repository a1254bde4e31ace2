package leader

import (
	"context"
	"errors"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// An import goes by that reason to tell an origin that awaits an override from one that is slow.
func TestACallThatEndsInMidAttemptSaysWhyItWasRefused(t *testing.T) {
	f := NewFinder(nil, nil)
	defer f.Close()
	f.record("origin", &announcement{connection: &grpc.ClientConn{}, terms: map[uint32]uint64{0: 1}}, nil)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	attempts := 0
	err := f.Do(ctx, 0, func(context.Context, *grpc.ClientConn) error {
		if attempts++; attempts == 1 {
			return status.Error(codes.Unavailable, "the origin is behind")
		}
		cancel()
		return status.FromContextError(ctx.Err()).Err()
	})
	if !errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), "the origin is behind") {
		t.Errorf("got %v", err)
	}
}

func TestAnAnnouncementEndsOnlyTheCallsOfTheGroupsThatItMoves(t *testing.T) {
	f := NewFinder(nil, nil)
	defer f.Close()
	first, second := &grpc.ClientConn{}, &grpc.ClientConn{}
	f.record("first", &announcement{connection: first, terms: map[uint32]uint64{0: 1, 1: 1}}, nil)
	_, staying := f.Leader(0)
	_, moving := f.Leader(1)
	f.record("second", &announcement{connection: second, terms: map[uint32]uint64{1: 2}}, nil)
	if leader, _ := f.Leader(1); leader != second || moving.Err() == nil || staying.Err() != nil {
		t.Error("group 1 has not moved, or group 0 has too")
	}
	f.record("first", nil, nil)
	if leader, _ := f.Leader(0); leader != nil || staying.Err() == nil {
		t.Error("group 0 is still led by a node that is gone")
	}
}
