package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/leader"
)

func TestAWindowHoldsWhatItsGroupAcknowledgesInTime(t *testing.T) {
	for _, c := range []struct {
		inFlight           int
		roundTrip, timeout time.Duration
		want               int
	}{
		{1, 5 * time.Millisecond, 0, laneSequences},
		{2, time.Second, 0, 4},
		{32, 8 * time.Second, 0, 8},
		{2, time.Minute, 0, leastWindow},
		{10, time.Second, time.Second, 5},
		{10, 4 * time.Second, time.Hour, 5},
	} {
		if got := paceShownBy(&part{inFlight: c.inFlight, batch: &submission{timeout: c.timeout}}, c.roundTrip).window; got != c.want {
			t.Errorf("%+v gives a window of %d", c, got)
		}
	}
}

// Parts that were chosen by the shorter round trip would expire, and shrink the window again, without end.
func TestAWindowThatGrowsExpectsALongerRoundTrip(t *testing.T) {
	got := paceShownBy(&part{inFlight: 2, batch: &submission{timeout: 500 * time.Millisecond}}, 100*time.Millisecond)
	if want := (pace{window: 5, roundTrip: 250 * time.Millisecond}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestALaneSendsNoMoreThanItsWindow(t *testing.T) {
	for known, want := range map[int]int{0: firstWindow, 3: 3, 100: laneSequences} {
		l := &lane{leaderClock: &leader.Clock{}, allowance: new(allowance), pace: pace{window: known}}
		for range 100 {
			pushEmpty(t.Context(), l)
		}
		for l.Next() != nil {
		}
		if l.sent != want {
			t.Errorf("it sent %d parts, want %d", l.sent, want)
		}
	}
}

// Three batches have 1, 2 and 3 hours left of 10. One group takes 90 minutes to answer, and the other 30.
func TestLanesAgreeOnWhichBatchesToPassOver(t *testing.T) {
	for first, wantSent := range []uint64{2, 1} {
		lanes := []*lane{
			{leaderClock: &leader.Clock{}, pace: pace{roundTrip: 90 * time.Minute}},
			{leaderClock: &leader.Clock{}, pace: pace{roundTrip: 30 * time.Minute}},
		}
		var oldest []*part
		for hours := range time.Duration(3) {
			b := newSubmission(t.Context(), len(lanes), lanes)
			b.timeout, b.deadline = 10*time.Hour, leader.Now()+(hours+1)*time.Hour
			for number, l := range lanes {
				p := &part{ctx: t.Context(), rows: &freshetv1.Rows{}, batch: b, number: number}
				if l.push(p, nil, &offers{}); hours == 0 {
					oldest = append(oldest, p)
				}
			}
		}
		for _, l := range []*lane{lanes[first], lanes[1-first]} {
			if sent := l.Next().Stamp.Sequence; sent != wantSent {
				t.Errorf("with lane %d deciding, one began with batch %d", first, sent)
			}
		}
		for _, p := range oldest {
			if errors.Is(p.err, context.DeadlineExceeded) != (wantSent == 2) {
				t.Errorf("with lane %d deciding, the oldest batch has the error %v", first, p.err)
			}
		}
	}
}

// Second copies get past another writer's rows only if they arrive together, so those of a whole window must go at once.
func TestOnlyAnExpiryShrinksTheWindowAndNotAnotherWriter(t *testing.T) {
	for message, want := range map[string]int{leader.OvertakenPrefix + " by another": laneSequences, "expired": leastWindow} {
		l := &lane{leaderClock: &leader.Clock{}, pace: pace{window: laneSequences}}
		l.leaderClock.Hear(&freshetv1.ClockReading{Clock: 7, Milliseconds: 1})
		pushEmpty(t.Context(), l)
		l.Next()
		err := l.Take(leader.Answer{Err: status.Error(codes.Aborted, message), Trailer: metadata.Pairs(leader.ClockTrailer, "7 2")})
		if !leader.Transient(err) || l.pace.window != want {
			t.Errorf("%q gave %v, and a window of %d", message, err, l.pace.window)
		}
	}
}

func TestAGroupWithNoRoomIsSentOnePartAtATime(t *testing.T) {
	l := &lane{leaderClock: &leader.Clock{}, pace: pace{window: laneSequences}}
	for range 10 {
		pushEmpty(t.Context(), l)
	}
	if err := l.Take(leader.Answer{Err: status.Error(codes.ResourceExhausted, "no room")}); !leader.Transient(err) {
		t.Fatal(err)
	}
	if first, second := l.Next(), l.Next(); first.GetStamp().GetSequence() != 1 || second != nil {
		t.Errorf("it sent %v, and then %v", first, second)
	}
}
