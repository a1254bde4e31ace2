package freeze

import (
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
)

// A node may have been frozen together with the origin, every sender between them and its callers. No boot clock and no caller
// then shows the freeze. But NTP steps the wall clocks forward afterwards, the origin's as well as the node's own. So:
//
// The time that both the node's wall clock and the origin's have gained since a proof was made counts as that proof's age.
//
// No mark settles that, since the origin cannot know better. It ends when the node's frontiers have passed the steps.
// A step of either clock alone is only a Jump. The origin's clock is that of most of its nodes.

// sharedStep follows the two clocks. Only found may be read without the detector's lock.
type sharedStep struct {
	own, origin baseline
	// found is nil unless both have gained.
	found atomic.Pointer[Jump]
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
	own, origin := d.follow(&d.shared.own, now, d.options.Wall()-now-lost), d.follow(&d.shared.origin, now, originLead-lost)
	if by := min(own.By, origin.By); by > 0 {
		d.shared.found.Store(&Jump{By: by, SeenAt: min(own.SeenAt, origin.SeenAt)})
	} else {
		d.shared.found.Store(nil)
	}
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
