package replica

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/failover"
	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Reconnection is how long timeouts and elections can keep a sound link between sites out of use, however short the target.
const Reconnection = 6 * time.Second

// RegionFeed is the feed to another site. It outlives its sessions, and so keeps its bases and deadlines through a cut.
// A row crosses once, so it has at most one session, to whichever of that region's relays imports.
type RegionFeed struct {
	Site    string
	Feed    *feed.Feed
	Session *Outbound
	// LastFed is when the feed was last in use, if the policy keeps track of that.
	LastFed time.Duration
	// Place is the policy's to set.
	Place Place

	arbiter failover.Arbiter
	// keep is how long the feed is worth keeping since its last session ended. RemoveIdleRegions turns that into removeAt.
	keep     retention
	removeAt time.Duration
}

// Place says where a feed comes among the node's feeds to one region.
type Place uint8

const (
	// ByLateness: the later it is, the more turns it gets.
	ByLateness Place = iota
	// First: it counts as being as late as any can be.
	First
	// Last: it counts as punctual while its receiver is past the bound.
	Last
)

// retention is a time, counted in tenths of the staleness target.
type retention int

const (
	// keepForSibling covers the moment in which a region's relays change places.
	keepForSibling retention = 1
	// keepThroughCut keeps the bases that a returning region will need.
	keepThroughCut retention = 60
)

// Region returns the feed to a site, or nil.
func (c *Contents) Region(site string) *RegionFeed {
	return first(c.Regions, func(region *RegionFeed) bool { return region.Site == site })
}

// AddRegion starts a feed to a site that is believed to lack nothing.
func (c *Contents) AddRegion(site string) *RegionFeed {
	region := &RegionFeed{Site: site, Feed: c.Partition.NewFeed(c.regionOptions)}
	c.Regions = append(c.Regions, region)
	return region
}

// RegionFor returns the feed to a site that has reached a frontier. If there
// is none, another region has probably been feeding that site, so the new feed
// starts from the belief that is nearest to it.
func (c *Copy) RegionFor(site string, frontier row.Version) *RegionFeed {
	if region := c.Region(site); region != nil {
		return region
	}
	distance := func(other row.Version) row.Version { return max(other, frontier) - min(other, frontier) }
	var nearest *RegionFeed
	best := distance(c.Partition.Rows.Frontier)
	for _, other := range c.Regions {
		if d := distance(other.Feed.Frontier()); d < best || d == best && nearest != nil && other.LastFed > nearest.LastFed {
			nearest, best = other, d
		}
	}
	region := c.AddRegion(site)
	if nearest != nil {
		region.Feed.Imitate(nearest.Feed)
	}
	return region
}

// RemoveRegion frees a feed that has no session.
func (c *Contents) RemoveRegion(region *RegionFeed) {
	region.Feed.Close()
	c.Regions = without(c.Regions, region)
}

// RemoveIdleRegions removes the feeds that have been without a session for longer than they are worth keeping.
// A relay that no longer imports keeps them until its successor has had time to compare, and to ask for their bases; see succession.go.
func (c *Copy) RemoveIdleRegions(now time.Duration, importing bool) {
	for _, region := range slices.Clone(c.Regions) {
		switch {
		case region.Session != nil:
		case region.keep > 0:
			region.removeAt = now + c.Options.Target/10*time.Duration(region.keep)
			if !importing {
				region.removeAt = max(region.removeAt, now+max(c.Options.Target/2, Reconnection))
			}
			region.keep = 0
		case now >= region.removeAt:
			c.RemoveRegion(region)
		}
	}
}

// first returns the first item that matches, or nil.
func first[T any](items []*T, matches func(*T) bool) *T {
	if i := slices.IndexFunc(items, matches); i >= 0 {
		return items[i]
	}
	return nil
}

func without[T any](items []*T, unwanted *T) []*T {
	return slices.DeleteFunc(items, func(item *T) bool { return item == unwanted })
}
