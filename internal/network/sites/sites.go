// Package sites tells from a caller's address which site it is in.
//
// Only feeds are held to the budgets, so a node takes no other call from another site,
// nor from an address that is in no site, which may be across a link too. A client's certificate cannot say
// where it is, since one folder is copied to wherever it is needed.
package sites

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/network/reach"
)

const (
	// resolveEvery is how often host names are looked up again, and resolveTimeout how long that may take.
	resolveEvery   = time.Minute
	resolveTimeout = 10 * time.Second
)

// Site is what a configuration says of where a site's machines are.
type Site struct {
	Name     string
	Networks []netip.Prefix
	// Nodes has the HOST:PORT of its origin nodes or relays.
	Nodes []string
	// Subnets has those of nodes whose addresses have been looked up already.
	Subnets []netip.Prefix
}

// Map places callers. It is safe for concurrent use.
type Map struct {
	own     string
	changed chan struct{}
	sites   atomic.Pointer[[]Site]
	table   atomic.Pointer[table]

	// Only Run uses these. answers has the last addresses of each listed node.
	lookup  func(ctx context.Context, host string) ([]netip.Addr, error)
	answers map[string]*[]netip.Addr
}

// table has the networks that the configuration gives, and the subnets of the nodes that it lists.
type table struct {
	// known says that the map had been Set, if only to no sites.
	known          bool
	given, subnets []network
	// defaults is the subnets of the sites that are given no network.
	defaults []netip.Prefix
	// resolved is the same by site.
	resolved []Site
}

type network struct {
	netip.Prefix
	site string
}

// NewMap returns the map of a node in some site. It places no caller until it has been Set and is Run.
func NewMap(own string) *Map {
	m := &Map{own: own, changed: make(chan struct{}, 1), lookup: reach.Lookup}
	m.table.Store(&table{})
	return m
}

// Set replaces the sites.
func (m *Map) Set(sites []Site) {
	m.sites.Store(&sites)
	select {
	case m.changed <- struct{}{}:
	default:
	}
}

// Run keeps the map up to date until ctx ends. It calls refreshed whenever callers may be placed otherwise than before.
func (m *Map) Run(ctx context.Context, refreshed func()) {
	for ctx.Err() == nil {
		m.refresh(ctx)
		refreshed()
		select {
		case <-ctx.Done():
		case <-m.changed:
		case <-time.After(resolveEvery):
		}
	}
}

// Resolved returns the sites with Subnets in place of Nodes. Another Map of this site that is
// Set to them places callers alike, and looks up no name. The caller must not change them.
func (m *Map) Resolved() []Site { return m.table.Load().resolved }

func (m *Map) refresh(ctx context.Context) {
	if m.sites.Load() == nil {
		return
	}
	next := &table{known: true, resolved: m.resolve(ctx)}
	for _, site := range next.resolved {
		for _, prefix := range site.Networks {
			next.given = append(next.given, network{prefix, site.Name})
		}
		for _, prefix := range site.Subnets {
			next.subnets = append(next.subnets, network{prefix, site.Name})
		}
		if len(site.Networks) == 0 {
			next.defaults = append(next.defaults, site.Subnets...)
		}
	}
	slices.SortStableFunc(next.given, func(a, b network) int { return b.Bits() - a.Bits() })
	m.table.Store(next)
}

// resolve looks up all names at once, so that one whose lookup hangs hides no other.
// A name that fails keeps its last answer. One that has never had any places no caller.
func (m *Map) resolve(ctx context.Context) (resolved []Site) {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	sites, answers := *m.sites.Load(), map[string]*[]netip.Addr{}
	var lookups sync.WaitGroup
	for _, site := range sites {
		for _, node := range site.Nodes {
			answer := cmp.Or(m.answers[node], new([]netip.Addr))
			if answers[node] != nil {
				continue
			}
			answers[node] = answer
			lookups.Go(func() {
				host, _, _ := net.SplitHostPort(node)
				if addresses, err := m.lookup(ctx, host); err == nil {
					*answer = addresses
				}
			})
		}
	}
	lookups.Wait()
	m.answers = answers

	for _, site := range sites {
		subnets := slices.Clone(site.Subnets)
		for _, node := range site.Nodes {
			for _, address := range *answers[node] {
				if subnet := subnetOf(address); !slices.Contains(subnets, subnet) {
					subnets = append(subnets, subnet)
				}
			}
		}
		resolved = append(resolved, Site{Name: site.Name, Networks: site.Networks, Subnets: subnets})
	}
	return resolved
}

// subnetOf returns a network so small that it will hardly span two sites.
func subnetOf(address netip.Addr) netip.Prefix {
	address, bits := address.Unmap(), 64
	if address.Is4() {
		bits = 24
	}
	subnet, _ := address.Prefix(bits) // the length fits
	return subnet
}

// Known reports whether the map has been told of the sites.
func (m *Map) Known() bool { return m.table.Load().known }

// TooEarlyFor reports whether Place would only guess at a caller, since the map has yet to be told of any sites. Ask it before Place.
func (m *Map) TooEarlyFor(caller, called netip.Addr) bool {
	return !m.Known() && !isNextTo(only(caller), called)
}

// Own returns the site of the node that has the map.
func (m *Map) Own() string { return m.own }

// Place returns the site that a caller is in, or "" if it is in none.
// The smallest network that has the caller decides, and a site that is given none has the subnets of its nodes.
// Failing that, a caller is in the site of the nodes in its subnet.
// To refuse a trainer by mistake would be an outage, so any sign of this site wins.
func (m *Map) Place(caller, called netip.Addr) string {
	return m.table.Load().place(only(caller), called, m.own)
}

// place is Place for those addresses of a network that are in no smaller one which the table knows.
func (t *table) place(callers netip.Prefix, called netip.Addr, own string) string {
	for _, given := range t.given {
		if !covers(given.Prefix, callers) {
			continue
		}
		if slices.ContainsFunc(t.defaults, func(subnet netip.Prefix) bool { return subnet.Bits() > given.Bits() && covers(subnet, callers) }) {
			break
		}
		if slices.Contains(t.given, network{given.Prefix, own}) {
			return own
		}
		return given.site
	}
	if isNextTo(callers, called) {
		return own
	}
	site := ""
	for _, subnet := range t.subnets {
		if !covers(subnet.Prefix, callers) {
			continue
		}
		if subnet.site == own {
			return own
		}
		site = subnet.site
	}
	return site
}

// Zone is a network, and whether its callers are in the map's own site.
type Zone struct {
	netip.Prefix
	Own bool
}

// Zones returns Place as a list, for a node that is called at some addresses.
// The first zone that has a caller decides, and one that is in none is not of this site.
func (m *Map) Zones(called []netip.Addr) []Zone {
	t, networks := m.table.Load(), slices.Clone(loopbacks)
	for _, known := range slices.Concat(t.given, t.subnets) {
		networks = append(networks, known.Masked())
	}
	for _, address := range called {
		networks = append(networks, subnetOf(address))
	}
	slices.SortFunc(networks, func(a, b netip.Prefix) int { return cmp.Or(a.Bits()-b.Bits(), a.Addr().Compare(b.Addr())) })

	// Going from the widest to the narrowest, a network needs a zone only if it differs from what lies around it.
	var zones []Zone
	for _, callers := range networks {
		own := slices.ContainsFunc(called, func(address netip.Addr) bool { return t.place(callers, address, m.own) == m.own })
		around := slices.IndexFunc(zones, func(wider Zone) bool { return covers(wider.Prefix, callers) })
		if own != (around >= 0 && zones[around].Own) {
			zones = slices.Insert(zones, 0, Zone{callers, own})
		}
	}
	return zones
}

var loopbacks = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8"), netip.MustParsePrefix("::1/128")}

func isNextTo(callers netip.Prefix, called netip.Addr) bool {
	return covers(subnetOf(called), callers) || slices.ContainsFunc(loopbacks, func(loopback netip.Prefix) bool { return covers(loopback, callers) })
}

func covers(wide, narrow netip.Prefix) bool {
	return wide.Bits() <= narrow.Bits() && wide.Contains(narrow.Addr())
}

// only returns the network that has just one address.
func only(address netip.Addr) netip.Prefix {
	address = address.Unmap().WithZone("")
	return netip.PrefixFrom(address, address.BitLen())
}
