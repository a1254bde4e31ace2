package config

import (
	"google.golang.org/protobuf/types/known/durationpb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/placement"
)

// Describe returns what the named origin node tells clients, which have no file of their own.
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
	return description
}

// DescribeRelay is Describe for a relay of a region, which the file may have stopped listing. The relay adds its hosts.
func (c *Config) DescribeRelay(node, region string) *freshetv1.DescribeResponse {
	description := c.Describe(node)
	description.Role, description.Site, description.Relays = freshetv1.Role_ROLE_RELAY, region, describeRelays(c.relaysIn(region))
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

func describeMembership(membership placement.Membership) []*freshetv1.Node {
	others := describeRelays(membership.Other.Without(membership.Relays))
	for _, other := range others {
		other.Transition = freshetv1.Transition_TRANSITION_JOINING
		if membership.Stage == placement.Leaving {
			other.Transition = freshetv1.Transition_TRANSITION_LEAVING
		}
	}
	return append(describeRelays(membership.Relays), others...)
}

// DescribedMembership returns the relays in a description, which tells no more of a change than who
// is joining or leaving. A relay whose shard makes no sense is left out.
func DescribedMembership(description *freshetv1.DescribeResponse) (membership placement.Membership) {
	for _, node := range description.Relays {
		shard := partition.Shard{Index: int(node.ShardIndex), Count: int(node.ShardCount)}
		relay := placement.Relay{Name: node.Name, Address: node.Address, Shard: shard, Serves: node.Serves}
		switch {
		case shard.Index >= max(shard.Count, 1):
		case node.Transition == freshetv1.Transition_TRANSITION_UNSPECIFIED:
			membership.Relays = append(membership.Relays, relay)
		default:
			membership.Other = append(membership.Other, relay)
		}
	}
	return membership
}
