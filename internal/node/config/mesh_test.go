package config

import (
	"fmt"
	"testing"

	"github.com/larkfeed/freshet/internal/feeding/route"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/placement"
)

// evenMesh has four regions of two shards, each with two relays, and links of one budget between all sites.
func evenMesh(t *testing.T) *Config {
	c := mustParse(t, example(t))
	c.Regions, c.Links = nil, nil
	c.Origin.Egress = 0
	sites := []string{c.Origin.Site, "a", "b", "c", "d"}
	for _, site := range sites[1:] {
		region := Region{Name: site}
		for i := range 4 {
			region.Relays = append(region.Relays, placement.Relay{Name: fmt.Sprint(site, i), Shard: partition.Shard{Index: i / 2, Count: 2}})
		}
		c.Regions = append(c.Regions, region)
	}
	for _, from := range sites {
		for _, to := range sites {
			if from != to {
				c.Links = append(c.Links, Link{From: from, To: to, Budget: 1e9})
			}
		}
	}
	return c
}

func TestEachShardOfAnEvenMeshForwardsEquallyManyPartitions(t *testing.T) {
	c := evenMesh(t)
	if advice := c.Advice(); advice != nil {
		t.Errorf("it gets the advice %q", advice)
	}
	plan := route.NewPlan(c.Topology())
	for _, to := range c.Regions {
		view := route.View{Offers: []route.Offer{{Site: c.Origin.Site}}}
		for _, from := range c.Regions {
			if from.Name != to.Name {
				view.Offers = append(view.Offers, route.Offer{Site: from.Name, Hops: 1})
			}
		}
		carried := map[string]int{}
		for _, p := range partition.All(c.Partitions) {
			carried[fmt.Sprintf("shard %v of %s", c.RelaysOf(to, p)[0].Shard, plan.Choose(to.Name, p, view).Site)]++
		}
		for sender, count := range carried {
			if count != 3 {
				t.Errorf("%s sends %d partitions to %s", sender, count, to.Name)
			}
		}
	}
}
