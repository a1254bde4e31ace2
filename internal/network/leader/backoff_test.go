package leader

import (
	"encoding/json"
	"errors"
	"os"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestPausesGrowWithJitterAndStartAgainAfterACalm(t *testing.T) {
	var file struct{ Pauses map[string][][2]int64 }
	text, err := os.ReadFile("../../../api/testdata/publisher_scenarios.json")
	if err := errors.Join(err, json.Unmarshal(text, &file)); err != nil || len(file.Pauses) == 0 {
		t.Fatal("no pauses:", err)
	}
	pauseAfter := func(failure string, b *backoff, now time.Duration) time.Duration {
		switch failure {
		case "redial":
			return b.redialPause(now)
		case "overloaded":
			return b.pause(now, status.Error(codes.ResourceExhausted, ""))
		default:
			return b.pause(now, status.Error(codes.Unavailable, ""))
		}
	}
	for failure, allBounds := range file.Pauses {
		var b backoff
		var now, pause time.Duration
		lastPauses := map[time.Duration]bool{}
		for range 20 {
			for i, bounds := range allBounds {
				pause = pauseAfter(failure, &b, now)
				if pause.Milliseconds() < bounds[0] || pause.Milliseconds() > bounds[1] {
					t.Fatalf("%s: pause %d is %v, want %v ms", failure, i, pause, bounds)
				}
				now += pause
			}
			lastPauses[pause] = true
			now += calmAfter
		}
		if len(lastPauses) < 10 {
			t.Errorf("%s: clients that fail together come back together, after %v", failure, lastPauses)
		}
	}
}

func TestOnlyANewLeadersFirstRefusalOfTheClockIsRetriedAtOnce(t *testing.T) {
	var b backoff
	gone, expired := status.Error(codes.Unavailable, ""), status.Error(codes.Aborted, "")
	for range 5 {
		b.pause(0, gone)
	}
	b.meetLeader()
	if first, second := b.pause(0, expired), b.pause(0, expired); first != 0 || second == 0 || second > firstPause {
		t.Errorf("it paused for %v, and then for %v", first, second)
	}
	if b.meetLeader(); b.pause(0, status.Error(codes.ResourceExhausted, "")) == 0 {
		t.Error("it did not pause for an overloaded leader")
	}
}
