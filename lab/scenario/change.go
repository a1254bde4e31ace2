package scenario

import (
	"errors"
	"fmt"
	"slices"
)

// An operator's changes to a region while it serves. Each lasts until it is done. Chaos does not draw them.
const (
	// AddRelay gives the shard of each relay that it names one more, on a new machine.
	AddRelay Kind = "add-relay"
	// RemoveRelay takes running relays out of the configuration, and then stops them.
	RemoveRelay Kind = "remove-relay"
	// ReplaceRelay kills relays for good, and a while later lists new ones in their place.
	ReplaceRelay Kind = "replace-relay"
	// Reshard starts relays and hosts for another number of shards, and then removes the nodes that it names.
	Reshard Kind = "reshard"
)

var changeKinds = []Kind{AddRelay, RemoveRelay, ReplaceRelay, Reshard, AddOrigins, Drain}

// Changes reports whether the fault changes which nodes a region or the origin has.
func (k Kind) Changes() bool { return slices.Contains(changeKinds, k) }

// membership follows which nodes the cluster has as a timeline goes on.
type membership struct {
	Setting
	present []Node
	ever    []Node // names are never used twice
}

// apply works out which nodes join and leave in a change.
func (m *membership) apply(f *Fault) error {
	named := slices.DeleteFunc(slices.Clone(m.present), func(node Node) bool { return !f.Nodes.MatchNode(node) })
	if f.Do.MovesGroups() {
		return m.changeOrigin(f, named)
	}
	if len(named) == 0 || m.DedicatedRelays {
		return errors.New("it needs relays that serve, and must name some")
	}
	if f.Do == Reshard {
		if err := m.reshard(f, named); err != nil {
			return err
		}
	} else if err := m.changeRelays(f, named); err != nil {
		return err
	}
	m.present = slices.DeleteFunc(append(m.present, f.Joining...), func(node Node) bool { return slices.Contains(f.Leaving, node) })
	return nil
}

func (m *membership) changeRelays(f *Fault, named []Node) error {
	for _, relay := range named {
		if relay.Role != Relay {
			return fmt.Errorf("%s is not a relay", relay.Name)
		}
		if f.Do != AddRelay {
			f.Leaving = append(f.Leaving, relay)
		}
		if f.Do != RemoveRelay {
			f.Joining = append(f.Joining, m.newNode(Relay, relay.Site, relay.Shard, relay.Shards))
		}
	}
	return nil
}

func (m *membership) reshard(f *Fault, named []Node) error {
	region := named[0].Site
	whole := slices.DeleteFunc(slices.Clone(m.present), func(node Node) bool { return node.Site != region })
	if region == TrainingSite || !slices.Equal(named, whole) {
		return errors.New("name all the nodes of one region, such as europe-*")
	}
	if f.Shards < 1 || f.Shards == named[0].Shards {
		return errors.New("shards: give the new number of shards")
	}
	f.Leaving = named
	for shard := range f.Shards {
		for range relaysOfShard {
			f.Joining = append(f.Joining, m.newNode(Relay, region, shard, f.Shards))
		}
		for range m.plainHostsOfShard(region, shard) {
			f.Joining = append(f.Joining, m.newNode(Host, region, shard, f.Shards))
		}
	}
	return nil
}

// newNode returns a node with the next number that is free in its shard.
func (m *membership) newNode(role Role, region string, shard, shards int) Node {
	for number := 1; ; number++ {
		node := m.servingNode(role, region, shard, shards, number)
		if !slices.Contains(m.ever, node) {
			m.ever = append(m.ever, node)
			return node
		}
	}
}

// Joining lists the nodes that some faults add to the cluster.
func Joining(faults []Fault) []Node {
	var nodes []Node
	for _, fault := range faults {
		nodes = append(nodes, fault.Joining...)
	}
	return nodes
}
