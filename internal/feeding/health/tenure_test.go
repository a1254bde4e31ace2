package health

import (
	"slices"
	"testing"
	"time"
)

// catchUp has a region that is not ready complain of whichever relay has the work, until one has kept it for so long.
// It returns that relay, or nil if none has within a limit.
func (c *court) catchUp(takes, limit time.Duration) *Peer {
	return c.catchUpWith(takes, limit, func(working, idle *Peer) {
		idle.Report.Complaints = []Complaint{{Relay: working.Name, Own: true, Hosts: 1, MostHosts: true}}
	})
}

// catchUpWith is catchUp with any sign of the work, which shows from a few seconds after each move.
func (c *court) catchUpWith(takes, limit time.Duration, show func(working, idle *Peer)) *Peer {
	c.a.Report.Ready, c.b.Report.Ready = false, false
	working, idle, since := &c.a, &c.b, c.now
	for deadline := c.now + limit; c.now-since < takes; c.run(tick) {
		if c.now > deadline {
			return nil
		}
		if slices.Contains(c.sick(), working.Name) {
			working, idle, since = idle, working, c.now
		}
		working.Report.Complaints, idle.Report.Complaints = nil, nil
		if c.now-since > 5*time.Second {
			show(working, idle)
		}
	}
	return working
}

func TestRelaysThatAreBlamedInTurnWhileTheirRegionCatchesUpGetLongerEachTime(t *testing.T) {
	for _, takes := range []time.Duration{target, 10 * target} {
		c := newCourt(t)
		c.run(target)
		if c.catchUp(takes, 4*takes) == nil {
			t.Errorf("work that takes %v has been begun %d times, and has not ended", takes, c.changes)
		}
	}
}

func TestARelayThatIsReadyDoesNotWaitForItsSiblingsTenure(t *testing.T) {
	c := newCourt(t)
	c.run(target)
	working := c.catchUp(10*target, 40*target)
	if working == nil {
		t.Fatal("the region has not caught up")
	}
	c.a.Report.Ready, c.b.Report.Ready = true, true
	c.run(15 * time.Second)
	if !slices.Equal(c.sick(), []string{working.Name}) {
		t.Errorf("the verdicts are %v, though only %s is complained of", c.judge.Verdicts(), working.Name)
	}
}

// A relay that is short of CPU falls seconds behind on the digests that wait for it, and its idle sibling takes padding well.
func TestRelaysThatStallInTurnOnAComparisonGetLongerEachTime(t *testing.T) {
	const takes = 2 * target
	c := newCourt(t)
	c.run(target)
	working, idle, since := &c.a, &c.b, c.now
	for deadline := c.now + 10*takes; c.now-since < takes; c.run(tick, c.loaded(idle, never, full)) {
		if c.now > deadline {
			t.Fatalf("work that takes %v has been begun %d times, and has not ended", takes, c.changes)
		}
		if slices.Contains(c.sick(), working.Name) {
			working, idle, since = idle, working, c.now
		}
		working.Reading = stalled
	}
}

// The first relay is preferred, and so takes the work back as soon as its verdict ends.
func TestAStalledRelayKeepsTheWorkUntilItIsDoneAndNoLonger(t *testing.T) {
	for _, takes := range []time.Duration{target, 2 * target, 4 * target} {
		c := newCourt(t)
		c.run(target)
		working, idle, since := &c.a, &c.b, c.now
		for deadline := c.now + 4*takes; c.now-since < takes; c.run(tick, c.loaded(idle, never, full)) {
			if c.now > deadline {
				t.Fatalf("work that takes %v has been begun %d times, and has not ended", takes, c.changes)
			}
			if slices.Contains(c.sick(), "a") == (working == &c.a) {
				working, idle, since = idle, working, c.now
			}
			working.Reading = stalled
		}
		working.Reading = full
		c.run(15*time.Second, c.loaded(idle, never, full))
		working.Reading = stalled
		for began := c.now; !slices.Contains(c.sick(), working.Name); c.run(tick, c.loaded(idle, never, full)) {
			if c.now-began > 10*time.Second {
				t.Fatalf("after work of %v, %s has a fault of its own, and the verdicts are %v", takes, working.Name, c.judge.Verdicts())
			}
		}
	}
}

func cutOff(relay, sibling *Peer) {
	sibling.Report.Complaints = []Complaint{{Relay: relay.Name, Own: true, Unreachable: true, Hosts: 3, MostHosts: true}}
}

func TestARelayThatIsCutOffAndHasCPUToSpareLosesItsTenure(t *testing.T) {
	for _, takes := range []time.Duration{target, 3 * target, 10 * target} {
		c := newCourt(t)
		c.run(target)
		working, sibling := c.catchUp(takes, 40*target), &c.a
		if working == sibling {
			sibling = &c.b
		}
		cutOff(working, sibling)
		c.run(3 * time.Second)
		if !slices.Equal(c.sick(), []string{working.Name}) {
			t.Errorf("after work of %v, %s is cut off, and the verdicts are %v", takes, working.Name, c.judge.Verdicts())
		}
	}
}

// Echoes that are 2 s late make a relay unreachable to its region.
func TestRelaysThatLookCutOffInTurnForLackOfCPUGetLongerEachTime(t *testing.T) {
	const takes = 10 * target
	c := newCourt(t)
	c.run(target)
	c.a.Report.Process.Slowdown, c.b.Report.Process.Slowdown = 2, 2
	if c.catchUpWith(takes, 4*takes, cutOff) == nil {
		t.Errorf("work that takes %v has been begun %d times, and has not ended", takes, c.changes)
	}
}

func TestARegionThatCatchesUpOnBusyCoresGetsLongerBeforeAVerdict(t *testing.T) {
	symptoms := map[string]func(relay, sibling *Peer){
		"cut off": cutOff,
		"stalled": func(relay, _ *Peer) { relay.Reading = stalled },
	}
	for name, show := range symptoms {
		for _, staleBefore := range []bool{true, false} {
			c := newCourt(t)
			c.a.Report.Process.Slowdown, c.b.Report.Process.Slowdown = 2, 2
			c.a.Report.Ready, c.b.Report.Ready = !staleBefore, !staleBefore
			c.run(target)
			show(&c.a, &c.b)
			c.run(2 * tick)
			c.a.Report.Ready, c.b.Report.Ready = false, false
			c.run(target / 4)
			if waits := len(c.sick()) == 0; waits != staleBefore {
				t.Errorf("%s: that the region was stale before is %v, and the verdicts are %v", name, staleBefore, c.judge.Verdicts())
			}
			c.run(target)
			c.expect(1, "a")
		}
	}
}

func TestARelayThatMayBeReadyGetsNoLongerBeforeAVerdict(t *testing.T) {
	symptoms := map[string]func(relay, sibling *Peer){
		"cut off": cutOff,
		"stalled": func(relay, _ *Peer) { relay.Reading = stalled },
	}
	regions := map[string]func(c *court){
		"its sibling is restoring": func(c *court) { c.b.Report.Ready = false },
	}
	for symptom, show := range symptoms {
		for region, arrange := range regions {
			c := newCourt(t)
			arrange(c)
			c.a.Report.Process.Slowdown, c.b.Report.Process.Slowdown = 2, 2
			c.run(target)
			show(&c.a, &c.b)
			c.run(target / 4)
			if !slices.Equal(c.sick(), []string{"a"}) {
				t.Errorf("a is %s and %s, and the verdicts are %v", symptom, region, c.judge.Verdicts())
			}
		}
	}
}

func TestACutThatLetsUpNowAndThenDoesNotBeginTheLongerWaitAgain(t *testing.T) {
	c := newCourt(t)
	c.a.Report.Process.Slowdown, c.b.Report.Process.Slowdown = 2, 2
	c.a.Report.Ready, c.b.Report.Ready = false, false
	c.run(target)
	flap := func(times int) {
		for range times {
			c.b.Report.Complaints = nil
			c.run(4 * time.Second)
			cutOff(&c.a, &c.b)
			c.run(target / 4)
		}
	}
	flap(3)
	c.expect(0)
	flap(2)
	if !slices.Equal(c.sick(), []string{"a"}) {
		t.Errorf("a has been cut off for all but 20 s of %v, and the verdicts are %v", 5*target/4, c.judge.Verdicts())
	}
}
