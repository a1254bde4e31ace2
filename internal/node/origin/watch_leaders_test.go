package origin

import (
	"testing"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

func TestACrowdHearsAtOnceOfANodesOwnTermsAndLaterOfOtherElections(t *testing.T) {
	var a announcement
	for _, step := range []struct {
		at                          time.Duration
		watchers                    int64
		led, reached, wantedReached uint64
	}{
		{at: 1 * time.Second, watchers: 1000, led: 1, reached: 1, wantedReached: 1},
		{at: 2 * time.Second, watchers: 1000, led: 1, reached: 2, wantedReached: 1},
		{at: 3 * time.Second, watchers: 1000, led: 2, reached: 3, wantedReached: 3},
		{at: 12 * time.Second, watchers: 4000, led: 2, reached: 4, wantedReached: 3},
		{at: 13 * time.Second, watchers: 4000, led: 2, reached: 4, wantedReached: 4},
		{at: 14 * time.Second, watchers: 30, led: 2, reached: 5, wantedReached: 5},
	} {
		a.watchers.Store(step.watchers)
		a.update(step.at, &freshetv1.WatchLeadersResponse{Terms: map[uint32]uint64{0: step.led}, Reached: map[uint32]uint64{1: step.reached}})
		if a.news.Terms[0] != step.led || a.news.Reached[1] != step.wantedReached {
			t.Errorf("%+v: the news is %v", step, a.news)
		}
	}
}
