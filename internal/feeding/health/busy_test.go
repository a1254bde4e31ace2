package health

import (
	"testing"
	"time"
)

// newBusyCourt has relay a use all of its four cores. Its sibling has less to do, and so has cores to spare.
func newBusyCourt(t *testing.T) *court {
	c := newCourt(t)
	c.a.Report.Process, c.b.Report.Process = Process{Slowdown: 2, Cores: 3.9}, Process{Cores: 2}
	c.run(target)
	return c
}

func TestARelayThatIsOnlyBusyIsNeverFoundSick(t *testing.T) {
	for name, strike := range map[string]func(*court){
		"takes in little": func(c *court) { c.a.Reading = trickle },
		"echoes late":     func(c *court) { c.a.Reading = stalled },
		"sends less":      func(c *court) { c.a.Report.Trouble = SlowToSend },
		"feeds hosts slowly": func(c *court) {
			c.b.Report.Complaints = []Complaint{{Relay: "a", Own: true, Hosts: 3, MostHosts: true}}
		},
		"stalls on busy cores": func(c *court) {
			c.a.Report.Process.Slowdown, c.b.Report.Process.Slowdown, c.a.Reading = 12, 6, stalled
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newBusyCourt(t)
			strike(c)
			c.run(20 * target)
			c.expect(0)
		})
	}
}

func TestABusyRelayIsFoundSickForWhatItsWorkDoesNotExplain(t *testing.T) {
	for name, strike := range map[string]func(*court){
		"loses many packets":  func(c *court) { c.a.Reading = lossy },
		"loses large packets": func(c *court) { c.a.Reading = Reading{Stalled: true, Resending: true} },
		"is paused":           func(c *court) { c.a.Report.Trouble = Paused },
		"is cut off":          func(c *court) { c.cutApart(19, 0) },
		"is starved":          func(c *court) { c.a.Report.Process, c.a.Reading = Process{Slowdown: 8, Cores: 2}, trickle },
		"has few cores":       func(c *court) { c.a.Report.Process, c.a.Reading = Process{Slowdown: 2, Cores: 1}, trickle },
	} {
		t.Run(name, func(t *testing.T) {
			c := newBusyCourt(t)
			strike(c)
			c.run(5 * time.Second)
			c.expect(1, "a")
		})
	}
}

func TestARelayTellsOfItsCoresOnlyWhileItOrASiblingIsShort(t *testing.T) {
	well, short := Process{Cores: 2}, Process{Slowdown: 2, Cores: 4}
	beside := func(sibling Process) []Peer {
		return []Peer{{Report: ReportFrom((&Report{Process: sibling}).Message())}}
	}
	if well.Told(beside(well)).Cores != 0 || well.Told(beside(short)) != well || beside(short.Told(nil))[0].Report.Process != short {
		t.Error(well.Told(beside(well)), well.Told(beside(short)), short.Told(nil))
	}
}

// A connection with a backlog carries a tenth of its budget, or nothing. Its sibling's carries padding, which costs the sender little.
func TestARelayIsNotFoundSickForItsSendersSlowness(t *testing.T) {
	const rate = 1e6
	for name, each := range map[string]struct {
		sendsEvery   time.Duration
		senderIsSlow bool
		sick         []string
	}{
		"the sender is slow":          {10 * tick, true, nil},
		"the sender waits for a lock": {5 * time.Second, true, nil},
		"the relay is slow":           {10 * tick, false, []string{"a"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCourt(t)
			c.run(target)
			meter, unused := NewMeter(c.now), time.Duration(0)
			c.run(target, func() {
				if meter.Heard(c.now); c.now%each.sendsEvery == 0 {
					meter.Sent(c.now, int(rate*tick.Seconds()), rate)
					meter.Echoed(c.now)
				} else if each.senderIsSlow {
					unused += tick
				}
				meter.Held(0, 0)
				meter.Unused(unused)
				meter.Waited(c.now)
				c.a.Reading = meter.Read(c.now)
			})
			c.expect(len(each.sick), each.sick...)
			if !c.a.slow() {
				t.Errorf("the sender does not see that it is slow: %+v", c.a.Reading)
			}
		})
	}
}
