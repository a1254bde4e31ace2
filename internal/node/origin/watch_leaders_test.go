package origin

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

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

func TestOnlyTheLeaderOfGroupZeroTellsACrowdOfEachGrid(t *testing.T) {
	var leading, other announcement
	leading.watchers.Store(1000)
	other.watchers.Store(1000)
	for _, step := range []struct {
		at                  time.Duration
		grid, wantedHearsay float64
	}{{1 * time.Second, 1, 1}, {2 * time.Second, 2, 1}, {3 * time.Second, 4, 1}, {11 * time.Second, 4, 4}} {
		grids := map[string]*freshetv1.Grid{"items": {Step: step.grid}}
		leading.update(step.at, &freshetv1.WatchLeadersResponse{Grids: grids, ReachedGrids: grids})
		other.update(step.at, &freshetv1.WatchLeadersResponse{ReachedGrids: grids})
		if leading.news.Grids["items"].Step != step.grid || other.news.ReachedGrids["items"].Step != step.wantedHearsay {
			t.Errorf("%+v: the leader says %v, and another node %v", step, leading.news, other.news)
		}
	}
}

// BenchmarkAnnouncement is what one watcher costs at each change, in the full shape.
func BenchmarkAnnouncement(b *testing.B) {
	news := &freshetv1.WatchLeadersResponse{Reached: map[uint32]uint64{}, Origins: slices.Repeat([]string{"origin-100.example:7400"}, 128)}
	for group := range uint32(384) {
		news.Reached[group] = 2
	}
	for name, message := range map[string]proto.Message{"plain": news, "pre-encoded": preEncoded(news)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				proto.Size(message) // as the port does
				if _, err := proto.Marshal(message); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
