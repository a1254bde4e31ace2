package stage

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/freshet/lab/traffic"
)

// Call is one publish, as the trainer saw it.
type Call struct {
	Began, Ended       time.Time
	Rows, Acknowledged int
	// Waited is for how long its oldest row had been due to be sent when it began.
	Waited time.Duration
	// Failure is the call's error, if it had one. The lab's own cancelling of the last calls is none, but a timeout is.
	Failure string `json:",omitempty"`
}

// PublishLog records every publish.
type PublishLog struct {
	mutex sync.Mutex
	calls []Call
}

type watchedClient struct {
	traffic.Client
	log *PublishLog
}

// Watch returns a client whose calls are recorded.
func (l *PublishLog) Watch(client traffic.Client) traffic.Client {
	return watchedClient{client, l}
}

func (w watchedClient) PublishWeights(ctx context.Context, b traffic.Batch, rounded func(traffic.Rounded)) ([]uint64, error) {
	c := Call{Began: time.Now(), Rows: len(b.Changes), Waited: b.Waited}
	versions, err := w.Client.PublishWeights(ctx, b, rounded)
	c.Ended = time.Now()
	if err != nil && ctx.Err() != context.Canceled {
		c.Failure = err.Error()
	}
	for _, version := range versions {
		if version != 0 {
			c.Acknowledged++
		}
	}
	w.log.mutex.Lock()
	defer w.log.mutex.Unlock()
	w.log.calls = append(w.log.calls, c)
	return versions, err
}

// After returns the calls that have ended after the first so many. The caller must not change them.
func (l *PublishLog) After(count int) []Call {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.calls[count:]
}

// Since returns the calls that began at a moment or later, in the order that they began.
func (l *PublishLog) Since(moment time.Time) []Call {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	calls := slices.DeleteFunc(slices.Clone(l.calls), func(c Call) bool { return c.Began.Before(moment) })
	slices.SortFunc(calls, func(a, b Call) int { return a.Began.Compare(b.Began) })
	return calls
}

// longestStall returns the longest that a publish took. One that failed is taken
// to last until a later one succeeded, and if none did there is no answer.
func longestStall(calls []Call) (longest time.Duration, resumed bool) {
	var success time.Time
	for _, c := range slices.Backward(calls) {
		if c.Acknowledged == c.Rows {
			success = c.Ended
		}
		if success.IsZero() {
			return 0, false
		}
		longest = max(longest, c.Ended.Sub(c.Began), success.Sub(c.Began))
	}
	return longest, len(calls) > 0
}

// due returns when the oldest of its rows was to be sent.
func (c Call) due() time.Time { return c.Began.Add(-c.Waited) }

// latency includes the wait for a free call, and earlier attempts. Otherwise a slow origin would hide its own queue.
func (c Call) latency() time.Duration { return c.Waited + c.Ended.Sub(c.Began) }

// p99Latency returns the time within which 99% of the acknowledged rows were. It reports false if there were none.
func p99Latency(calls []Call) (time.Duration, bool) {
	above := acknowledged(calls) / 100
	slowestFirst := func(a, b Call) int { return cmp.Compare(b.latency(), a.latency()) }
	for _, c := range slices.SortedFunc(slices.Values(calls), slowestFirst) {
		above -= c.Acknowledged
		if above < 0 {
			return c.latency(), true
		}
	}
	return 0, false
}

func acknowledged(calls []Call) (rows int) {
	for _, c := range calls {
		rows += c.Acknowledged
	}
	return rows
}

// absence is a time in which an origin node was certainly dead or frozen.
type absence struct {
	node     string
	from, to time.Time
}

// acknowledgedAlone returns the calls that were acknowledged although, from their
// beginning to their end, there were not two origin nodes to store them.
func acknowledgedAlone(calls []Call, absences []absence, origins int) []Call {
	return slices.DeleteFunc(slices.Clone(calls), func(c Call) bool {
		absent := map[string]bool{}
		for _, a := range absences {
			if a.from.Before(c.Began) && a.to.After(c.Ended) {
				absent[a.node] = true
			}
		}
		return c.Acknowledged == 0 || origins-len(absent) >= 2
	})
}
