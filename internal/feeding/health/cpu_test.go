package health

import (
	"testing"
	"time"
)

func newOverloadedCourt(t *testing.T) *court {
	c := newCourt(t)
	c.a.Report.Process.Slowdown, c.b.Report.Process.Slowdown = 12, 6
	c.run(target)
	return c
}

func TestWhenBothRelaysAreShortOfCPUTheOneThatDoesWorseIsNotSick(t *testing.T) {
	for name, strike := range map[string]func(*court){
		"takes in less":  func(c *court) { c.a.Reading.Sent = 60 },
		"sends less":     func(c *court) { c.a.Report.Trouble = SlowToSend },
		"is paused more": func(c *court) { c.a.Report.Trouble, c.b.Report.Process.Unsteady = Paused, true },
		"feeds hosts slowly": func(c *court) {
			c.b.Report.Complaints = []Complaint{{Relay: "a", Own: true, Hosts: 3, MostHosts: true}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newOverloadedCourt(t)
			strike(c)
			c.run(10 * target)
			c.expect(0)
		})
	}
}

func TestWhenBothRelaysAreShortOfCPUOtherSicknessesAreStillFound(t *testing.T) {
	for name, strike := range map[string]func(*court){
		"takes in nothing": func(c *court) { c.a.Reading = stalled },
		"alone is paused":  func(c *court) { c.a.Report.Trouble = Paused },
		"is cut off":       func(c *court) { c.cutApart(19, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newOverloadedCourt(t)
			strike(c)
			c.run(13 * time.Second)
			c.expect(1, "a")
		})
	}
}

func TestARelayThatIsPausedForAWhileOnBusyCoresIsNotSick(t *testing.T) {
	c := newOverloadedCourt(t)
	c.a.Report.Trouble = Paused
	c.run(10 * time.Second)
	c.expect(0)
}

func TestACutBetweenRelaysThatOverloadHasPausedMustLastLonger(t *testing.T) {
	c := newOverloadedCourt(t)
	c.a.Report.Process.Unsteady = true
	c.cutApart(1, 0)
	c.run(10 * time.Second)
	c.expect(0)
	c.run(3 * time.Second)
	c.expect(1, "a")
}

func TestHeavyLossIsFoundAsSoonOnBusyCores(t *testing.T) {
	c := newOverloadedCourt(t)
	c.a.Reading = lossy
	c.run(3 * time.Second)
	c.expect(1, "a")
}

func TestARelayThatAloneIsStarvedOfCPUIsFoundOnALossyLinkAndStaysSick(t *testing.T) {
	c := newCourt(t)
	c.b.Reading.Retransmitted = 2
	c.a.Report.Process.Slowdown = 10
	c.run(target)
	c.expect(0) // it keeps up
	c.a.Reading.Sent = 50
	c.run(3 * time.Second)
	c.expect(1, "a")
	c.a.Reading = full // of padding
	c.run(10 * target)
	c.expect(1, "a")
	c.a.Report.Process.Slowdown = 0
	c.run(target)
	c.expect(2)
}

func TestHostsThatAnOverloadedRelayFeedsSlowlyDoNotNameIt(t *testing.T) {
	for _, unreachable := range []bool{false, true} {
		view := NewNeighbourhood(target)
		view.SetSlowdown(3)
		host := Peer{Report: &Report{Complaints: []Complaint{{Relay: "a", Own: true, Unreachable: unreachable}}}}
		for now := time.Duration(0); now < target; now += tick {
			view.Observe(now, []string{"a"}, []Peer{{Name: "a", Report: &Report{Process: Process{Slowdown: 4}}}})
			view.Complaints(now, "b", []Peer{host})
		}
		if named := len(view.Bypassed("b")) > 0; named != unreachable {
			t.Errorf("unreachable: %v; named: %v", unreachable, named)
		}
	}
}

func TestSlowdown(t *testing.T) {
	const ms = time.Millisecond
	for name, each := range map[string]struct {
		ran, waited time.Duration
		least, most Slowdown
	}{
		"with cores to spare": {2000 * ms, 100 * ms, 0, 0},
		"nearly idle":         {2 * ms, 8 * ms, 0, 0},
		"on busy cores":       {450 * ms, 2000 * ms, 4, 6},
		"using all its cores": {3900 * ms, 0, 2, 2},
	} {
		var use CPUUse
		var got Slowdown
		for now := time.Duration(0); now < target; now += time.Second {
			got = use.Observe(now, each.ran, each.waited, 4)
		}
		if got < each.least || got > each.most {
			t.Errorf("%s: the slowdown is %v", name, got)
		}
	}
}
