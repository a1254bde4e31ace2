package health

import (
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/knownbug"
)

// shareWork has each relay keep up with its own work, or with padding, and fall behind with the work of both.
func (c *court) shareWork() {
	for _, pair := range [][2]*Peer{{&c.a, &c.b}, {&c.b, &c.a}} {
		relay, sibling := pair[0], pair[1]
		c.loaded(relay, c.unlessSick(relay.Name), full)()
		if !c.unlessSick(sibling.Name)() {
			relay.Reading = trickle
		}
	}
}

// The fault that moved the work has passed. Whether or not the sibling can tell that it is only busy, neither may be left with all the work.
func TestWorkMovesBackIfTheSiblingCannotDoItAll(t *testing.T) {
	for name, process := range map[string]Process{"its cores are full": {Slowdown: 2, Cores: 4}, "its card is full": {}} {
		t.Run(name, func(t *testing.T) {
			c := newCourt(t)
			c.run(target)
			c.a.Reading = lossy
			for len(c.sick()) == 0 {
				c.run(tick)
			}
			c.b.Report.Process = process
			c.run(4*c.judge.symptomTimeout, c.shareWork)
			c.expect(2)
			c.run(10*target, c.shareWork)
			c.expect(2)
		})
	}
}

func TestWorkDoesNotMoveBackToARelayThatStillFails(t *testing.T) {
	c := newCourt(t)
	c.run(target)
	c.b.Report.Process = Process{Slowdown: 2, Cores: 4}
	c.run(10*target, c.shareWork, c.loaded(&c.a, c.unlessSick("a"), stalled))
	c.expect(1, "a")
}

// The first relay takes padding well, and rows badly. Its sibling does no better with them.
func TestAMoveThatNeverHelpsIsTriedLessAndLess(t *testing.T) {
	c := newCourt(t)
	c.run(target)
	var moved time.Duration
	c.run(30*target, c.shareWork, func() {
		if c.unlessSick("a")() {
			c.a.Reading = trickle
		} else {
			moved += tick
		}
		if !c.unlessSick("b")() {
			t.Fatalf("at %v all the work is with the relay that failed with half", c.now)
		}
	})
	if c.changes > 20 || moved > 2*target {
		t.Errorf("the work was moved %d times, and was with the sibling for %v", c.changes, moved)
	}
}

// Another sender still feeds the first relay, whose rows pile up at the stand-in's slow card. That is no symptom of the first (bug 1771).
func TestWorkMovesBackThoughRowsPileUpAtTheStandIn(t *testing.T) {
	c := newCourt(t)
	c.run(target)
	c.a.Reading = lossy
	for len(c.sick()) == 0 {
		c.run(tick)
	}
	c.b.Reading, c.b.Report.Complaints = trickle, []Complaint{{Relay: "a", Own: true}}
	c.run(6*c.judge.symptomTimeout, c.loaded(&c.a, c.unlessSick("a"), full))
	if !c.unlessSick("a")() {
		t.Errorf("the mended relay has no work, and its sibling takes a tenth of its rows: %v", c.judge.Verdicts())
	}
}

func TestARelayRecoversThoughItIsCutFromASiblingThatIsSick(t *testing.T) {
	c := newCourt(t)
	third := Peer{Name: "c", Site: "east", Reading: full, Report: &Report{Siblings: []string{"a", "b"}, Ready: true}}
	c.a.Report.Siblings, c.b.Report.Siblings = []string{"b", "c"}, []string{"a", "c"}
	run := func(length time.Duration, reading Reading) {
		for end := c.now + length; c.now < end; c.now += tick {
			c.loaded(&c.b, c.unlessSick("b"), reading)()
			c.judge.Step(c.now, []Peer{c.a, c.b, third})
		}
	}
	run(target, full)
	run(target, lossy)
	c.expect(0, "b")

	cutFrom := func(relay string) Complaint {
		return Complaint{Relay: relay, Own: true, Unreachable: true, NoHosts: true}
	}
	c.a.Report.Complaints, c.b.Report.Complaints = []Complaint{cutFrom("c")}, []Complaint{cutFrom("c")}
	third.Report.Complaints = []Complaint{cutFrom("a"), cutFrom("b")}
	run(3*target, full)
	c.expect(0, "c")
}

// The stand-in has had a fault of its own ever since the move. How long the other took to mend says nothing of the work (bug 1772).
func TestASickStandInIsNotExcusedForAsLongAsItsSiblingWasSick(t *testing.T) {
	c := newCourt(t)
	c.run(target)
	c.a.Reading = lossy
	for len(c.sick()) == 0 {
		c.run(tick)
	}
	c.b.Reading = trickle
	c.run(3*target/2, c.loaded(&c.a, c.unlessSick("a"), stalled))
	c.run(target, c.loaded(&c.a, c.unlessSick("a"), full))
	if sick := c.sick(); !slices.Equal(sick, []string{"b"}) {
		t.Errorf("%v are sick, a minute after the first relay was mended", sick)
	}
}

// The cut has healed. Rows still pile up at the stand-in, but now because of its own card.
func TestARelayThatWasCutOffTakesOverFromAStandInWithASlowCard(t *testing.T) {
	if knownbug.StillFails(t, "the mended relay has no work") {
		return
	}
	c := newCourt(t)
	c.run(target)
	c.cutApart(19, 0)
	c.run(target)
	c.expect(1, "a")
	c.a.Report.Complaints = nil
	c.b.Reading, c.b.Report.Complaints = trickle, []Complaint{{Relay: "a", Own: true}}
	c.run(10*target, c.loaded(&c.a, c.unlessSick("a"), full))
	if !c.unlessSick("a")() {
		t.Errorf("the mended relay has no work, and its sibling takes a tenth of its rows: %v", c.judge.Verdicts())
	}
}
