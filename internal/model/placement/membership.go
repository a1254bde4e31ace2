package placement

import (
	"slices"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// Stage is how far a change of a region's relays has come. The origin records each step; see [Membership.Advance].
//
//	Settled ──► Announced ──► Joining ──► Leaving ──► Settled
//	            └─ the old list imports ─┘└─ the new list imports ─┘
type Stage uint8

// The stages of a change.
const (
	// Settled is a region with one list of relays.
	Settled Stage = iota
	// Announced has a new list beside the old. It lasts until every Raft group has logged that.
	Announced
	// Joining lasts until the new relays have copied their rows from the old, and the old know of them.
	Joining
	// Leaving has the new list import. The old relays still pass on what they have.
	Leaving
)

// Membership is what the origin has recorded of one region's relays. It is never changed once shared.
type Membership struct {
	// Relays are those that may import.
	Relays List
	Change
}

// Change is the rest of a Membership. It is zero for a region whose relays have never changed.
type Change struct {
	Stage Stage `json:",omitzero"`
	// Other is the list that may not import: the new one until the stage is Leaving, and then the old.
	Other List `json:",omitzero"`
	// Since is the revision of the catalog at which the stage began.
	Since uint64 `json:",omitzero"`
	// TookOver is the revision at which the present Relays began to import.
	TookOver uint64 `json:",omitzero"`
}

// Equal reports whether two changes are the same in every way.
func (c Change) Equal(other Change) bool {
	return c.Stage == other.Stage && c.Since == other.Since && c.TookOver == other.TookOver &&
		slices.Equal(c.Other, other.Other)
}

// Goal returns the list that will remain when the change is over.
func (m Membership) Goal() List {
	if m.Stage == Announced || m.Stage == Joining {
		return m.Other
	}
	return m.Relays
}

// Outset returns the list that was there before the change began.
func (m Membership) Outset() List {
	if m.Stage == Leaving {
		return m.Other
	}
	return m.Relays
}

// Within reports whether a list has every relay of both lists, at the same address.
func (m Membership) Within(list List) bool {
	return !slices.ContainsFunc(slices.Concat(m.Relays, m.Other), func(relay Relay) bool { return !list.HasAt(relay.Name, relay.Address) })
}

// Everyone returns the relays of both lists, each once, and first those that may import.
func (m Membership) Everyone() List { return m.Relays.With(m.Other) }

// RelaysOf returns the relays of both lists that hold any of some partitions.
func (m Membership) RelaysOf(shape partition.Shape, partitions []partition.ID) List {
	var relays List
	for _, list := range []List{m.Relays, m.Other} {
		holders := list.Holders(shape)
		for _, p := range partitions {
			relays = relays.With(holders[p])
		}
	}
	return relays
}

// WithAddressesOf returns the membership with the addresses of another list, where that has the relay.
// A node dials those in its own file, which may be newer than its catalog. A relay's own entry must have the recorded address, or it imports nothing.
func (m Membership) WithAddressesOf(preferred List) Membership {
	m.Relays, m.Other = slices.Clone(m.Relays), slices.Clone(m.Other)
	for _, list := range []List{m.Relays, m.Other} {
		for i, relay := range list {
			if at := preferred.Index(relay.Name); at >= 0 {
				list[i].Address = preferred[at].Address
			}
		}
	}
	return m
}

// With returns the list, followed by those of some other relays that it lacks.
func (l List) With(others List) List { return slices.Concat(l, others.Without(l)) }

// Without returns the relays of the list that another does not name.
func (l List) Without(others List) List {
	return slices.DeleteFunc(slices.Clone(l), func(relay Relay) bool { return others.Has(relay.Name) })
}

// Holders is a region's relays of one partition.
type Holders struct {
	// Importers may bring the partition into the region. The first is preferred.
	Importers []string
	// All has the importers, and then the relays that are joining or leaving.
	All []string
}

// Holders returns the relays of each partition.
func (m Membership) Holders(shape partition.Shape) []Holders {
	importers, others := m.Relays.Holders(shape), m.Other.Holders(shape)
	holders := make([]Holders, shape.Partitions)
	for _, p := range partition.All(shape.Partitions) {
		holders[p] = Holders{Importers: importers[p].Names(), All: importers[p].With(others[p]).Names()}
	}
	return holders
}
