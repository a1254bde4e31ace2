package config

import (
	"google.golang.org/protobuf/types/known/durationpb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/placement"
)

// Describe returns what the named origin node or relay tells hosts and
// clients, which have no file of their own. A relay adds its hosts.
func (c *Config) Describe(node string) *freshetv1.DescribeResponse {
	description := &freshetv1.DescribeResponse{
		Node:        node,
		Role:        freshetv1.Role_ROLE_ORIGIN,
		Site:        c.Origin.Site,
		Cluster:     c.Cluster,
		Fingerprint: c.Fingerprint(),
		Partitions:  uint32(c.Partitions),
		Groups:      uint32(c.Groups),
		Target:      durationpb.New(c.Staleness.Target),
		Bound:       durationpb.New(c.Staleness.Bound),
		Origins:     describeNodes(c.Origin.Nodes),
	}
	for _, table := range c.Tables {
		description.Tables = append(description.Tables, &freshetv1.Table{
			Name: table.Name, Format: freshetv1.Format(table.Format), Dimension: uint32(table.Dimension), Retired: table.Retired,
			Precision: table.Precision.describe(),
		})
	}
	if _, region, err := c.Relay(node); err == nil {
		description.Role = freshetv1.Role_ROLE_RELAY
		description.Site = region.Name
		description.Relays = describeRelays(region.Relays)
	}
	return description
}

func describeNodes(nodes []Node) []*freshetv1.Node {
	described := make([]*freshetv1.Node, len(nodes))
	for i, node := range nodes {
		described[i] = &freshetv1.Node{Name: node.Name, Address: node.Address}
	}
	return described
}

func describeRelays(relays placement.List) []*freshetv1.Node {
	described := make([]*freshetv1.Node, len(relays))
	for i, relay := range relays {
		described[i] = &freshetv1.Node{
			Name: relay.Name, Address: relay.Address, Serves: relay.Serves,
			ShardIndex: uint32(relay.Shard.Index), ShardCount: uint32(relay.Shard.Count),
		}
	}
	return described
}

// DescribedRelays returns the relays in a description. One whose shard makes no sense is left out.
func DescribedRelays(description *freshetv1.DescribeResponse) placement.List {
	var relays placement.List
	for _, node := range description.Relays {
		if node.ShardIndex < max(node.ShardCount, 1) {
			shard := partition.Shard{Index: int(node.ShardIndex), Count: int(node.ShardCount)}
			relays = append(relays, placement.Relay{Name: node.Name, Address: node.Address, Shard: shard, Serves: node.Serves})
		}
	}
	return relays
}
