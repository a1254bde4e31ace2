package budget_test

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
)

func TestATunnelsHeadersAreChargedForEveryPacketOfEveryFlow(t *testing.T) {
	const tunnel, segments, payload, header = 80, 100, 5000, 66
	limiter := budget.NewLimiter(0)
	limiter.SetBudgets(0, map[string]float64{"asia": 1e6, "europe": 1e6}, 0)
	earlier, _ := limiter.Open("asia")
	limiter.SetTunnel(0, tunnel)
	later, _ := limiter.Open("europe")
	for _, flow := range []*budget.Flow{earlier, later} {
		flow.Observe(time.Second, budget.Counters{Sent: payload, Segments: segments, Header: header})
	}
	for _, link := range limiter.Usage(time.Second) {
		if want := int64(payload + segments*(header+tunnel)); link.Bytes != want {
			t.Errorf("the link to %s was charged %d bytes, and should be %d", link.Site, link.Bytes, want)
		}
	}
}

func TestATunnelRaisesTheLeastBudget(t *testing.T) {
	if err := budget.Tunnel(80).Check(leastBudget, 6, 3, 0); err == nil {
		t.Error("a budget that only just pays for the pings of 18 connections pays for their tunnel too")
	}
}
