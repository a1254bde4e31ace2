package budget_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/feeding/mux"
	"github.com/larkfeed/freshet/knownbug"
)

// partsOf returns the part of a budget that each connection spends once things have settled.
func (s *site) partsOf(bitsPerSecond float64, conns ...*conn) (parts []float64) {
	s.run(3 * budget.Window)
	for _, c := range conns {
		c.bytes = 0
	}
	s.run(budget.Window)
	for _, c := range conns {
		parts = append(parts, 8*c.bytes/budget.Window.Seconds()/bitsPerSecond)
	}
	return parts
}

func about(got, want []float64) bool {
	return slices.EqualFunc(got, want, func(a, b float64) bool { return math.Abs(a-b) < 0.025 })
}

// Both connections have four feeds and an endless backlog. The one that is behind may weigh more, as it does with several models.
func TestCatchingUpGetsWhatTheServingLeave(t *testing.T) {
	const limit = 10 * mbit
	for name, test := range map[string]struct {
		behindIn string
		weight   int
		// need is the serving connection's, and want is what it spends. Both are parts of the budget.
		need, want float64
	}{
		"a need that its weight covers":        {"asia", 4, 0.3, 0.5},
		"a greater need":                       {"asia", 4, 0.6, 0.75},
		"a heavier region that is behind":      {"asia", 12, 0.1, 0.5},
		"a need that would leave nothing":      {"asia", 4, math.Inf(1), 15.0 / 16},
		"a heavier shard that is behind":       {"eu", 32, 0.2, 0.25},
		"a shard keeps its equal part at last": {"eu", 32, math.Inf(1), 0.5},
	} {
		for _, egress := range []float64{limit, 0} {
			if egress == 0 && test.behindIn != "eu" {
				continue
			}
			s := newSite(1, map[string]float64{"eu": limit, "asia": limit}, egress)
			serving, behind := s.connect(0, "eu", 4), s.connect(0, test.behindIn, test.weight)
			serving.need, behind.catchingUp, behind.feeds = test.need*limit/8, true, 4
			if got := s.partsOf(limit, serving, behind); !about(got, []float64{test.want, 1 - test.want}) {
				t.Errorf("%s, egress %v: they spent %.3f, and the serving one should have %.3f", name, egress, got, test.want)
			}
			serving.weight = 0
			if got := s.partsOf(limit, behind); !about(got, []float64{1}) {
				t.Errorf("%s, egress %v: once the serving one was idle, the other spent only %.3f", name, egress, got)
			}
			if peak := s.peak("", 0) / limit; peak > 1 {
				t.Errorf("%s, egress %v: a window had %.4f of the budget", name, egress, peak)
			}
		}
	}
}

func TestASlowLinkWithManyConnectionsLeavesTheEgressToAnother(t *testing.T) {
	const egress = 4 * mbit
	s := newSite(1, map[string]float64{"eu": egress, "asia": egress}, egress)
	s.run(2 * budget.Window)
	for range 16 {
		s.connect(0, "asia", 1).carries = 60 // a fifth of the egress in all
	}
	sound := s.connect(0, "eu", 16)
	sound.roundTrip = 200 * time.Millisecond
	if got := s.partsOf(egress, sound)[0]; got < 0.5 {
		t.Errorf("the sound link had %.3f of the egress, and all had %.3f", got, s.latest("")/egress)
	}
	if peak := s.peak("", 0) / egress; peak > 1 {
		t.Errorf("a window had %.4f of the egress", peak)
	}
}

func TestStalledConnectionsDoNotStopASoundOneOnTheirLink(t *testing.T) {
	const egress = 4 * mbit
	s := newSite(1, map[string]float64{"eu": egress, "asia": egress}, egress)
	s.run(2 * budget.Window)
	s.connect(0, "asia", 0)
	s.connect(0, "eu", 1).cut, s.connect(0, "eu", 1).cut = true, true
	if got := s.partsOf(egress, s.connect(0, "eu", 1))[0]; got < 0.9 {
		t.Errorf("the sound connection had %.3f of the egress", got)
	}
}

// Every node sends all that it may, so what each spends is its share of the egress.
func TestNodesThatFeedACatchUpLendWhatAnotherRegionsLayerNeeds(t *testing.T) {
	const egress = 10 * mbit
	behind := mux.Pressure{CatchingUp: true}
	needing := func(part float64) mux.Pressure {
		layer := largeLayer
		layer.Need = part * egress / 8
		return layer
	}
	s := newPooledSite(t, 1, egress)
	s.inAsia = []mux.Pressure{behind, behind, behind}
	s.wire["asia"] = make([]float64, s.steps())
	s.setBudget("asia", s.links["eu"])
	for i := 1; i < len(s.nodes); i++ {
		s.conns[i].weight = 0
		s.conns[i] = s.connect(i, "asia", 1)
	}
	for _, stage := range []struct {
		name     string
		pressure []mux.Pressure
		want     []float64
	}{
		{"its own share is enough", []mux.Pressure{needing(0.25), idle, idle}, []float64{0.33, 0.33, 0.33}},
		{"it needs half", []mux.Pressure{needing(0.5), idle, idle}, []float64{0.66, 0.17, 0.17}},
		{"it needs everything", []mux.Pressure{needing(math.Inf(1)), idle, idle}, []float64{0.82, 0.09, 0.09}},
		{"its own region is catching up", []mux.Pressure{needing(math.Inf(1)), behind, behind}, []float64{0.33, 0.33, 0.33}},
	} {
		s.pressure = stage.pressure
		if got := s.parts(egress); !about(got, stage.want) {
			t.Errorf("%s: the nodes spent %.2f, want %.2f", stage.name, got, stage.want)
		}
	}
	if peak := s.peak("", 0) / egress; peak > 1 {
		t.Errorf("a window had %.4f of the egress", peak)
	}
}

// returningPart returns the part of the egress that goes to a region whose catching up has stalled, beside three that serve.
// Each of those would need 0.26 of it for its target, and needs leanNeed to stay half way from there to its bound.
func returningPart(leanNeed float64) float64 {
	const egress = 10 * mbit
	s := newSite(1, map[string]float64{"eu": egress, "asia": egress, "us": egress, "oz": egress}, egress)
	for _, region := range []string{"asia", "us", "oz"} {
		serving := s.connect(0, region, 4)
		serving.need, serving.leanNeed = 0.26*egress/8, leanNeed*egress/8
	}
	behind := s.connect(0, "eu", 4)
	behind.catchingUp, behind.stalled = true, true
	return s.partsOf(egress, behind)[0]
}

func TestAStalledRegionGetsWhatTheOthersCanSpareHalfWayToTheirBound(t *testing.T) {
	for leanNeed, want := range map[float64]float64{0.1: 0.25, 0.22: 1 - 3*1.25*0.22} {
		if got := returningPart(leanNeed); math.Abs(got-want) > 0.025 {
			t.Errorf("beside regions that need %.2f each, the stalled one had %.3f of the egress, and should have %.3f", leanNeed, got, want)
		}
	}
}

// Each of the four regions needs 0.22 of the egress for its bound. So equal parts let all of them serve, though only just.
// See journal/bugs/1980-a-region-stays-out-under-a-full-egress.md.
func TestARegionReturnsIfTheEgressHoldsTheBoundForAll(t *testing.T) {
	if knownbug.StillFails(t, "the region that is behind had only 0.") {
		return
	}
	if got := returningPart(0.24); got < 0.22 {
		t.Errorf("the region that is behind had only %.2f of the egress", got)
	}
}
