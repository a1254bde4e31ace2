package route

import (
	"math"
	"slices"
	"time"
)

// A link may be up, and yet carry far less than its budget. Its partitions should then come another way.
//
// An old frontier alone does not show that. Any link with a backlog holds its coldest rows back until their
// deadlines, so after a cut a sound link looks a whole target old until the moment when it has caught up.
// Leaving it would do harm: the new sender has no bases, so rows cross at twice the size, and fill a link that was
// keeping up. That link's partitions then look old too, and move in their turn. The mesh never comes to rest.
//
// So a partition moves only if its path is congested, which the senders measure, or if it is past
// the target and falling further behind.

// Load is what a relay imports from one node. If that is nothing, Oldest is of the node's whole site.
type Load struct {
	Partitions int
	Oldest     time.Duration // the age of the oldest frontier
}

// alternative returns the least loaded site that would keep the partition clearly fresher than its source does, or "".
func (c *chooser) alternative() (site string) {
	// youngerThan is what an alternative's frontiers must be.
	var youngerThan time.Duration
	stalled := c.Age > c.Target*13/12 && c.Stalling
	switch {
	case stalled:
		// A sound link that is full hovers about the target. So the later we are, the less we ask of one.
		youngerThan = c.Age - c.Target/12
	case c.Congested && c.backlogged() && c.Diverted == "":
		// One that has just moved has a backlog wherever it is, so it moves again only if it stalls.
		youngerThan = c.Age / 4
	default:
		return ""
	}
	least := math.Inf(1)
	for _, offer := range c.Offers {
		// Rows that are fresher than ours have not come from us, unless we have lost them since. That loop comes apart at MaxHops.
		if offer.Site == c.Source || max(offer.Age, offer.Load.Oldest) >= youngerThan {
			continue
		}
		if offer.Site == c.Origin && c.Egress > 0 {
			continue // a second copy through a shared egress would slow every region
		}
		if offer.Flapping && !stalled {
			continue
		}
		load := float64(offer.Load.Partitions+1) / c.share(offer.Site)
		if load < least {
			site, least = offer.Site, load
		}
	}
	return site
}

// share returns the bits a second that each node of a site has for this region.
func (c *chooser) share(site string) float64 {
	senders := c.Nodes
	if i := slices.IndexFunc(c.Regions, func(r Region) bool { return r.Name == site }); i >= 0 {
		senders = c.Regions[i].Relays
	}
	return c.Regions[c.self].Inbound[site] / float64(senders)
}

func (c *chooser) backlogged() bool { return c.Age > c.Target/4 }
