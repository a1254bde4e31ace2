package config

import "github.com/larkfeed/freshet/internal/model/placement"

// checkConnections refuses a budget that cannot keep its senders' connections alive.
func (c *Config) checkConnections(links, origin field) {
	nodes, allRelays := len(c.Origin.Nodes), 0
	for _, region := range c.Regions {
		allRelays += len(region.Relays)
	}
	for _, link := range c.Links {
		var err error
		switch from, to := c.relaysIn(link.From), c.relaysIn(link.To); c.Origin.Site {
		case link.From: // every relay dials every origin node
			err = c.TunnelHeaders.Check(float64(link.Budget), nodes, len(to), len(to))
		case link.To:
			err = c.TunnelHeaders.Check(float64(link.Budget), len(from), nodes, 0)
		default:
			peers := c.mostPeers(from, to)
			err = c.TunnelHeaders.Check(float64(link.Budget), len(from), peers, peers)
		}
		if err != nil {
			links.fail("%s from %s to %s is %w", link.Budget, link.From, link.To, err)
		}
	}
	if c.Origin.Egress == 0 {
		return
	}
	if err := c.TunnelHeaders.Check(float64(c.Origin.Egress), nodes, allRelays, allRelays); err != nil {
		origin.fail("an egress of %s is %w", c.Origin.Egress, err)
	}
}

// mostPeers returns the most relays of another region that hold partitions in common with one relay.
func (c *Config) mostPeers(relays, others placement.List) int {
	peers := map[string]map[string]bool{}
	theirHolders := others.Holders(c.Shape())
	for p, holders := range relays.Holders(c.Shape()) {
		for _, relay := range holders {
			if peers[relay.Name] == nil {
				peers[relay.Name] = map[string]bool{}
			}
			for _, other := range theirHolders[p] {
				peers[relay.Name][other.Name] = true
			}
		}
	}
	most := 0
	for _, names := range peers {
		most = max(most, len(names))
	}
	return most
}
