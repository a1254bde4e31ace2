package scenario

import (
	"cmp"
	"fmt"
	"path"
	"slices"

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

// Node is one server. Names run origin-1, europe-relay-1, and europe-host-0-1 for
// the first host of shard 0.
type Node struct {
	Name, Site string
	Role       Role
	Shard      int // of a host
}

// RegionNames lists the regions.
func (s Setting) RegionNames() []string {
	return regionNames[:min(max(s.Regions, 0), len(regionNames))]
}

// Nodes lists the servers, each after those that feed it.
func (s Setting) Nodes() []Node {
	var nodes []Node
	for i := range s.Origins {
		nodes = append(nodes, Node{Name: fmt.Sprintf("origin-%d", i+1), Site: TrainingSite, Role: Origin})
	}
	for _, region := range s.RegionNames() {
		for i := range s.Relays {
			nodes = append(nodes, Node{Name: fmt.Sprintf("%s-relay-%d", region, i+1), Site: region, Role: Relay})
		}
		for shard := range s.Shards {
			for i := range cmp.Or(s.Copies[region], 2) {
				nodes = append(nodes, Node{Name: fmt.Sprintf("%s-host-%d-%d", region, shard, i+1), Site: region, Role: Host, Shard: shard})
			}
		}
	}
	return nodes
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
