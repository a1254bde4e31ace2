package freeze

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
)

// A relay that restarts with its wall clock an hour ahead looks to its hosts as if they had been frozen for that hour.
// So it also tells them how far it is ahead of the origin. After a real freeze, the origin's clock shows the same jump.

// Lead is how far a wall clock is ahead of the origin's: by Most, or by up to Slack less. The zero value is unknown.
type Lead struct{ Most, Slack time.Duration }

// Known reports whether it has been measured.
func (l Lead) Known() bool { return l != Lead{} }

// Lead returns that of the node's own wall clock, as of the last tick.
//
// It was measured when the origin was last heard. So a step of the clock since then, as NTP makes after a freeze, is not explained by it.
func (d *Detector) Lead() Lead {
	if lead := d.lead.Load(); lead != nil {
		return *lead
	}
	return Lead{}
}

// measureLead takes a reading of an origin node's clocks.
func (d *Detector) measureLead(s *sender, reading Reading) {
	if reading.After != frontier.Never {
		s.ourLead = Lead{Most: d.options.Wall() - reading.Wall, Slack: max(reading.Before-reading.After, time.Millisecond)}
	}
}

// chooseLead outvotes one origin node whose clock is wrong.
func (d *Detector) chooseLead(now time.Duration) {
	var leads []Lead
	for _, s := range d.senders {
		if s.ourLead.Known() && !d.longAgo(now, s.heardAt) {
			leads = append(leads, s.ourLead)
		}
	}
	if len(leads) == 0 {
		return
	}
	slices.SortFunc(leads, func(a, b Lead) int { return cmp.Or(cmp.Compare(a.Most, b.Most), cmp.Compare(a.Slack, b.Slack)) })
	d.lead.Store(&leads[(len(leads)-1)/2])
}

// originShowsNoJump follows the origin's wall clock by way of a relay's, and reports whether that contradicts a freeze.
func (d *Detector) originShowsNoJump(s *sender, reading Reading) bool {
	if !reading.Lead.Known() {
		return false
	}
	s.originLead = reading.Wall - reading.Lead.Most - reading.Before
	after := reading.After
	if after != frontier.Never {
		after -= reading.Lead.Slack
	}
	return d.observeBetween(&s.originWall, after, reading.Before, reading.Wall-reading.Lead.Most) == Jump{}
}

// acceptAsWrong takes a clock's pending jump for an error of that clock, as a mark that settled it would.
func (d *Detector) acceptAsWrong(c *Clock) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pending {
		c.pending = false
		c.accepted.store(c.pendingLead - d.lost.load())
	}
}
