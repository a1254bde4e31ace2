package fitness_test

import (
	"testing"
	"time"
)

func newOverloadedSite(t *testing.T) *site {
	s := newSite(t)
	s.nodes[0].slowdown, s.nodes[1].slowdown, s.nodes[2].slowdown = 12, 6, 5
	return s
}

func TestWhenAllAreShortOfCPUTheOneThatDoesWorstIsNotSick(t *testing.T) {
	for name, strike := range map[string]func(*site){
		"delivers less":  func(s *site) { s.nodes[0].carries = everywhere(0.5) },
		"is late":        func(s *site) { s.nodes[0].wastesBytes = true },
		"commits slowly": func(s *site) { s.nodes[0].sample.Commit = 2 * time.Second },
		"is paused more": func(s *site) {
			s.nodes[0].runs, s.nodes[1].runs, s.nodes[2].runs = 300*time.Millisecond, 600*time.Millisecond, 600*time.Millisecond
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newOverloadedSite(t)
			strike(s)
			s.run(time.Hour)
			s.expectVerdicts(0, 0, 0)
		})
	}
}

func TestWhenAllAreShortOfCPUOtherSicknessesAreStillFound(t *testing.T) {
	for name, strike := range map[string]func(*node){
		"stutter":       func(n *node) { n.runs = 400 * time.Millisecond },
		"large packets": func(n *node) { n.carries, n.losesProbes = everywhere(0), true },
		"heavy loss":    func(n *node) { n.carries, n.losesProbes = everywhere(0.2), true },
		"slow disk":     func(n *node) { n.sample.Disk = time.Second },
		"not heard":     func(n *node) { n.sample.InTouch = false },
	} {
		t.Run(name, func(t *testing.T) {
			s := newOverloadedSite(t)
			strike(s.nodes[0])
			s.run(time.Hour)
			s.expectVerdicts(1, 0, 0)
		})
	}
}

func TestANodeThatLacksTheCPUForASickOnesGroupsKeepsThem(t *testing.T) {
	s := newSite(t)
	s.nodes[0].sample.Disk = time.Second
	s.run(2 * symptomTimeout)
	s.nodes[1].carries, s.nodes[1].slowdown = everywhere(0.5), 2
	s.run(time.Hour)
	s.expectVerdicts(1, 0, 0)
}

func TestANodeWhosePublishesQueueUnderASickOnesGroupsKeepsThem(t *testing.T) {
	s := newSite(t)
	s.nodes[0].sample.Disk = time.Second
	s.run(2 * symptomTimeout)
	s.nodes[1].sample.Commit = 3 * time.Second
	s.run(time.Hour)
	s.expectVerdicts(1, 0, 0)
}

func TestANodeThatAloneIsStarvedOfCPUIsSickUntilItIsNot(t *testing.T) {
	s := newOverloadedSite(t)
	n := s.nodes[0]
	n.slowdown = 50
	s.run(time.Hour)
	s.expectVerdicts(0, 0, 0) // it keeps up
	n.carries = everywhere(0.5)
	s.run(time.Hour)
	s.expectVerdicts(1, 0, 0)
	n.heal()
	n.slowdown = 6
	s.run(10 * symptomTimeout)
	s.expect(healthy, healthy, healthy)
}
