package stage

import (
	"context"
	"time"

	"github.com/larkfeed/freshet/lab/scenario"
)

// rawFeedsEvery is a real time.
const rawFeedsEvery = time.Second

// rawFeeds follows how many sessions inside the regions are catching up, by their relays' own word.
type rawFeeds struct {
	next time.Time
	// count is the last reading, and noneAt the model time of the last that was zero.
	count  int
	noneAt time.Duration
	// longest is the longest model time without such a reading.
	longest time.Duration
}

// watchRawFeeds asks the relays, if that is due. One that does not answer counts for nothing.
func (s *stage) watchRawFeeds(ctx context.Context) {
	if time.Now().Before(s.rawFeeds.next) {
		return
	}
	s.rawFeeds.next = time.Now().Add(rawFeedsEvery)
	brief, cancel := context.WithTimeout(ctx, sendsTimeout)
	defer cancel()
	answers, asked := make(chan float64), 0
	for _, node := range s.cluster.Members() {
		if node.Role == scenario.Relay {
			asked++
			go func() {
				feeds, _ := s.cluster.Gauge(brief, node, node.Machine, "freshet_raw_feeds")
				answers <- feeds
			}()
		}
	}
	count := 0
	for range asked {
		count += int(<-answers)
	}
	s.rawFeeds.add(s.now(), count)
}

func (f *rawFeeds) add(at time.Duration, count int) {
	f.count = count
	if count == 0 {
		f.noneAt = at
	}
	f.longest = max(f.longest, at-f.noneAt)
}

func (r *review) reviewRawFeeds() {
	if r.cluster != nil {
		r.set("longest_raw_real_s", r.Real(r.rawFeeds.longest).Seconds())
	}
}
