package leader

import (
	"testing"
	"testing/synctest"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

func TestAMessageWaitsOnlyForTheRequestsThatAreExpected(t *testing.T) {
	const gap = 10 * time.Microsecond
	for name, c := range map[string]struct {
		expected  int
		sizes     []int
		wantMore  int
		wantLarge bool
		wantWait  time.Duration
	}{
		"alone":          {1, []int{8}, 0, false, 0},
		"unannounced":    {0, []int{8, 8}, 0, false, 0},
		"a whole batch":  {3, []int{8, 8, 8}, 2, false, 2 * gap},
		"one is held up": {3, []int{8, 8}, 1, false, longestBurst},
		"large at first": {2, []int{messageBytes, 8}, 0, false, 0},
		"large later":    {3, []int{8, messageBytes, 8}, 0, true, gap},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &nodeStream{ctx: t.Context(), requests: make(chan *freshetv1.PublishToGroupRequest, queuedRequests), burst: &burst{}}
			call := &sharedCall{stream: s, ctx: t.Context()}
			s.burst.add(c.expected)
			go func() {
				for _, size := range c.sizes {
					_ = call.Send(&freshetv1.PublishToGroupRequest{Rows: &freshetv1.Rows{Values: make([]byte, size)}})
					time.Sleep(gap)
				}
			}()
			message, began := <-s.requests, time.Now()
			large := s.gather(message)
			if waited := time.Since(began); len(message.More) != c.wantMore || (large != nil) != c.wantLarge || waited != c.wantWait {
				t.Errorf("%s: after %v it has %d more, and a large one is next: %t", name, waited, len(message.More), large != nil)
			}
			time.Sleep(time.Second)
			if left, _ := s.burst.state(); left != 0 {
				t.Errorf("%s: the next message would wait for %d requests", name, left)
			}
		})
	}
}
