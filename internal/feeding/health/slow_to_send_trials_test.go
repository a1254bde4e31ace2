package health

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/knownbug"
)

// This is one fault of the lab's `sick-relay` in a mesh, at the default target, with the scenario's own limits.
// Relay a is slow to send for 20 minutes. That shows only while it has work, and once it has lasted for a Patience.
func TestARelayThatIsSlowToSendKeepsTheLimitsOfTheSickRelayScenario(t *testing.T) {
	if knownbug.StillFails(t, "") {
		return
	}
	const target, fault = 10 * time.Minute, 20 * time.Minute
	c := newCourt(t)
	c.judge = NewJudge(target, slog.New(slog.DiscardHandler))
	c.run(target)

	began := c.now
	sendsSlowly := NewSymptom(Patience(target))
	var withWork, lastVerdict time.Duration
	follow := func() {
		sick := slices.Contains(c.sick(), "a")
		ailing := c.now-began < fault && !sick
		if ailing {
			withWork += tick
		}
		if sick {
			lastVerdict = c.now
		}
		sendsSlowly.Observe(c.now, severityOf(ailing))
		c.a.Report = &Report{Siblings: []string{"b"}, Ready: true}
		if sendsSlowly.Lasts() {
			c.a.Report.Trouble = SlowToSend
		}
		c.b.Report = &Report{Siblings: []string{"a"}, Ready: true, SendsWell: sendsSlowly.Lasts()}
	}
	c.run(fault+time.Hour, follow)

	lingered := (lastVerdict - began - fault).Round(time.Second)
	t.Logf("its work moved %d times, it had that work for %v of the fault, and the verdict outlasted the fault by %v", c.changes, withWork.Round(time.Second), lingered)
	if c.changes > 4 {
		t.Errorf("its work moved %d times, and sick_importer_changes allows 4", c.changes)
	}
	if lingered > 10*time.Minute {
		t.Errorf("it was called sick for %v after the fault, and sick_quiet_after_s allows 10m", lingered)
	}
}
