package leader

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

func offerValues(t *testing.T, s *nodeStream, bytes int) *Call {
	call := s.begin(t.Context(), &exchange{request: &freshetv1.PublishToGroupRequest{Rows: &freshetv1.Rows{Values: make([]byte, bytes)}}})
	call.Offer()
	return call
}

func TestAMessageWaitsOnlyForTheRequestsThatAreExpected(t *testing.T) {
	const gap = 10 * time.Microsecond
	for name, c := range map[string]struct {
		expected int
		sizes    []int
		// wantMessages has the number of requests in each, and wantWait is for the first.
		wantMessages []int
		wantWait     time.Duration
	}{
		"alone":          {1, []int{8}, []int{1}, 0},
		"unannounced":    {0, []int{8, 8}, []int{1, 1}, 0},
		"a whole burst":  {3, []int{8, 8, 8}, []int{3}, 2 * gap},
		"one is held up": {3, []int{8, 8}, []int{2}, longestBurst},
		"large at first": {2, []int{messageBytes, 8}, []int{1, 1}, gap},
		"large later":    {4, []int{8, messageBytes, 8, 8}, []int{1, 1, 2}, 3 * gap},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, began := newNodeStream(t.Context(), &burst{}), time.Now()
			var messages []int
			var waited time.Duration
			go s.sendAll(func(message *freshetv1.PublishToGroupRequest) error {
				if messages = append(messages, 1+len(message.More)); len(messages) == 1 {
					waited = time.Since(began)
				}
				return nil
			}, messageBytes)
			s.burst.add(c.expected)
			for _, size := range c.sizes {
				offerValues(t, s, size).Flush()
				s.burst.add(-1)
				time.Sleep(gap)
			}
			time.Sleep(time.Second)
			synctest.Wait()
			if !slices.Equal(messages, c.wantMessages) || waited != c.wantWait {
				t.Errorf("%s: the first message went after %v, and they had %v requests", name, waited, messages)
			}
			if left, _ := s.burst.state(); left != 0 {
				t.Errorf("%s: the next message would wait for %d requests", name, left)
			}
		})
	}
}

func TestAllThatIsOfferedBeforeAFlushSharesAMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newNodeStream(t.Context(), &burst{})
		var messages []int
		go s.sendAll(func(message *freshetv1.PublishToGroupRequest) error {
			messages = append(messages, 1+len(message.More))
			return nil
		}, messageBytes)
		var last *Call
		for range 12 {
			last = offerValues(t, s, 50*256)
			time.Sleep(time.Second)
		}
		last.Flush()
		synctest.Wait()
		if !slices.Equal(messages, []int{12}) {
			t.Errorf("the messages had %v requests", messages)
		}
	})
}

func TestTheRequestsThatOneMessageOfAnswersMakesRoomForAreFlushedTogether(t *testing.T) {
	s := newNodeStream(t.Context(), &burst{})
	var answers []*freshetv1.CallAnswer
	for range 3 {
		var call *Call
		call = s.begin(t.Context(), taker(func() {
			call.Offer()
			if call.Flush(); len(s.hasOffers) > 0 {
				t.Error("the sender was woken before all answers had been taken")
			}
		}))
		answers = append(answers, &freshetv1.CallAnswer{Call: call.id})
	}
	s.takeAnswers(answers)
	if len(s.hasOffers) == 0 || len(s.offering) != len(answers) {
		t.Errorf("%d calls have requests, and the sender was woken %d times", len(s.offering), len(s.hasOffers))
	}
}

// taker is a Caller that calls a function for each answer.
type taker func()

func (taker) Next() *freshetv1.PublishToGroupRequest { return nil }

func (t taker) Take(Answer) error {
	t()
	return nil
}
