package health

import (
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"
)

const (
	target = time.Minute
	tick   = 50 * time.Millisecond
)

var (
	idle    = Reading{}
	full    = Reading{Backlogged: true, Confirmed: true, Sent: 99, Allowed: 100}
	trickle = Reading{Backlogged: true, Confirmed: true, Sent: 10, Allowed: 100}
	lossy   = Reading{Backlogged: true, Confirmed: true, Sent: 100, Allowed: 100, Retransmitted: 50}
	stalled = Reading{Stalled: true}
)

// court runs a judge over two sibling relays, a and b.
type court struct {
	t     *testing.T
	now   time.Duration
	judge *Judge
	a, b  Peer
	// changes counts how often the verdicts changed.
	changes int
}

func newCourt(t *testing.T) *court {
	return &court{
		t: t, judge: NewJudge(target, slog.New(slog.DiscardHandler)),
		a: Peer{Name: "a", Site: "east", Reading: full, Report: &Report{Siblings: []string{"b"}, Ready: true}},
		b: Peer{Name: "b", Site: "east", Reading: full, Report: &Report{Siblings: []string{"a"}, Ready: true}},
	}
}

func (c *court) sick() (names []string) {
	for _, verdict := range c.judge.Verdicts() {
		names = append(names, verdict.Relay)
	}
	return names
}

func (c *court) run(length time.Duration, eachTick ...func()) {
	for end := c.now + length; c.now < end; c.now += tick {
		for _, do := range eachTick {
			do()
		}
		before := c.sick()
		c.judge.Step(c.now, []Peer{c.a, c.b})
		if !slices.Equal(before, c.sick()) {
			c.changes++
		}
	}
}

func (c *court) expect(changes int, sick ...string) {
	c.t.Helper()
	if !slices.Equal(c.sick(), sick) || c.changes != changes {
		c.t.Fatalf("at %v: %v after %d changes, want %v after %d", c.now, c.judge.Verdicts(), c.changes, sick, changes)
	}
}

// loaded has a relay read one way while it has rows or padding to take, and be idle otherwise.
func (c *court) loaded(relay *Peer, hasJob func() bool, reading Reading) func() {
	return func() {
		relay.Reading = idle
		if hasJob() || c.judge.Probes(c.now, relay.Name) {
			relay.Reading = reading
		}
	}
}

func (c *court) unlessSick(name string) func() bool {
	return func() bool { return !slices.Contains(c.sick(), name) }
}

func never() bool { return false }

func TestASickRelayLosesItsWorkOnceAndGetsItBackOnce(t *testing.T) {
	for _, reading := range []Reading{trickle, stalled, lossy} {
		c := newCourt(t)
		c.run(target)
		c.run(3*time.Second, c.loaded(&c.a, c.unlessSick("a"), reading))
		c.expect(1, "a")
		c.run(10*target, c.loaded(&c.a, c.unlessSick("a"), reading))
		c.expect(1, "a")
		c.run(target, c.loaded(&c.a, c.unlessSick("a"), full))
		c.expect(2)
	}
}

func TestASlowLinkIsNoSickness(t *testing.T) {
	c := newCourt(t)
	c.run(target)
	c.a.Reading, c.b.Reading = trickle, trickle
	c.run(target)
	// Nor is it when one relay crowds the other out.
	c.a.Reading.Sent, c.b.Reading.Sent = 30, 95
	c.run(target)
	// Nor when one is idle, and so looks well.
	c.run(10*target, c.loaded(&c.b, never, trickle))
	c.expect(0)
}

func TestRelaysThatStruggleInTurnDoNotChangePlaces(t *testing.T) {
	c := newCourt(t)
	c.a.Reading, c.b.Reading = stalled, stalled
	c.run(time.Second)
	for range 50 {
		c.a.Reading, c.b.Reading = stalled, full
		c.run(3 * time.Second)
		c.a.Reading, c.b.Reading = full, stalled
		c.run(3 * time.Second)
	}
	c.expect(0)
}

func TestAConnectionThatACongestedLinkStarvesForAWhileIsNoSickness(t *testing.T) {
	c := newCourt(t)
	c.b.Reading.Retransmitted = 3
	for range 10 {
		c.a.Reading = stalled
		c.run(5 * time.Second)
		c.a.Reading = full
		c.run(5 * time.Second)
	}
	c.expect(0)
	c.a.Reading.Sent = 60
	c.run(target)
	c.expect(0)
	c.a.Reading = stalled
	c.run(13 * time.Second)
	c.expect(1, "a")
}

func TestASenderThatKeepsBeingHeldUpBlamesNobody(t *testing.T) {
	c := newCourt(t)
	c.run(time.Second)
	c.a.Reading = stalled
	for range 20 {
		c.now += 2 * time.Second
		c.run(time.Second)
	}
	c.expect(0)
}

func TestLostLargePacketsAreFoundOnALossyLinkToo(t *testing.T) {
	c := newCourt(t)
	c.b.Reading.Retransmitted = 2
	// Each connection looks idle until its stall shows, and breaks after 4 s.
	c.run(20*time.Second, func() {
		age := c.now % (4 * time.Second)
		c.a.Reading = Reading{New: age < longestDelay, Stalled: age > 2400*time.Millisecond}
	})
	c.expect(1, "a")
}

func TestAnIdleSiblingIsProbed(t *testing.T) {
	c := newCourt(t)
	c.a.Reading = stalled
	c.run(4*time.Second, c.loaded(&c.b, never, full))
	c.expect(1, "a")
}

func TestASmallShortfallCountsOnceRowsAreLate(t *testing.T) {
	c := newCourt(t)
	c.a.Reading.Sent = 80
	c.run(target)
	c.expect(0)
	c.a.Late = true
	c.run(3 * time.Second)
	c.expect(0)
	c.run(8 * time.Second)
	c.expect(1, "a")
}

func TestADeadRelayIsNotSick(t *testing.T) {
	c := newCourt(t)
	c.a.Reading = Reading{Silent: true, Stalled: true}
	c.b.Report.Complaints = []Complaint{{Relay: "a", Own: true, Unreachable: true, Hosts: 19, MostHosts: true}}
	c.run(target)
	// It is back, and the complaints have yet to be withdrawn.
	c.a.Reading = full
	c.run(5 * time.Second)
	c.expect(0)
}

func TestWhenTheOtherRelayFallsSickTheFirstIsAcquitted(t *testing.T) {
	c := newCourt(t)
	c.run(8*time.Second, c.loaded(&c.a, c.unlessSick("a"), stalled))
	c.expect(1, "a")
	c.b.Reading = stalled
	c.run(7*time.Second, c.loaded(&c.a, c.unlessSick("a"), full))
	c.expect(2, "b")
}

func (c *court) cutApart(hostsWithoutA, hostsWithoutB int) {
	c.b.Report.Complaints = []Complaint{{Relay: "a", Own: true, Unreachable: true, Hosts: hostsWithoutA, MostHosts: hostsWithoutA > 9}}
	c.a.Report.Complaints = []Complaint{{Relay: "b", Own: true, Unreachable: true, Hosts: hostsWithoutB, MostHosts: hostsWithoutB > 9}}
}

func TestHostsDecideBetweenRelaysThatCannotTalk(t *testing.T) {
	for _, each := range []struct {
		withoutA, withoutB int
		bIsReady           bool
		sick               []string
	}{
		{19, 0, true, []string{"a"}},
		{1, 0, true, []string{"a"}},
		{2, 3, true, []string{"b"}},
		{0, 0, true, []string{"b"}},
		{1, 0, false, nil},
		{19, 0, false, []string{"a"}},
	} {
		c := newCourt(t)
		c.cutApart(each.withoutA, each.withoutB)
		c.b.Report.Ready = each.bIsReady
		c.run(10 * target)
		c.expect(len(each.sick), each.sick...)
		c.a.Report.Complaints, c.b.Report.Complaints = nil, nil
		c.run(target)
		c.expect(2 * len(each.sick))
	}
}

func TestOneOfTwoRelaysThatCannotTalkTakesAllTheJobs(t *testing.T) {
	for _, each := range []struct {
		noHosts, aIsReady, bIsReady bool
		sick                        string
	}{
		{false, true, true, "b"},
		{true, true, true, "b"},
		{false, false, false, "b"},
		{false, false, true, "a"},
	} {
		c := newCourt(t)
		c.cutApart(0, 0)
		c.a.Report.Complaints[0].NoHosts, c.b.Report.Complaints[0].NoHosts = each.noHosts, each.noHosts
		c.a.Report.Ready, c.b.Report.Ready = each.aIsReady, each.bIsReady
		c.run(10 * target)
		c.expect(1, each.sick)
	}
}

func TestANameDoesNotDecideBeforeTheHostsHaveSpoken(t *testing.T) {
	c := newCourt(t)
	c.run(target)
	c.cutApart(0, 0)
	c.run(1500 * time.Millisecond)
	c.a.Report.Complaints[0].NoHosts = true // it has noticed that it reaches none
	c.run(target)
	c.expect(0)
	c.b.Report.Complaints[0].Hosts = 1
	c.run(2 * time.Second)
	c.expect(1, "a")
}

func TestANameGivesNoJobsToARelayThatMayBeTheCauseOfTheCut(t *testing.T) {
	for name, strike := range map[string]func(*court){
		"it loses packets":                 func(c *court) { c.a.Reading.Retransmitted = 10 },
		"another sender has found it sick": func(c *court) { c.b.Report.Hearsay = []string{"a"} },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCourt(t)
			c.run(target)
			strike(c)
			c.cutApart(0, 0)
			c.run(10 * target)
			c.expect(0)
		})
	}
}

func TestLyingHostsAloneMoveNothing(t *testing.T) {
	c := newCourt(t)
	c.b.Report.Complaints = []Complaint{{Relay: "a", Hosts: 8000, MostHosts: true}}
	c.run(target)
	c.expect(0)
}

func TestALyingHostCannotMakeRelaysTakeTurns(t *testing.T) {
	c := newCourt(t)
	c.run(target)
	for range 50 {
		c.cutApart(1, 0)
		c.run(5 * time.Second)
		c.cutApart(0, 1)
		c.run(5 * time.Second)
	}
	c.expect(1, "a")
}

func TestTrialsOfARelayThatFailsOnlyAtWorkGrowRare(t *testing.T) {
	c := newCourt(t)
	c.b.Report.SendsWell = true
	c.run(10*target, func() {
		c.a.Report.Trouble = Well
		if c.unlessSick("a")() {
			c.a.Report.Trouble = SlowToSend
		}
	})
	c.expect(9, "a") // after about 1, 1, 2 and 4 targets
}

func TestRelaysThatAreAllPausedAreNotBlamed(t *testing.T) {
	c := newCourt(t)
	c.a.Report.Trouble, c.b.Report.Trouble = Paused, Paused
	c.run(target)
	c.expect(0)
	c.b.Report.Trouble = Well
	c.run(3 * time.Second)
	c.expect(1, "a")
}

func TestMeter(t *testing.T) {
	for _, each := range []struct{ rate, frame, part float64 }{{1e6, 6000, 1}, {1e6, 6000, 0.4}, {1e6, 6000, 0}, {4000, 5000, 1}} {
		meter, credit := NewMeter(0), 0.0
		meter.Sent(0, 1, each.rate)
		for now := time.Duration(0); now < 20*time.Second; now += tick {
			for credit += each.part * each.rate * tick.Seconds(); credit > 0; credit -= each.frame {
				meter.Sent(now, int(each.frame), each.rate)
			}
			meter.Echoed(now)
			meter.Waited(now)
			share := meter.Read(now).Share()
			if now > 3*time.Second && (share < each.part-0.05 || each.part < 1 && share > each.part+0.05) {
				t.Fatalf("%+v: the share is %.2f at %v", each, share, now)
			}
		}
	}
}

func TestWaitingForTheBudgetIsNoFault(t *testing.T) {
	// A frame leaves every 1.5 s, which is a third of the connection's fair part. Its ping is echoed just before the next but one.
	const frameEvery = 30 * tick
	for _, heldByBudget := range []bool{true, false} {
		meter, failed := NewMeter(0), false
		for now := time.Duration(0); now < 20*time.Second; now += tick {
			if heldByBudget {
				meter.Held(now, 0)
			} else {
				meter.Held(0, 0)
			}
			if now%frameEvery == 0 {
				meter.Sent(now, 3000, 6000)
				meter.Echoed(now - 2*frameEvery)
			}
			meter.Waited(now)
			failed = failed || meter.Read(now).Share() < failingShare
		}
		if failed == heldByBudget {
			t.Fatalf("held by the budget: %v; failed: %v", heldByBudget, failed)
		}
	}
}

func TestBytesThatAreNotTakenInDoNotCount(t *testing.T) {
	meter := NewMeter(0)
	meter.Sent(0, 1e6, math.Inf(1))
	meter.Heard(3 * time.Second)
	if reading := meter.Read(3 * time.Second); reading.Share() != 0 || reading.Silent {
		t.Fatalf("%+v", reading)
	}
}

func TestOneLongPauseIsNoSickness(t *testing.T) {
	var once, often Pauses
	for now := time.Duration(0); now < target; now += tick {
		if now < time.Second || now == target-tick {
			once.Ran(now)
		}
		if now%time.Second < 400*time.Millisecond {
			often.Ran(now)
		}
	}
	if once.Share() > 0.2 || often.Share() < 0.55 {
		t.Fatalf("one pause counts for %.2f, and one in each second for %.2f", once.Share(), often.Share())
	}
}

func TestAConnectionThatKeepsBreakingIsAComplaint(t *testing.T) {
	view := NewNeighbourhood(target)
	for now := time.Duration(0); now < target; now += tick {
		young := now%(4*time.Second) < longestDelay
		view.Observe(now, []string{"a"}, []Peer{{Name: "a", Report: &Report{}, Reading: Reading{New: young, Stalled: !young}}})
		if now > 4*time.Second && len(view.Complaints(now, "b", nil)) == 0 {
			t.Fatalf("no complaint at %v", now)
		}
	}
	lacks := func(relays ...string) Peer {
		host := Peer{Report: &Report{}}
		for _, relay := range relays {
			host.Report.Complaints = append(host.Report.Complaints, Complaint{Relay: relay, Own: true})
		}
		return host
	}
	// A host that is failed by both relays says nothing about either.
	got := view.Complaints(target, "b", []Peer{lacks("a"), lacks("a", "b"), lacks(), lacks()})
	if want := []Complaint{{Relay: "a", Own: true, Unreachable: true, Hosts: 1}}; !slices.Equal(got, want) {
		t.Fatalf("got %+v", got)
	}
}
