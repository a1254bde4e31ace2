package replica

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/model/row"
)

// regionFeed is the feed to another site. A row crosses once, so it has at
// most one session, to whichever of that region's relays imports.
type regionFeed struct {
	site    string
	feed    *feed.Feed
	session *outbound

	// On an origin: the frontier in the leader's last note, and whether to write another.
	noted   row.Version
	noteDue bool
	// trackedFrom: the feed has seen every change above this version.
	trackedFrom row.Version
	// fed is when it last had a session, here or on the leader.
	fed time.Duration
	// detoured is whether another region feeds it.
	detoured steady[bool]

	// On a relay: how long to keep the feed without a session, and when that runs out.
	keep    tenths
	expires time.Duration
}

// tenths is a time, counted in tenths of the staleness target.
type tenths int

func (t tenths) of(target time.Duration) time.Duration { return target / 10 * time.Duration(t) }

const (
	// keepForSibling covers the moment in which a region's relays change places.
	keepForSibling tenths = 1
	// keepThroughCut keeps the bases that a returning region will need.
	keepThroughCut tenths = 60
)

func (c *contents) region(site string) *regionFeed {
	return first(c.regions, func(region *regionFeed) bool { return region.site == site })
}

func (c *contents) addRegion(site string, node *Options) *regionFeed {
	options := feed.Options{Policy: node.Policy, Delta: node.Delta, Noted: node.Self.Role == Origin}
	region := &regionFeed{site: site, feed: c.partition.NewFeed(options)}
	c.regions = append(c.regions, region)
	return region
}

// regionFor returns the feed to a site that has reached a frontier. If there
// is none, another region has probably been feeding that site, so the new feed
// starts from the belief that is nearest to it.
func (c *Copy) regionFor(site string, frontier row.Version) *regionFeed {
	if region := c.region(site); region != nil {
		return region
	}
	distance := func(other row.Version) row.Version { return max(other, frontier) - min(other, frontier) }
	var nearest *regionFeed
	best := distance(c.partition.Rows.Frontier)
	for _, other := range c.regions {
		if d := distance(other.feed.Frontier()); d < best || d == best && nearest != nil && other.fed > nearest.fed {
			nearest, best = other, d
		}
	}
	region := c.addRegion(site, c.options)
	if nearest != nil {
		region.feed.Imitate(nearest.feed)
	}
	return region
}

func (c *contents) removeRegion(region *regionFeed) {
	region.feed.Close()
	c.regions = without(c.regions, region)
}

func (c *Copy) expireRegions(now time.Duration) {
	for _, region := range slices.Clone(c.regions) {
		switch {
		case region.session != nil:
		case region.keep > 0:
			region.keep, region.expires = 0, now+region.keep.of(c.options.Target)
		case now >= region.expires:
			c.removeRegion(region)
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
