// Package config reads the one file that describes a cluster: its tables,
// nodes, links and budgets. docs/configuration.md explains each field.
package config

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/budget"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/route"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/network/sites"
)

// Config is a checked configuration with its defaults filled in.
// It never changes once parsed: a reload makes a new one.
type Config struct {
	Cluster    string
	Partitions int
	Groups     int
	Staleness  Staleness
	Feeds      Feeds
	Tables     []Table
	// Models has every model but the base one, whose staleness is the above.
	Models  []Model
	Origin  Origin
	Regions []Region
	// Links holds both directions of every link.
	Links []Link
	// TunnelHeaders is counted for each packet, in every budget.
	TunnelHeaders budget.Tunnel
}

// Staleness is how far a host may fall behind.
// Invariant: 0 < Target < Bound, or Bound is zero, which switches it off.
// `bound: off` lets a region answer however stale it is. That gain has no figure. It is not the default because it gives up the
// fourth promise. Use it only in an outage in which old rows are better than refusals. See journal/bugs/bound-once-off.md.
type Staleness struct{ Target, Bound time.Duration }

// Feeds says how rows are chosen and coded.
type Feeds struct {
	Policy priority.Policy
	TopK   priority.TopKSchedule // for that policy; a field that is zero has its default
	// `coding: raw` turns Delta off, and saves the coder's CPU: raw rows are packed at 2,000 to 3,000 MB/s, and coded ones at 315 to
	// 506. It is not the default because coded rows are about 1.9 times smaller, and raw ones cannot hold the bound at the reference
	// budget. Choose it for comparisons, or where links have room to spare and CPU has none. See journal/delta-coding.md.
	Delta      bool  // code rows against the value that the receiver holds
	Memory     int64 // bytes that one node may spend on rows that wait, or zero for the default
	AuditEvery time.Duration
	// SurviveCut is how long a region should go on serving once its link is cut. Zero keeps no margin for that.
	SurviveCut time.Duration
	// NoRefill (`refill: off`) keeps a stolen host from handing rows to a relay. That gain has no figure. It is off by default because a
	// relay that has lost its rows must then fetch them all over the link. Turn it on where hosts are trusted less than relays. See
	// journal/checking-a-refill.md and journal/tls-within-the-budget.md.
	NoRefill bool // relays take no rows from hosts
	// WaitingWeight is how many times more `precision: auto` minds the error of a row that waits than that of rounding.
	WaitingWeight float64
}

// Table is a table of embedding rows or, with Dimension zero, of dense layers.
type Table struct {
	Name      string
	Model     partition.Model
	Format    row.Format
	Dimension int
	Weight    float64
	// Retired refuses publishes, and allows a drop. By itself it deletes nothing.
	// It gains safety, which has no figure: no trainer writes to a table while it is dropped. It is off by default because a table is
	// listed in order to be published to. Turn it on just before `freshet drop`. See journal/dropping-a-table.md.
	Retired   bool
	Precision Precision
	// MaxStep, a power of two, is the coarsest step that auto may choose.
	// Zero stands for an eighth of the table's root mean square weight.
	MaxStep float64
	Limits  Limits
	// Releases has the settings of the releases whose table of this name has others.
	Releases map[string]ReleaseSettings
}

// ID returns the identity under which the table's rows are stored and sent.
func (t Table) ID() row.Table { return row.NewTable(t.Name, t.Format, t.Dimension) }

// Node is an origin node. Its name and address are unique in a cluster, as are a relay's.
type Node struct{ Name, Address string }

// Origin is the training site.
type Origin struct {
	Site string
	// Egress, if set, has one copy of each row leave the site, and regions pass it on. In the lab, four regions then shared one link's
	// budget, at a mean staleness of 28 s against 22 s with a link each. It is off by default for that cost, and because all regions
	// then share one copy's delays. Set it when the training site's uplink is narrower than its links together. See journal/routes.md.
	Egress Rate // limit on all that leaves the site; zero for none
	Nodes  []Node
	// History is how far back a release can be rolled, or zero for not at all. `history: off` saves the disk and
	// the CPU that docs/rollback.md gives. Choose it only if exports are enough to go back to. See journal/rolling-back.md.
	History time.Duration
	// Capacity is the bytes of all tables' values, without dense layers, past which the origin refuses new ids. Zero is no limit.
	// That is the default, since only the operator knows what the hosts can hold. `freshet plan` writes one. See journal/the-origins-capacity.md.
	Capacity int64
	// Networks has the addresses of the site's machines. Nodes serve no caller outside them, since
	// its calls might cross a link outside the budget. If there are none, the subnets of Nodes stand in.
	Networks []netip.Prefix
}

// Region is a serving site. Its plain hosts are not listed: they join by themselves.
type Region struct {
	Name   string
	Relays placement.List
	// Networks is as for the Origin.
	Networks []netip.Prefix
}

// Link is one direction of the connection between two sites.
type Link struct {
	From, To string
	Budget   Rate
}

// Fingerprint names what all nodes and data folders of a cluster must agree
// on for ever. It is readable, so that a refusal can show both sides.
func (c *Config) Fingerprint() string {
	return fmt.Sprintf("%s (%d partitions in %d groups)", c.Cluster, c.Partitions, c.Groups)
}

// Shape returns what decides where a row lives.
func (c *Config) Shape() partition.Shape {
	return partition.Shape{Partitions: c.Partitions, Groups: c.Groups}
}

// Table returns the table of that name, or an error that lists the others.
func (c *Config) Table(name string) (Table, error) {
	return find(c.Tables, "table", name, func(t Table) string { return t.Name })
}

// tablesByName is for a caller that looks up every table, of which there may be thousands.
func (c *Config) tablesByName() map[string]*Table {
	byName := make(map[string]*Table, len(c.Tables))
	for i := range c.Tables {
		byName[c.Tables[i].Name] = &c.Tables[i]
	}
	return byName
}

// OriginNames lists the names of the origin nodes.
func (c *Config) OriginNames() []string { return names(c.Origin.Nodes, nodeName) }

// OriginNode returns the origin node of that name, or an error that lists the others.
func (c *Config) OriginNode(name string) (Node, error) {
	return find(c.Origin.Nodes, "origin node", name, nodeName)
}

// Relay returns the relay of that name and its region, or an error that lists the others.
func (c *Config) Relay(name string) (placement.Relay, Region, error) {
	var all placement.List
	for _, region := range c.Regions {
		if i := region.Relays.Index(name); i >= 0 {
			return region.Relays[i], region, nil
		}
		all = append(all, region.Relays...)
	}
	return placement.Relay{}, Region{}, unknown(all, "relay", name, func(relay placement.Relay) string { return relay.Name })
}

// RelaysOf returns the relays of a region that hold p, the preferred one first.
func (c *Config) RelaysOf(region Region, p partition.ID) placement.List {
	return region.Relays.Holders(c.Shape())[p]
}

// RegionNames lists the regions. The origin has a link to each.
func (c *Config) RegionNames() []string {
	return names(c.Regions, func(r Region) string { return r.Name })
}

// Budgets returns the bits a second that a site may send to each site it has a link to.
func (c *Config) Budgets(from string) map[string]float64 {
	budgets := map[string]float64{}
	for _, link := range c.Links {
		if link.From == from {
			budgets[link.To] = float64(link.Budget)
		}
	}
	return budgets
}

// BudgetsTo returns the bits a second that a site may be sent by each site it has a link to.
func (c *Config) BudgetsTo(to string) map[string]float64 {
	budgets := map[string]float64{}
	for _, link := range c.Links {
		if link.To == to {
			budgets[link.From] = float64(link.Budget)
		}
	}
	return budgets
}

// CapacitiesTo is BudgetsTo, as far as the site may acknowledge that on each link back. It is what the links can carry.
func (c *Config) CapacitiesTo(to string) map[string]float64 {
	capacities := c.BudgetsTo(to)
	for from, back := range c.Budgets(to) {
		if forth, linked := capacities[from]; linked {
			capacities[from] = min(forth, c.TunnelHeaders.Intake()*back)
		}
	}
	return capacities
}

// Sites returns where each site's machines are.
func (c *Config) Sites() []sites.Site {
	all := []sites.Site{{Name: c.Origin.Site, Networks: c.Origin.Networks, Nodes: Addresses(c.Origin.Nodes)}}
	for _, region := range c.Regions {
		relays := names(region.Relays, func(relay placement.Relay) string { return relay.Address })
		all = append(all, sites.Site{Name: region.Name, Networks: region.Networks, Nodes: relays})
	}
	return all
}

// Topology returns what routes are worked out from.
func (c *Config) Topology() route.Topology {
	topology := route.Topology{
		Partitions: c.Partitions, Groups: c.Groups, Target: c.Staleness.Target,
		Origin: c.Origin.Site, Nodes: len(c.Origin.Nodes), Egress: float64(c.Origin.Egress),
	}
	for _, region := range c.Regions {
		routed, holders := route.Region{Name: region.Name, Inbound: c.CapacitiesTo(region.Name)}, region.Relays.Holders(c.Shape())
		routed.Relays, routed.Preferred = numberPreferred(holders, func(relay placement.Relay) string { return relay.Name })
		routed.Shards, routed.ShardOf = numberPreferred(holders, shardOf)
		topology.Regions = append(topology.Regions, routed)
	}
	return topology
}

// numberPreferred numbers the distinct keys of the partitions' preferred relays, since only those relays
// have a share of a region's links. It returns how many the keys are, and which of them each partition has.
func numberPreferred[Key comparable](holders []placement.List, keyOf func(placement.Relay) Key) (count int, byPartition []int) {
	numbers := map[Key]int{}
	for _, relays := range holders {
		key := keyOf(relays[0])
		if _, numbered := numbers[key]; !numbered {
			numbers[key] = len(numbers)
		}
		byPartition = append(byPartition, numbers[key])
	}
	return len(numbers), byPartition
}

// Weights returns how much each table's staleness counts.
func (c *Config) Weights() map[row.Table]float64 {
	weights := make(map[row.Table]float64, len(c.Tables))
	for _, table := range c.Tables {
		weights[table.ID()] = table.Weight
	}
	return weights
}

// Addresses lists where the nodes listen.
func Addresses(nodes []Node) []string {
	return names(nodes, func(n Node) string { return n.Address })
}

func shardOf(relay placement.Relay) partition.Shard { return relay.Shard }

func nodeName(n Node) string { return n.Name }

func find[T any](items []T, kind, name string, nameOf func(T) string) (T, error) {
	if i := slices.IndexFunc(items, func(item T) bool { return nameOf(item) == name }); i >= 0 {
		return items[i], nil
	}
	var none T
	return none, unknown(items, kind, name, nameOf)
}

func unknown[T any](items []T, kind, name string, nameOf func(T) string) error {
	return fmt.Errorf("the configuration has no %s %q: use %s, or add it", kind, name, oneOf(names(items, nameOf)))
}

func names[T any](items []T, nameOf func(T) string) []string {
	all := make([]string, len(items))
	for i, item := range items {
		all[i] = nameOf(item)
	}
	return all
}
