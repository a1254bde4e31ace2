package budget_test

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
)

// The bytes are those of an answer to a SYN, an acknowledgement of the hello, and a reset.
func TestARemovedRegionsCallsStayWithinAFullEgress(t *testing.T) {
	const egress, relays, answerBytes = 2 * mbit, 48, 74 + 66 + 66
	s := newSite(3, map[string]float64{"eu": 10 * mbit}, egress)
	for i := range s.nodes {
		s.connect(i, "eu", 1)
	}
	for range 60 {
		s.run(budget.StrangerWait / 6)
		for _, n := range s.nodes {
			for range relays / 6 {
				n.limiter.ChargeRefusal(s.now, "ap", 0)
				s.wire[""][s.steps()-1] += answerBytes
			}
		}
	}
	s.run(time.Second)
	if peak := s.peak("", 0) / egress; peak > 1 || peak < 0.85 {
		t.Errorf("the egress carried %.4f of its budget", peak)
	}
}
