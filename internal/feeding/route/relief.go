package route

import (
	"math"
	"slices"
	"time"
)

// A link may be up, and yet carry far less than its budget. A relay cannot see
// its speed, but it can see that what comes by it is older than what comes by others.

// Load is what a relay imports from one node. If that is nothing, Oldest is of the node's whole site.
type Load struct {
	Partitions int
	Oldest     time.Duration // the age of the oldest frontier
}

// relief returns the least loaded site that would keep the partition clearly fresher than its source does, or "".
//
// A link that never empties holds its coldest rows back to their deadlines, so an
// age tells only three states apart: the link keeps up, has a backlog, or is late.
func (c *chooser) relief() (site string) {
	var better time.Duration
	stalled := c.Age > c.Target*13/12 && c.Stalling
	switch {
	case stalled: // if it is only late, a move to a full link loses more than it gains
		// A sound link that is full hovers about the target. So the later we are, the less we ask of one.
		better = c.Age - c.Target/12
	case c.backlogged() && c.Diverted == "": // one that has just moved has a backlog wherever it is
		better = c.Age / 4
	default:
		return ""
	}
	least := math.Inf(1)
	for _, o := range c.Offers {
		// Rows that are fresher than ours have not come from us, unless we have lost them since. That loop comes apart at MaxHops.
		usable := o.Site != c.Source && max(o.Age, o.Load.Oldest) < better && (o.Site != c.Origin || c.Egress == 0) && (stalled || !o.Flapping)
		if load := float64(o.Load.Partitions+1) / c.share(o.Site); usable && load < least {
			site, least = o.Site, load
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
