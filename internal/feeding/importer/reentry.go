package importer

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/replica"
)

// reentryLasts carries the news of a re-entry from one tick to the next, for the copies that come earlier in a tick.
const reentryLasts = time.Second

// orderReentry puts the copy's feeds in their places, while some region re-enters through this relay; see route/reentry.go.
// standsInFor is the region for which the relay takes this partition from the origin, or "".
func (c *relayCopy) orderReentry(now time.Duration, standsInFor string) {
	for _, region := range c.Regions {
		link := c.node.outLinkTo(region.Site)
		switch {
		case region.Site == standsInFor && region.Session != nil && region.Session.Sender.State() != feed.CaughtUp:
			link.reentryUntil, region.Place = now+reentryLasts, replica.First
		case now < link.reentryUntil:
			region.Place = replica.Last
		default:
			region.Place = replica.ByLateness
		}
	}
}
