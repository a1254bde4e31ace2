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
	lookup  func(ctx context.Context, network, host string) ([]netip.Addr, error)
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
	// nodes has the addresses of the listed nodes.
	nodes []netip.Addr
}

type network struct {
	netip.Prefix
	site string
}

// NewMap returns the map of a node in some site. It places no caller until it has been Set and is Run.
func NewMap(own string) *Map {
	m := &Map{own: own, changed: make(chan struct{}, 1), lookup: net.DefaultResolver.LookupNetIP}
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
	for _, answer := range m.answers {
		for _, address := range *answer {
			next.nodes = append(next.nodes, address.Unmap())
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
				if addresses, err := m.lookup(ctx, "ip", host); err == nil {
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

// TooEarlyFor reports whether Place would only guess at a caller, since the map has yet to be told of any sites. Ask it before Place.
func (m *Map) TooEarlyFor(caller, called netip.Addr) bool {
	return !m.table.Load().known && !isNextTo(caller, called)
}

func isNextTo(caller, called netip.Addr) bool {
	return caller.IsLoopback() || subnetOf(called).Contains(caller)
}

// HasNode reports whether a listed origin node or relay has an address.
func (m *Map) HasNode(address netip.Addr) bool { return slices.Contains(m.table.Load().nodes, address) }

// Own returns the site of the node that has the map.
func (m *Map) Own() string { return m.own }

// Place returns the site that a caller is in, or "" if it is in none.
// The smallest network that has the caller decides, and a site that is given none has the subnets of its nodes.
// Failing that, a caller is in the site of the nodes in its subnet.
// To refuse a trainer by mistake would be an outage, so any sign of this site wins.
func (m *Map) Place(caller, called netip.Addr) string {
	caller = caller.Unmap().WithZone("")
	table := m.table.Load()
	for _, given := range table.given {
		if !given.Contains(caller) {
			continue
		}
		if subnet := subnetOf(caller); subnet.Bits() > given.Bits() && slices.Contains(table.defaults, subnet) {
			break
		}
		if slices.Contains(table.given, network{given.Prefix, m.own}) {
			return m.own
		}
		return given.site
	}
	if isNextTo(caller, called) {
		return m.own
	}
	site := ""
	for _, subnet := range table.subnets {
		if !subnet.Contains(caller) {
			continue
		}
		if subnet.site == m.own {
			return m.own
		}
		site = subnet.site
	}
	return site
}
