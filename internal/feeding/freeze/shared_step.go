package freeze

import (
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
)

// A node may have been frozen together with the origin, every sender between them and its callers. No boot clock and no caller
// then shows the freeze. But NTP steps the wall clocks forward afterwards, the origin's as well as those outside it. So:
//
// The time that both the origin's wall clock and another have gained since a proof was made counts as that proof's age.
// The other is the node's own, or that of any relay that it hears, since NTP may reach those first.
//
// No mark settles that, since the origin cannot know better. It ends when the node's frontiers have passed the steps.
// A step of either clock alone is only a Jump. The origin's clock is that of most of its nodes.

// sharedStep follows the node's clock and the origin's. Only found may be read without the detector's lock.
type sharedStep struct {
	own, origin baseline
	// found is nil unless both have gained.
	found atomic.Pointer[Jump]
}

// relayClock is a relay's wall clock. lead is the least that it led this node's boot clock by, when it was last heard.
type relayClock struct {
	baseline
	lead time.Duration
}

// SharedStep returns what to add to the age of the proofs that were made up to the result's SeenAt, in answers to any caller.
func (d *Detector) SharedStep() Jump {
	if found := d.shared.found.Load(); found != nil {
		return *found
	}
	return Jump{}
}

// followSharedStep must come before any mark that arrived with a reading, or that could settle the node's own jump first.
func (d *Detector) followSharedStep(now time.Duration) {
	originLead := d.latestOriginLead(now)
	if originLead == frontier.Never {
		return
	}
	lost := d.lost.load()
	other, origin := d.largestGainOutsideOrigin(now, lost), d.follow(&d.shared.origin, now, originLead-lost)
	if by := min(other.By, origin.By); by > 0 {
		d.shared.found.Store(&Jump{By: by, SeenAt: min(other.SeenAt, origin.SeenAt)})
	} else {
		d.shared.found.Store(nil)
	}
}

// largestGainOutsideOrigin returns the most that the node's clock or a relay's has gained, and when the last of those gains was seen.
func (d *Detector) largestGainOutsideOrigin(now, lost time.Duration) Jump {
	largest := d.follow(&d.shared.own, now, d.options.Wall()-now-lost)
	for _, s := range d.senders {
		if c := s.relayClock; c != nil && !d.longAgo(now, s.heardAt) {
			gain := d.follow(&c.baseline, now, c.lead-lost)
			largest = Jump{By: max(largest.By, gain.By), SeenAt: max(largest.SeenAt, gain.SeenAt)}
		}
	}
	return largest
}

// latestOriginLead returns how far the origin's wall clock is ahead of the node's boot clock, or frontier.Never.
// Unlike originOffset, it waits for no mark to accept a step. Of the relays that were last heard, the one that says the most counts.
func (d *Detector) latestOriginLead(now time.Duration) time.Duration {
	if lead := d.Lead(); lead.Known() {
		return d.options.Wall() - lead.Most - now
	}
	lastHeard, most := frontier.Never, frontier.Never
	for _, s := range d.senders {
		if s.originWall.read {
			lastHeard = max(lastHeard, s.heardAt)
		}
	}
	for _, s := range d.senders {
		if s.originWall.read && s.heardAt+ProofTimeout > lastHeard {
			most = max(most, s.originLead)
		}
	}
	return most
}
