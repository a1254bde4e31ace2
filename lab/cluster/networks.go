package cluster

import (
	"net/netip"
	"slices"
)

// withNetworks adds a site's `networks` to its section, unless it has none, since Freshet refuses an empty list.
func (c Config) withNetworks(site string, s section) section {
	if networks := c.networks(site); len(networks) > 0 {
		s["networks"] = networks
	}
	return s
}

// networks returns a site's `networks`: the /16 around each of its nodes, which has its clients too.
func (c Config) networks(site string) []string {
	var networks []string
	for _, member := range c.Roster {
		address, err := netip.ParseAddrPort(member.Address)
		if err == nil && member.Site == site {
			networks = append(networks, netip.PrefixFrom(address.Addr(), 16).Masked().String())
		}
	}
	slices.Sort(networks)
	return slices.Compact(networks)
}
