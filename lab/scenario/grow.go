package scenario

import (
	"errors"
	"fmt"
	"slices"
)

// An operator's changes to the origin while it works. Each lasts until it is done.
const (
	// AddOrigins lists and starts some more origin nodes, and runs `freshet rebalance`.
	AddOrigins Kind = "add-origins"
	// Drain runs `freshet drain` on some origin nodes, and then stops them and takes them out of the configuration.
	Drain Kind = "drain"
)

// MovesGroups reports whether the fault changes which nodes the origin has.
func (k Kind) MovesGroups() bool { return k == AddOrigins || k == Drain }

func originNode(number int) Node {
	return Node{Name: fmt.Sprintf("origin-%d", number), Site: TrainingSite, Role: Origin}
}

func countOrigins(nodes []Node) (count int) {
	for _, node := range nodes {
		if node.Role == Origin {
			count++
		}
	}
	return count
}

func (m *membership) changeOrigin(f *Fault, named []Node) error {
	if f.Do == Drain {
		if countOrigins(named) < len(named) || countOrigins(m.present)-len(named) < 3 {
			return errors.New("name only origin nodes, and leave at least three")
		}
		f.Leaving = named
		m.present = slices.DeleteFunc(m.present, func(node Node) bool { return slices.Contains(named, node) })
		return nil
	}
	if f.Count < 1 {
		return errors.New("count: say how many nodes are added")
	}
	for range f.Count {
		node := originNode(countOrigins(m.ever) + 1)
		m.ever = append(m.ever, node)
		m.present = append(m.present, node)
		f.Joining = append(f.Joining, node)
	}
	return nil
}
