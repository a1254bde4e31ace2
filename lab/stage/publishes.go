package stage

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/freshet/lab/traffic"
)

// call is one publish, as the trainer saw it.
type call struct {
	began, ended       time.Time
	rows, acknowledged int
}

// publishLog records every publish.
type publishLog struct {
	mutex sync.Mutex
	calls []call
}

type watchedPublisher struct {
	traffic.Publisher
	log *publishLog
}

func (l *publishLog) watch(publisher traffic.Publisher) traffic.Publisher {
	return watchedPublisher{publisher, l}
}

func (w watchedPublisher) Publish(ctx context.Context, table string, writes []traffic.Write) ([]uint64, error) {
	c := call{began: time.Now(), rows: len(writes)}
	versions, err := w.Publisher.Publish(ctx, table, writes)
	c.ended = time.Now()
	for _, version := range versions {
		if version != 0 {
			c.acknowledged++
		}
	}
	w.log.mutex.Lock()
	defer w.log.mutex.Unlock()
	w.log.calls = append(w.log.calls, c)
	return versions, err
}

// since returns the calls that began at a moment or later, in the order that they began.
func (l *publishLog) since(moment time.Time) []call {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	calls := slices.DeleteFunc(slices.Clone(l.calls), func(c call) bool { return c.began.Before(moment) })
	slices.SortFunc(calls, func(a, b call) int { return a.began.Compare(b.began) })
	return calls
}

// longestStall returns the longest that a publish took. One that failed is taken
// to last until a later one succeeded, and if none did there is no answer.
func longestStall(calls []call) (longest time.Duration, resumed bool) {
	var success time.Time
	for _, c := range slices.Backward(calls) {
		if c.acknowledged == c.rows {
			success = c.ended
		}
		if success.IsZero() {
			return 0, false
		}
		longest = max(longest, c.ended.Sub(c.began), success.Sub(c.began))
	}
	return longest, len(calls) > 0
}

// absence is a time in which an origin node was certainly dead or frozen.
type absence struct {
	node     string
	from, to time.Time
}

// acknowledgedAlone returns the calls that were acknowledged although, from their
// beginning to their end, there were not two origin nodes to store them.
func acknowledgedAlone(calls []call, absences []absence, origins int) []call {
	return slices.DeleteFunc(slices.Clone(calls), func(c call) bool {
		absent := map[string]bool{}
		for _, a := range absences {
			if a.from.Before(c.began) && a.to.After(c.ended) {
				absent[a.node] = true
			}
		}
		return c.acknowledged == 0 || origins-len(absent) >= 2
	})
}
