package config

import (
	"math/rand/v2"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/machine/clock"
)

// Replica returns the options that origin nodes and relays have in common, for a new incarnation of one.
func (c *Config) Replica(role replica.Role, site string, node Node) replica.Options {
	return replica.Options{
		Self: replica.Identity{
			Cluster: c.Fingerprint(), Name: node.Name, Site: site, Address: node.Address,
			Role: role, Incarnation: rand.Uint64(),
		},
		Partitions: c.Partitions,
		Groups:     c.Groups,
		Target:     c.Staleness.Target,
		Bound:      c.Staleness.Bound,
		Models:     c.modelSettings(),
		Policy:     c.Feeds.Policy,
		TopK:       c.Feeds.TopK,
		Delta:      c.Feeds.Delta,
		SurviveCut: c.Feeds.SurviveCut,
		FeedMemory: c.Feeds.Memory,
		Wall:       clock.Wall,
	}
}
