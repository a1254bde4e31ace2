package budget_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
)

func (s *site) giveAllTo(node int) {
	for g := range s.holder {
		s.holder[g] = node
	}
}

// The holder was idle, and so runs ahead of its rate. Its share moves with no delay, and its kernel resends at various times after that.
func TestLateBytesFitWheneverTheyCome(t *testing.T) {
	for name, egress := range map[string]float64{"link": 0, "egress": 10 * mbit} {
		for _, paused := range []bool{true, false} {
			for _, ms := range []struct{ cut, after time.Duration }{{500, 10}, {500, 1100}, {500, 9400}, {2000, 4000}} {
				t.Run(fmt.Sprintf("%s, paused %v, %d", name, paused, ms), func(t *testing.T) {
					s := newSite(2, map[string]float64{"eu": 17 * mbit}, egress)
					s.giveAllTo(0)
					s.run(2*budget.Window + time.Second)
					lost := []*conn{s.connect(0, "eu", 1), s.connect(0, "eu", 1), s.connect(0, "eu", 1)}
					s.connect(1, "eu", 1)
					s.run(6 * time.Second)
					for _, c := range lost {
						c.cut = true
					}
					s.run(ms.cut * time.Millisecond)
					s.nodes[0].paused = paused
					s.giveAllTo(1)
					s.run(ms.after * time.Millisecond)
					for _, c := range lost {
						c.cut, c.loss = false, 1
					}
					s.run(2 * budget.Window)
					limit := 17 * mbit
					if egress > 0 {
						limit = egress
					}
					if peak := s.peak("eu", 0) / limit; peak > 1 {
						t.Errorf("the link carried %.4f of its budget", peak)
					}
					if used := s.latest("eu") / limit; used < 0.9 {
						t.Errorf("the successor used only %.4f of the budget", used)
					}
				})
			}
		}
	}
}

func TestAThirdHolderLeavesRoomForBothBeforeIt(t *testing.T) {
	s := newSite(3, map[string]float64{"eu": 17 * mbit}, 0)
	first, second := s.connect(0, "eu", 1), s.connect(1, "eu", 1)
	s.connect(2, "eu", 1)
	s.giveAllTo(0)
	s.run(2*budget.Window + time.Second)
	first.cut, second.cut = true, true
	s.run(time.Second)
	s.giveAllTo(1)
	s.run(2 * time.Second)
	s.giveAllTo(2)
	s.former = 2
	s.run(2 * time.Second)
	first.cut, first.loss = false, 1
	second.cut, second.loss = false, 1
	s.run(2 * budget.Window)
	if peak := s.peak("eu", 0) / (17 * mbit); peak > 1 {
		t.Errorf("the link carried %.4f of its budget", peak)
	}
}

func TestConnectionsThatLoseEverythingSilenceNoOther(t *testing.T) {
	for _, link := range []float64{0.1 * mbit, 17 * mbit} {
		s := newSite(1, map[string]float64{"eu": link}, 0)
		sound := s.connect(0, "eu", 1)
		s.run(2 * budget.Window)
		for cuts := range 5 {
			s.connect(0, "eu", 1).cut = true
			s.run(2 * time.Second)
			before := sound.bytes
			s.run(time.Second)
			part := 8 * (sound.bytes - before) / link
			if part < 0.05 || cuts == 0 && part < 0.5 {
				t.Errorf("at %v bit/s, beside %d cut connections, a sound one had %.3f of the link", link, cuts+1, part)
			}
		}
	}
}

// On a machine that is short of CPU a lease lapses again and again. The gaps must not add up until nothing is left.
func TestALeaseThatKeepsLapsingStillCarriesRows(t *testing.T) {
	for sole, want := range map[bool]float64{false: 0.3, true: 0.6} {
		s := newSite(1, map[string]float64{"eu": 17 * mbit}, 0)
		s.sole = sole
		s.connect(0, "eu", 1)
		for range 20 {
			s.nodes[0].paused = true
			s.run(2 * budget.Step)
			s.nodes[0].paused = false
			s.run(1500 * time.Millisecond)
		}
		if used := s.latest("eu") / (17 * mbit); used < want {
			t.Errorf("sole holder %v: %.3f of the budget was used; want %v", sole, used, want)
		}
	}
}
