package budget_test

import (
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/larkfeed/freshet/internal/feeding/budget"
)

func TestNoWindowExceedsABudget(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		link := rapid.SampledFrom([]float64{mbit, 17 * mbit, 10000 * mbit}).Draw(t, "budget")
		egress := rapid.SampledFrom([]float64{0, 1.5 * link}).Draw(t, "egress")
		s := newSite(3, map[string]float64{"eu": link, "ap": link}, egress)
		connect := func(i int) { s.connect(i, "eu", 1); s.connect(i, "eu", 3); s.connect(i, "ap", 2) }
		for i := range s.nodes {
			connect(i)
		}
		for range 20 {
			i := rapid.IntRange(0, 2).Draw(t, "node")
			switch rapid.SampledFrom([]string{"lease", "crash", "pause", "idle", "loss"}).Draw(t, "event") {
			case "lease":
				s.holder[rapid.IntRange(0, groups-1).Draw(t, "group")] = i
			case "crash":
				s.restart(i)
				connect(i)
			case "pause":
				s.nodes[i].paused = !s.nodes[i].paused
			case "idle":
				for _, c := range s.nodes[i].conns {
					c.weight = 1 - min(c.weight, 1)
				}
			case "loss":
				for _, c := range s.nodes[i].conns {
					c.loss = 1 - c.loss
				}
			}
			s.run(rapid.SampledFrom([]time.Duration{10, 300, 600, 3000, 9600}).Draw(t, "ms") * time.Millisecond)
		}
		for to, limit := range map[string]float64{"eu": link, "ap": link, "": egress} {
			if peak := s.peak(to, 0); limit > 0 && peak > limit {
				t.Fatalf("link %q carried %.4f of its budget", to, peak/limit)
			}
		}
	})
}

// A node that was idle runs ahead of its rate, which is the worst moment to replace it.
func TestASuccessorLeavesRoomForANodeThatRanAhead(t *testing.T) {
	s := newSite(1, map[string]float64{"eu": 17 * mbit}, 0)
	s.run(2 * budget.Window)
	s.connect(0, "eu", 1)
	s.run(9 * time.Second)
	s.restart(0)
	s.connect(0, "eu", 1)
	s.run(budget.Window)
	if peak := s.peak("eu", 0) / (17 * mbit); peak > 1 {
		t.Errorf("the link carried %.4f of its budget", peak)
	}
}

// The times are those of the audit's scenario late-resends.
func TestASuccessorLeavesRoomForWhatAPausedNodesKernelResends(t *testing.T) {
	s := newSite(2, map[string]float64{"eu": 17 * mbit}, 0)
	lost := s.connect(0, "eu", 1)
	s.connect(1, "eu", 1)
	s.run(2 * budget.Window)
	lost.cut = true
	s.run(time.Second)
	s.nodes[0].paused = true
	s.run(1500 * time.Millisecond)
	s.holder = [groups]int{1, 1, 1, 1, 1, 1}
	s.run(1500 * time.Millisecond)
	lost.cut, lost.loss = false, 1
	s.run(2 * budget.Window)
	if peak := s.peak("eu", 0) / (17 * mbit); peak > 1 {
		t.Errorf("the link carried %.4f of its budget", peak)
	}
}

func TestABacklogFillsTheLinkInSpiteOfStalls(t *testing.T) {
	for link, want := range map[float64]float64{mbit: 0.975, 17 * mbit: 0.99, 10000 * mbit: 0.99} {
		s := newSite(3, map[string]float64{"eu": link}, 0)
		for i := range s.nodes {
			s.connect(i, "eu", 4)
			s.connect(i, "eu", 0)
		}
		s.run(13 * time.Second)
		s.stalled = true
		s.run(200 * time.Millisecond)
		s.stalled = false
		s.run(9 * time.Second)
		if used := s.latest("eu") / link; used < want {
			t.Errorf("at %v bit/s, %.4f of the budget was used; want %v", link, used, want)
		}
	}
}

func TestConnectionsShareByWeight(t *testing.T) {
	s := newSite(1, map[string]float64{"eu": 17 * mbit, "ap": 17 * mbit, "sa": mbit}, 17*mbit)
	light, heavy, other, narrow := s.connect(0, "eu", 1), s.connect(0, "eu", 3), s.connect(0, "ap", 4), s.connect(0, "sa", 8)
	s.run(3 * budget.Window)
	for name, ratio := range map[string]float64{
		"on one link":          heavy.bytes / light.bytes / 3,
		"across links":         other.bytes / (light.bytes + heavy.bytes),
		"a narrow link's fill": 8 * narrow.bytes / 30 / mbit,
		"the egress's fill":    s.latest("") / (17 * mbit),
	} {
		if math.Abs(ratio-1) > 0.06 {
			t.Errorf("%s: %.3f of what is due", name, ratio)
		}
	}
}

func TestALoweredBudgetBindsOnceReported(t *testing.T) {
	for _, lowered := range []float64{16.9 * mbit, mbit} {
		s := newSite(1, map[string]float64{"eu": 17 * mbit}, 0)
		s.run(budget.Window)
		s.connect(0, "eu", 1).loss = 0.1
		s.run(3 * time.Second)
		s.setBudget("eu", lowered)
		for waited := 0; s.nodes[0].limiter.Usage(s.now)[0].Budget != lowered; waited++ {
			if s.run(budget.Step); waited > window {
				t.Fatal("the lowered budget never came into force")
			}
		}
		from := s.steps()
		s.run(2 * budget.Window)
		if peak := s.peak("eu", from) / lowered; peak > 1 || peak < 0.97 {
			t.Errorf("the link carried %.4f of the lowered budget", peak)
		}
	}
}

func TestALapsedLeaseLeavesTheFloor(t *testing.T) {
	limiter := budget.NewLimiter(0)
	limiter.SetBudgets(0, map[string]float64{"eu": 100 * mbit}, 0)
	limiter.SetShare(0, budget.Share{Senders: 3, Fraction: 1, Until: 2 * time.Second})
	if share := limiter.Usage(time.Second)[0].Share; share < 98*mbit {
		t.Errorf("under the lease the share is %v", share)
	}
	if share := limiter.Usage(2 * time.Second)[0].Share; share <= 0 || share > mbit {
		t.Errorf("after the lease the share is %v", share)
	}
	if _, err := limiter.Open("ap"); err == nil {
		t.Error("a flow was opened to a site with no link")
	}
}

func TestASubleaseChangesOneLinkAndLapsesWithTheLease(t *testing.T) {
	limiter := budget.NewLimiter(0)
	limiter.SetBudgets(0, map[string]float64{"ap": 100 * mbit, "eu": 100 * mbit, "us": 100 * mbit}, 0)
	subleased := map[string]float64{"ap": -0.25, "us": 0.25}
	limiter.SetShare(0, budget.Share{Senders: 2, Fraction: 0.5, Until: 2 * time.Second, Subleased: subleased})
	for i, usage := range limiter.Usage(time.Second) {
		if want := 25 * mbit * float64(i+1); usage.Share < want-mbit || usage.Share > want+mbit {
			t.Errorf("the share of the link to %s is %v, and not %v", usage.Site, usage.Share, want)
		}
	}
	for _, usage := range limiter.Usage(2 * time.Second) {
		if usage.Share > mbit {
			t.Errorf("after the lease the share of the link to %s is %v", usage.Site, usage.Share)
		}
	}
}

func TestReadingIsNoFasterThanCanBeAcknowledged(t *testing.T) {
	limiter := budget.NewLimiter(0)
	limiter.SetBudgets(0, map[string]float64{"origin": mbit}, 0)
	limiter.SetShare(0, budget.Share{Senders: 1, Kept: 1})
	flow, err := limiter.Open("origin")
	if err != nil {
		t.Fatal(err)
	}
	// Data is always waiting, and each segment is acknowledged with the longest header.
	counters := budget.Counters{Segment: segment, Header: header}
	for now := time.Duration(0); now < budget.Window; now += flow.Read(now, 40*segment) {
		counters.Received += 40 * segment
		counters.Segments += 40
		counters.OutOfOrder++
		flow.Observe(now, counters)
	}
	if used := 8 * float64(limiter.Usage(budget.Window)[0].Bytes) / 10 / mbit; used > 1 || used < 0.7 {
		t.Errorf("acknowledgements took %.3f of the budget", used)
	}
}
