package config

import (
	"net/netip"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/network/sites"
)

// DescribeSites returns what a relay tells its hosts, which have no file, of where each site's machines are.
func DescribeSites(resolved []sites.Site) (described []*freshetv1.Site) {
	for _, site := range resolved {
		described = append(described, &freshetv1.Site{
			Name: site.Name, Networks: names(site.Networks, netip.Prefix.String), Subnets: names(site.Subnets, netip.Prefix.String),
		})
	}
	return described
}

// DescribedSites undoes DescribeSites.
func DescribedSites(described []*freshetv1.Site) (resolved []sites.Site) {
	parse := func(texts []string) (prefixes []netip.Prefix) {
		for _, text := range texts {
			prefix, _ := netip.ParsePrefix(text) // a malformed one contains no address
			prefixes = append(prefixes, prefix)
		}
		return prefixes
	}
	for _, site := range described {
		resolved = append(resolved, sites.Site{Name: site.Name, Networks: parse(site.Networks), Subnets: parse(site.Subnets)})
	}
	return resolved
}
