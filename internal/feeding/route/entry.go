package route

import (
	"slices"
	"time"
)

// A partition enters the mesh at one region. If the link from the origin to that region is slow, every
// region's copy is as stale as that one's, and no neighbour has a fresher offer to move to.
//
// So the entry moves, as it does in a cut. The first stand-in goes to the origin, and the others, with the old
// entry among them, then follow it. That puts no second copy through a shared egress for long, and the slow
// link was not using its part of it. All partitions move together: one at a time, the last would pass the bound.

// slowEntry reports whether the congestion on the partition's path is on its first link.
func (c *chooser) slowEntry() bool {
	if !c.Congested || c.Diverted != "" {
		return false
	}
	return c.Source == c.Origin || slices.ContainsFunc(c.Offers, func(o Offer) bool { return o.Site == c.Source && o.Hops == 1 && o.Congested })
}

// newEntry returns the site to take the partition from in place of a slow entry, or "".
func (c *chooser) newEntry() string {
	// Without an egress budget each link has its own, which the slow one may still be using well.
	// Single moves to links that have room come first there.
	timeout := c.Target / 4
	if c.Egress == 0 {
		timeout = c.Target / 2
	}
	if !c.slowEntry() || c.Age <= timeout {
		return ""
	}
	sound := func(o Offer) bool { return o.Site != c.Source && !o.Congested && !o.Flapping }
	if site := c.first(c.rank, func(o Offer) bool { return sound(o) && c.firstHand(o) }); site != "" {
		return site
	}
	// A later stand-in leaves each earlier one the time to move, and to be seen to have.
	earlier := slices.DeleteFunc(slices.Clone(c.rank[:slices.Index(c.rank, c.self)]), func(r int) bool { return c.Regions[r].Name == c.Source })
	isTurn := c.Age > timeout+time.Duration(len(earlier))*c.Target/4
	if isTurn && slices.ContainsFunc(c.Offers, func(o Offer) bool { return o.Site == c.Origin && sound(o) }) {
		return c.Origin
	}
	return ""
}
