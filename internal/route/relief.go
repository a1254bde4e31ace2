package route

import "time"

// A link may be up, and yet carry far less than its budget. A relay cannot see
// its speed, but it can see that what comes by it is older than what comes by others.

// Load is what a relay imports from one site.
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
	switch {
	case c.Age > c.Target*6/5:
		better = c.Target
	case c.backlogged():
		better = c.Target / 10
	default:
		return ""
	}
	load := func(site string) float64 {
		return float64(c.Loads[site].Partitions+1) / c.Regions[c.self].Inbound[site]
	}
	for _, o := range c.Offers {
		// Rows that are fresher than ours have not come from us, so this makes no loop.
		usable := o.Site != c.Source && max(o.Age, c.Loads[o.Site].Oldest) < better && (o.Site != c.Origin || c.Egress == 0)
		if usable && (site == "" || load(o.Site) < load(site)) {
			site = o.Site
		}
	}
	return site
}

func (c *chooser) backlogged() bool { return c.Age > c.Target/4 }
