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

// DescribedSites undoes DescribeSites. It returns none if any prefix is malformed, since
// the lost one might be the very sign that a caller is of the host's own site.
func DescribedSites(described []*freshetv1.Site) (resolved []sites.Site) {
	sound := true
	parse := func(texts []string) (prefixes []netip.Prefix) {
		for _, text := range texts {
			prefix, err := netip.ParsePrefix(text)
			prefixes, sound = append(prefixes, prefix), sound && err == nil
		}
		return prefixes
	}
	for _, site := range described {
		resolved = append(resolved, sites.Site{Name: site.Name, Networks: parse(site.Networks), Subnets: parse(site.Subnets)})
	}
	if !sound {
		return nil
	}
	return resolved
}
