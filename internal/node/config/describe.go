package config

import (
	"google.golang.org/protobuf/types/known/durationpb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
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
		description.Relays = describeNodes(region.Relays)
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
