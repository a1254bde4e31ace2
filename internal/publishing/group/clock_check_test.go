package group_test

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/freeze"
	"github.com/larkfeed/freshet/internal/publishing/group"
)

func TestThreeNodesCheckTheirClocksWithinThreeSecondsOfALeadersDeath(t *testing.T) {
	for seed := range uint64(8) {
		checkClocksAfterALeadersDeath(t, seed, 3)
	}
}

func TestSevenNodesCheckTheirClocksWithinThreeSecondsOfALeadersDeath(t *testing.T) {
	for seed := range uint64(8) {
		checkClocksAfterALeadersDeath(t, seed, 7)
	}
}

// A node passes a plain Publish to a new leader only once it has checked its clock since it met that leader.
// Here each does as package origin would: it asks for clocks until then.
func checkClocksAfterALeadersDeath(t *testing.T, seed uint64, nodes int) {
	w := newWorld(seed, nodes, 3)
	clocks := make([]freeze.Members, nodes)
	for i, m := range w.machines {
		m.heardClock = func(now time.Duration, heard group.ClockReading) {
			clocks[i].Observe(freeze.Reading{Name: heard.Node, Incarnation: heard.Run, Boot: heard.Read, Wall: heard.Wall, After: heard.AskedAt, Before: now})
		}
	}
	if err := w.play(func() {
		w.begin()
		w.calm = true
		w.await(5*time.Second, func() string { return w.unwhole(time.Second) })
		w.run(3 * time.Second)
		w.leader(0).keepDown()
		diedAt := w.now
		w.await(3*time.Second, func() string {
			if w.leader(0) == nil {
				return "no node leads"
			}
			return ""
		})
		electedAt := w.now
		w.await(10*time.Second, func() (waiting string) {
			for i, m := range w.machines {
				if p := m.process; p != nil && p.trueTime(clocks[i].Finding().CheckedAt) < electedAt {
					p.node.AskForClocks(p.clock())
					waiting = m.name + " has not checked its clock"
				}
			}
			return waiting
		})
		if stall := w.now - diedAt; stall > 3*time.Second {
			w.violate("a healthy node may pass no plain Publish on for %v, though the election took %v", stall, electedAt-diedAt)
		}
	}); err != nil {
		t.Errorf("seed %d: %v", seed, err)
	}
}
