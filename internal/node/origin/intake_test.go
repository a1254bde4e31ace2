package origin

import (
	"context"
	"errors"
	"testing"
	"time"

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
