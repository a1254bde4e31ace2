package exporter

import (
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/replica"
)

// SetRegions replaces the sites that the origin has a link to. A new one gets its feeds when its relays first subscribe.
func (n *Node) SetRegions(sites []string) { n.linked.Store(&sites) }

func (n *Node) regions() []string { return *n.linked.Load() }

// dropUnlinkedRegions frees the feeds to regions that have left the cluster. Their backlogs would otherwise grow to the memory limit.
func (c *Copy) dropUnlinkedRegions() {
	for _, region := range slices.Clone(c.Regions) {
		if !slices.Contains(c.node.regions(), region.Site) {
			c.EndOutboundIf(func(out *replica.Outbound) bool { return out.Region == region })
			c.RemoveRegion(region)
			delete(c.regions, region)
		}
	}
}
