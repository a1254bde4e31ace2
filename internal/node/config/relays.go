package config

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/placement"
)

// A file only proposes a region's relays. Running nodes go by what the origin has recorded,
// which during a change is two lists. Until a node knows that record, its file is its best guess.

// Membership returns a region's relays as recorded, with the addresses in this file where it has them.
func (c *Config) Membership(recorded *catalog.Catalog, region string) placement.Membership {
	inFile := c.relaysIn(region)
	membership, known := recorded.Membership(region)
	if !known {
		return placement.Membership{Relays: inFile}
	}
	return membership.WithAddressesOf(inFile)
}

func (c *Config) relaysIn(region string) placement.List {
	if i := slices.IndexFunc(c.Regions, func(r Region) bool { return r.Name == region }); i >= 0 {
		return c.Regions[i].Relays
	}
	return nil
}

// WithImporters returns the configuration with the relays that may import, by the origin's record.
func (c *Config) WithImporters(recorded *catalog.Catalog) *Config {
	return c.withRelays(func(region string) placement.List { return c.Membership(recorded, region).Relays })
}

// WithAllRelays returns the configuration with all the recorded relays, joining and leaving ones too.
func (c *Config) WithAllRelays(recorded *catalog.Catalog) *Config {
	return c.withRelays(func(region string) placement.List { return c.Membership(recorded, region).Everyone() })
}

func (c *Config) withRelays(of func(region string) placement.List) *Config {
	changed := *c
	changed.Regions = nil
	for _, region := range c.Regions {
		changed.Regions = append(changed.Regions, Region{Name: region.Name, Relays: of(region.Name), Networks: region.Networks})
	}
	return &changed
}

// Senders names the nodes that share each site's budgets. Room is left for a relay that is in either the file or the record.
func (c *Config) Senders(recorded *catalog.Catalog) map[string][]string {
	senders := map[string][]string{c.Origin.Site: names(c.Origin.Nodes, nodeName)}
	for _, region := range c.Regions {
		senders[region.Name] = c.Membership(recorded, region.Name).Everyone().With(region.Relays).Names()
	}
	return senders
}

// MeshRegions lists the regions that have links to other regions.
func (c *Config) MeshRegions() []string {
	return slices.DeleteFunc(c.RegionNames(), func(region string) bool { return len(c.Budgets(region)) <= 1 })
}

// Lenders names, for each relay, the one whose partitions it takes over, and so whose budget it may need.
func (c *Config) Lenders() map[string]string {
	lenders := map[string]string{}
	for _, region := range c.Regions {
		maps.Copy(lenders, region.Relays.Predecessors())
	}
	return lenders
}

// Advice returns what is valid in the configuration, but costs more than its writer may expect.
//
// In a mesh a region forwards its part of the partitions, and each shard, or each dedicated relay, has a share of each
// link for doing so. If the partitions do not come out even, some have more share than they can use, and others too little.
func (c *Config) Advice() (advice []string) {
	for _, region := range c.MeshRegions() {
		relays := c.relaysIn(region)
		shares, kind := len(relays), "relays"
		if !relays.Dedicated() {
			shares, _ = numberPreferred(relays.Holders(c.Shape()), shardOf)
			kind = "shards"
		}
		regions := len(c.Budgets(region)) // its neighbours, and itself in place of the origin
		each := float64(c.Partitions) / float64(shares*regions)
		if usable := each / math.Ceil(each); usable < 0.9 {
			advice = append(advice, fmt.Sprintf("%s may be unable to fill its links to other regions: %d partitions do not divide evenly among %d %s in each of %d regions. "+
				"For a new cluster, make partitions a multiple of %d", region, c.Partitions, shares, kind, regions, shares*regions))
		}
	}
	return advice
}
