package scenario

import (
	"cmp"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"

	"go.yaml.in/yaml/v3"

	"github.com/larkfeed/freshet/lab/network"
)

// TrainingSite is where the trainer and the origin are.
const TrainingSite = "training"

var regionNames = []string{"europe", "asia", "america", "oceania", "africa", "arabia", "india", "andes"}

// Role is a node's part in the cluster, and the command that starts it.
type Role string

// The roles.
const (
	Origin Role = "origin"
	Relay  Role = "relay"
	Host   Role = "host"
)

// relaysOfShard is how many of a shard's hosts are relays, unless relays are dedicated.
const relaysOfShard = 2

// Node is one server. Names run origin-1, europe-relay-0-1 for the first relay of shard 0, and
// europe-host-0-1 for its first plain host. A dedicated relay has no shard, and a name like europe-relay-1.
type Node struct {
	Name, Site string
	Role       Role
	// Shard is which of how many Shards it holds. Both are zero for an origin node and a dedicated relay.
	Shard, Shards int
	// Alias is a second name, which several nodes share: europe-relay-1 is the first relay of every shard.
	// So that name takes one relay of every partition, whether or not relays are dedicated.
	Alias string
}

// Serves reports whether the node answers lookups.
func (n Node) Serves() bool { return n.Shards > 0 }

// servingNode returns a relay that serves, or a plain host. Those of a shard are each numbered from 1.
// After a change in the number of shards, names run like europe-host-0of3-1.
func (s Setting) servingNode(role Role, region string, shard, shards, number int) Node {
	label := strconv.Itoa(shard)
	if shards != s.Shards {
		label = fmt.Sprintf("%dof%d", shard, shards)
	}
	node := Node{Name: fmt.Sprintf("%s-%s-%s-%d", region, role, label, number), Site: region, Role: role, Shard: shard, Shards: shards}
	if role == Relay {
		node.Alias = fmt.Sprintf("%s-relay-%d", region, number)
	}
	return node
}

// RegionNames lists the regions.
func (s Setting) RegionNames() []string {
	return regionNames[:min(max(s.Regions, 0), len(regionNames))]
}

// Nodes lists the servers, each after those that feed it.
func (s Setting) Nodes() []Node {
	var nodes []Node
	for i := range s.Origins {
		nodes = append(nodes, originNode(i+1))
	}
	for _, region := range s.RegionNames() {
		nodes = append(nodes, s.relays(region)...)
		for shard := range s.Shards {
			for i := range s.plainHostsOfShard(region, shard) {
				nodes = append(nodes, s.servingNode(Host, region, shard, s.Shards, i+1))
			}
		}
	}
	return nodes
}

func (s Setting) relays(region string) []Node {
	var relays []Node
	if s.DedicatedRelays {
		for i := range s.Relays {
			relays = append(relays, Node{Name: fmt.Sprintf("%s-relay-%d", region, i+1), Site: region, Role: Relay})
		}
		return relays
	}
	for shard := range s.Shards {
		for i := range relaysOfShard {
			relays = append(relays, s.servingNode(Relay, region, shard, s.Shards, i+1))
		}
	}
	return relays
}

// PlainHosts returns how many of each shard's hosts in a region are not relays.
func (s Setting) PlainHosts(region string) int {
	copies := s.Copies[region]
	switch {
	case s.DedicatedRelays:
		return cmp.Or(copies, max(2, s.hostsNamed[region]))
	case copies == 0:
		return max(1, s.hostsNamed[region])
	}
	return copies - relaysOfShard
}

// plainHostsOfShard differs from PlainHosts only for the wide shard.
func (s Setting) plainHostsOfShard(region string, shard int) int {
	if region == regionNames[0] && shard == 0 {
		return max(s.WideShard, s.PlainHosts(region))
	}
	return s.PlainHosts(region)
}

var hostName = regexp.MustCompile(`^(\w+)-host-\d+-(\d+)$`)

// countHostsNamed returns how many plain hosts each region's shards need, for all that some faults name to exist.
func countHostsNamed(faults []Fault) map[string]int {
	counts := map[string]int{}
	for _, fault := range faults {
		for _, pattern := range fault.Nodes {
			if parts := hostName.FindStringSubmatch(pattern); parts != nil {
				number, _ := strconv.Atoi(parts[2])
				counts[parts[1]] = max(counts[parts[1]], number)
			}
		}
	}
	return counts
}

// checkCopies insists on a plain host in a run with faults, since in production most hosts are plain.
func (s Setting) checkCopies(faulty bool) error {
	for _, region := range s.RegionNames() {
		switch plain := s.PlainHosts(region); {
		case plain < 0:
			return fmt.Errorf("copies counts a shard's %d relays too: give %s at least that many, or have dedicated relays", relaysOfShard, region)
		case plain == 0 && faulty:
			return fmt.Errorf("a run with faults needs a plain host in each shard, and copies counts the shard's %d relays too: give %s at least %d", relaysOfShard, region, relaysOfShard+1)
		}
	}
	return nil
}

// Shape returns the cluster's numbers of Raft groups and of partitions. Every origin node must lead a group.
// With up to six origin nodes, they are Freshet's defaults.
func (s Setting) Shape() (groups, partitions int) {
	groups = cmp.Or(s.Groups, max(s.Origins, 6))
	return groups, cmp.Or(s.Partitions, 4*groups)
}

// Links lists both directions of every link.
func (s Setting) Links() []network.Link {
	var links []network.Link
	sites := append([]string{TrainingSite}, s.RegionNames()...)
	for i, from := range sites {
		for _, to := range sites[i+1:] {
			if link := (network.Link{From: from, To: to}); from == TrainingSite || s.Topology != Direct && s.width(link) > 0 {
				links = append(links, link, link.Reverse())
			}
		}
	}
	return links
}

// BudgetOf returns a link's budget in bits a real second.
func (s Setting) BudgetOf(link network.Link) float64 { return s.Budget() * s.width(link) }

// Budgets are in bits a real second.
type Budgets = map[network.Link]float64

// Budgets returns a multiple of some links' budgets.
func (s Setting) Budgets(links []network.Link, scale float64) Budgets {
	budgets := Budgets{}
	for _, link := range links {
		budgets[link] = scale * s.BudgetOf(link)
	}
	return budgets
}

func (s Setting) width(link network.Link) float64 {
	for _, name := range []string{link.String(), link.Reverse().String()} {
		if width, given := s.Widths[name]; given {
			return width
		}
	}
	return 1
}

// checkWidths refuses a name that is no link's, and a region with no link from the training site.
func (s Setting) checkWidths() error {
	even := s
	even.Widths = nil
	links := even.Links()
	for name, width := range s.Widths {
		i := slices.IndexFunc(links, func(link network.Link) bool { return link.String() == name })
		if i < 0 || width < 0 || width == 0 && (links[i].From == TrainingSite || links[i].To == TrainingSite) {
			return fmt.Errorf("widths: %q must be a link of this topology, and only one between regions may have no width", name)
		}
	}
	return nil
}

// Patterns matches names of nodes, such as europe-*, or of links, such as *>europe.
type Patterns []string

// UnmarshalYAML reads one pattern, or a list of them.
func (p *Patterns) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind == yaml.ScalarNode {
		*p = Patterns{node.Value}
		return nil
	}
	return node.Decode((*[]string)(p))
}

// Match reports whether any of the patterns matches a name.
func (p Patterns) Match(name string) bool {
	return slices.ContainsFunc(p, func(pattern string) bool {
		matched, _ := path.Match(pattern, name) // a malformed pattern matches nothing, which Fault.check refuses
		return matched
	})
}

// MatchNode reports whether any of the patterns matches a node's name or its alias.
func (p Patterns) MatchNode(node Node) bool {
	return p.Match(node.Name) || node.Alias != "" && p.Match(node.Alias)
}
