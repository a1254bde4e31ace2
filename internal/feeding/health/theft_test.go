package health

import (
	"testing"
	"time"
)

// newRobbedCourt has the figures of two relays on virtual machines. Neither waits much for a core, and a, which is behind, uses as many as b.
func newRobbedCourt(t *testing.T, a, b Supply) *court {
	c := newCourt(t)
	c.run(target)
	c.a.Report.Process = Process{Slowdown: 2, Cores: 2, Supply: a}
	c.b.Report.Process = Process{Slowdown: 1.4, Cores: 2.1, Supply: b}
	c.b.Reading = idle
	return c
}

func TestARobbedRelayLosesItsWorkInSecondsAndGetsItBackOnceItIsNotRobbed(t *testing.T) {
	c := newRobbedCourt(t, Supply{Cores: 5, Stolen: 0.6}, Supply{Cores: 5, Stolen: 0.1})
	c.run(3*time.Second, c.loaded(&c.a, c.unlessSick("a"), stalled), func() {
		if c.judge.Probes(c.now, "b") {
			t.Fatal("the sibling is loaded with padding")
		}
	})
	c.expect(1, "a")

	// Without its work it keeps up, and its sibling is the busy one.
	c.a.Report.Process.Supply.Stolen = 0.4
	c.run(10*target, c.loaded(&c.a, c.unlessSick("a"), full), func() { c.b.Reading = trickle })
	c.expect(1, "a")

	c.a.Report.Process.Supply, c.b.Reading = Supply{}, idle
	c.run(c.judge.firstBackoff()-tick, c.loaded(&c.a, c.unlessSick("a"), full))
	c.expect(1, "a")
	c.run(target, c.loaded(&c.a, c.unlessSick("a"), full))
	c.expect(2)
}

func TestARobbedRelayThatKnowsItIsBehindLosesItsWorkBeforeItsSocketsAreFull(t *testing.T) {
	c := newRobbedCourt(t, Supply{Cores: 5, Stolen: 0.6, Short: true}, Supply{Cores: 5})
	c.a.Report = ReportFrom(c.a.Report.Message())
	c.run(window + 2*tick)
	c.expect(1, "a")
}

func TestTheWorkFollowsWhenTheOtherRelayIsRobbedInstead(t *testing.T) {
	robbed, well := Supply{Cores: 5, Stolen: 0.6}, Supply{Cores: 5}
	c := newRobbedCourt(t, robbed, well)
	c.run(3*time.Second, c.loaded(&c.a, c.unlessSick("a"), stalled))
	c.a.Report.Process.Supply, c.b.Report.Process.Supply = well, robbed
	c.run(6*time.Second, c.loaded(&c.a, never, full), c.loaded(&c.b, c.unlessSick("b"), stalled))
	c.expect(2, "b")
}

func TestTheftMovesNoWorkUnlessTheSiblingWouldDoBetter(t *testing.T) {
	for name, each := range map[string]struct {
		a, b       Supply
		own, other Reading
	}{
		"it keeps up":                      {Supply{Cores: 5, Stolen: 0.6}, Supply{Cores: 5}, full, idle},
		"the sibling is behind too":        {Supply{Cores: 5, Stolen: 0.6}, Supply{Cores: 5}, stalled, stalled},
		"the sibling is robbed too":        {Supply{Cores: 5, Stolen: 0.6}, Supply{Cores: 5, Stolen: 0.45}, stalled, idle},
		"the sibling has fewer cores":      {Supply{Cores: 8, Stolen: 0.5}, Supply{Cores: 4}, stalled, idle},
		"the sibling has said nothing":     {Supply{Cores: 5, Stolen: 1}, Supply{}, stalled, idle},
		"it loses too little":              {Supply{Cores: 5, Stolen: 0.3}, Supply{Cores: 5}, stalled, idle},
		"it is only smaller":               {Supply{Cores: 2}, Supply{Cores: 8}, stalled, idle},
		"its sender is what is being slow": {Supply{Cores: 5, Stolen: 0.6}, Supply{Cores: 5}, Reading{Stalled: true, SenderStalled: true}, idle},
	} {
		t.Run(name, func(t *testing.T) {
			c := newRobbedCourt(t, each.a, each.b)
			c.a.Reading, c.b.Reading = each.own, each.other
			c.run(10 * target)
			c.expect(0)
		})
	}
}

func TestARelayTellsOfTheftOnlyWhileItOrASiblingIsRobbed(t *testing.T) {
	var thefts Thefts
	var supply Supply
	for second := range 3 {
		supply = thefts.Observe(time.Duration(second+1)*time.Second, 0.65, 5)
	}
	well, robbed := Process{Supply: Supply{Cores: 5, Stolen: 0.1}}, Process{Supply: supply}
	if !supply.trails(Supply{Cores: 5}, standInCost) {
		t.Errorf("after three seconds of theft: %+v", supply)
	}
	beside := func(sibling Process) []Peer {
		return []Peer{{Report: ReportFrom((&Report{Process: sibling}).Message())}}
	}
	if well.Told(beside(well)) != (Process{}) || well.Told(beside(robbed)) != well || beside(robbed.Told(nil))[0].Report.Process != robbed {
		t.Error(well.Told(beside(well)), well.Told(beside(robbed)), robbed.Told(nil))
	}
}

func TestOfTwoRobbedRelaysTheOneWithWorkIsNotFoundSickForBeingSlow(t *testing.T) {
	c := newRobbedCourt(t, Supply{Cores: 5, Stolen: 0.6}, Supply{Cores: 5, Stolen: 0.5})
	c.a.Report.Process.Cores = 1.5
	saysNowAndThenThatRowsWait := func() { c.a.Report.Process.Supply.Short = c.now%time.Second < ShortFor }
	c.run(10*target, c.loaded(&c.a, c.unlessSick("a"), stalled), c.loaded(&c.b, never, full), saysNowAndThenThatRowsWait)
	c.expect(0)
	c.cutApart(19, 0)
	c.run(5 * time.Second)
	c.expect(1, "a")
}

func TestTwoRobbedRelaysDoNotTakeLateRowsForACut(t *testing.T) {
	robbed := Process{Supply: Supply{Cores: 5, Stolen: 0.5}}
	for name, each := range map[string]struct {
		sibling             Process
		queued              time.Duration
		rowsWait, complains bool
	}{
		"both are robbed":              {robbed, 4 * time.Second, true, false},
		"no rows wait for their cores": {robbed, 4 * time.Second, false, true},
		"the sibling is not robbed":    {Process{}, 4 * time.Second, true, true},
		"nothing gets through":         {robbed, 0, true, true},
	} {
		view := NewNeighbourhood(target)
		sibling := Peer{Name: "b", Report: &Report{Process: each.sibling}, Reading: Reading{Stalled: true, Queued: each.queued}, PilingUp: true, FallingBehind: true}
		for now := tick; now < target; now += tick {
			own := robbed.Supply
			own.Short = each.rowsWait && now%time.Second < ShortFor
			view.SetSupply(own)
			view.Observe(now, []string{"b"}, []Peer{sibling})
		}
		if complaints := view.Complaints(target, "a", nil); len(complaints) > 0 != each.complains || len(view.Stuck()) > 0 != each.complains {
			t.Errorf("%s: the complaints are %+v, and %v are stuck", name, complaints, view.Stuck())
		}
	}
}

// Padding is all that the robbed relay has to take in. The other's echoes stop, and its full sockets resend.
func TestARelayThatStandsInDoesNotLoseTheWorkToOneThatIsStillRobbed(t *testing.T) {
	for short, changes := range map[bool]int{true: 0, false: 1} {
		c := newRobbedCourt(t, Supply{Cores: 5, Stolen: 0.05, Short: short}, Supply{Cores: 5, Stolen: 0.25})
		c.run(target, func() { c.a.Reading = Reading{Stalled: true, Resending: true} }, c.loaded(&c.b, never, full))
		if c.changes != changes {
			t.Errorf("with rows waiting for its cores (%v), the verdicts are %v", short, c.judge.Verdicts())
		}
	}
}
