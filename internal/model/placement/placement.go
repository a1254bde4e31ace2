// Package placement says which of a region's relays hold each partition, and
// which of those is preferred for bringing it into the region.
//
// A relay with a shard holds that shard's partitions, as a host of the shard does. The relays
// without one divide all the partitions among themselves, two to a partition. A region
// may have both kinds, and shards of different counts, so a partition can have more than two relays.
//
// Every answer is arithmetic on the list of relays, so nodes that have the same list agree.
package placement

import (
	"slices"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// Relay is one of a region's relays. Its name is its identity, but a new address takes a change of relays; see change.go.
type Relay struct {
	Name, Address string
	// Shard is the part of the model that it holds. It is zero if the relay has none.
	Shard partition.Shard `json:",omitzero"`
	// Serves says that it answers lookups for its shard.
	Serves bool `json:",omitzero"`
}

// HasShard reports whether the relay holds one shard, and not a part of every shard.
func (r Relay) HasShard() bool { return r.Shard.Count > 0 }

// List is a region's relays, in the order of the configuration.
type List []Relay

// Names returns the relays' names, in order.
func (l List) Names() []string {
	names := make([]string, len(l))
	for i, relay := range l {
		names[i] = relay.Name
	}
	return names
}

// Dedicated reports whether none of the relays has a shard.
func (l List) Dedicated() bool { return !slices.ContainsFunc(l, Relay.HasShard) }

// Index returns where the named relay is in the list, or -1.
func (l List) Index(name string) int {
	return slices.IndexFunc(l, func(relay Relay) bool { return relay.Name == name })
}

// Has reports whether the named relay is in the list.
func (l List) Has(name string) bool { return l.Index(name) >= 0 }

// HasAt reports whether the named relay is in the list, at an address.
func (l List) HasAt(name, address string) bool {
	return slices.ContainsFunc(l, func(relay Relay) bool { return relay.Name == name && relay.Address == address })
}

// Holders returns the relays of each partition, the preferred one first.
//
// Relays that have the same shard, or none, form a set. A partition's holders come set by set, in
// the order in which the sets first appear. So relays that are appended for new shards take over nothing.
func (l List) Holders(shape partition.Shape) []List {
	holders := make([]List, shape.Partitions)
	for _, set := range l.sets() {
		if set[0].HasShard() {
			set.holdShard(shape, holders)
		} else {
			set.holdInPairs(shape, holders)
		}
	}
	return holders
}

// holdShard gives every partition of a shard to all of its relays. They take turns at being
// preferred, through one Raft group after another. That evens out both the whole shard and
// each group's part of it, which matters because a group's leader has only its own share of a link.
func (l List) holdShard(shape partition.Shape, holders []List) {
	partitions := l[0].Shard.Partitions(shape.Partitions)
	slices.SortStableFunc(partitions, func(a, b partition.ID) int { return a.Group(shape.Groups) - b.Group(shape.Groups) })
	for turn, p := range partitions {
		first := turn % len(l)
		holders[p] = slices.Concat(holders[p], l[first:], l[:first])
	}
}

// holdInPairs gives each partition to two neighbours in the list.
func (l List) holdInPairs(shape partition.Shape, holders []List) {
	for _, p := range partition.All(shape.Partitions) {
		pair := p.Relays(shape.Groups, len(l))
		holders[p] = append(holders[p], l[pair[0]])
		if len(l) > 1 {
			holders[p] = append(holders[p], l[pair[1]])
		}
	}
}

// sets divides the list into the relays that have the same shard, or none.
func (l List) sets() []List {
	var sets []List
	for _, relay := range l {
		i := slices.IndexFunc(sets, func(set List) bool { return set[0].Shard == relay.Shard })
		if i < 0 {
			sets = append(sets, List{relay})
		} else {
			sets[i] = append(sets[i], relay)
		}
	}
	return sets
}

// Held lists the partitions that the named relay holds.
func (l List) Held(shape partition.Shape, name string) []partition.ID {
	var held []partition.ID
	for p, holders := range l.Holders(shape) {
		if holders.Has(name) {
			held = append(held, partition.ID(p))
		}
	}
	return held
}

// Predecessors names, for each relay, the one whose partitions it is first in line to take over.
// A relay that is alone in its set has none, which is "".
func (l List) Predecessors() map[string]string {
	predecessors := map[string]string{}
	for _, set := range l.sets() {
		if len(set) == 1 {
			predecessors[set[0].Name] = ""
			continue
		}
		for i, relay := range set {
			predecessors[set[(i+1)%len(set)].Name] = relay.Name
		}
	}
	return predecessors
}
