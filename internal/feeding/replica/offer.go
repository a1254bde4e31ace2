package replica

import (
	"maps"
	"math/bits"
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// Offer is what a node tells its peers about each copy; see wire.Offer.
// It is not changed once shared.
type Offer struct {
	// Feeds is the copies that the node can feed to other sites.
	Feeds Bitmap
	// Hears is the copies that the origin offers to this relay.
	Hears Bitmap
	// Congested is the copies that come to this relay over a congested connection, at any hop.
	Congested Bitmap
	hops      byModel[byte]
	ages      byModel[uint32]
}

// SetImport says that the node brings a partition into its region, after so many hops from the origin.
// The age of its frontier is in hundredths of the staleness target.
func (o *Offer) SetImport(id partition.CopyID, hops int, age uint32) {
	o.hops.put(id.Model, int(id.Partition), byte(hops))
	o.ages.put(id.Model, int(id.Partition), age)
}

// Hops returns what SetImport said, or zero.
func (o *Offer) Hops(id partition.CopyID) int { return int(o.hops.at(id.Model, int(id.Partition))) }

// Age returns what SetImport said, or zero.
func (o *Offer) Age(id partition.CopyID) uint32 { return o.ages.at(id.Model, int(id.Partition)) }

func offerFrom(message *wire.Offer) *Offer {
	o := &Offer{}
	for _, part := range append([]*wire.Offer{message}, message.Others...) {
		model := partition.Model(part.Model)
		o.Feeds.bits.setList(model, part.Feeds)
		o.Hears.bits.setList(model, part.Hears)
		o.Congested.bits.setList(model, part.Congested)
		o.hops.setList(model, part.Hops)
		o.ages.setList(model, part.Ages)
	}
	return o
}

// message is given the node's models, the base one first.
func (o *Offer) message(models []partition.Model) *wire.Offer {
	parts := make([]*wire.Offer, len(models))
	for i, model := range models {
		parts[i] = &wire.Offer{
			Model: string(model), Hops: o.hops.list(model), Ages: o.ages.list(model),
			Feeds: o.Feeds.bits.list(model), Hears: o.Hears.bits.list(model), Congested: o.Congested.bits.list(model),
		}
	}
	parts[0].Others = parts[1:]
	return parts[0]
}

func (o *Offer) equal(other *Offer) bool {
	return o.sameRoutes(other) && o.ages.equal(other.ages) && o.Congested.bits.equal(other.Congested.bits)
}

func (o *Offer) sameRoutes(other *Offer) bool {
	return o.Feeds.bits.equal(other.Feeds.bits) && o.Hears.bits.equal(other.Hears.bits) && o.hops.equal(other.hops)
}

// Imports reports whether the node brings a partition into its region.
func (o *Offer) Imports(id partition.CopyID) bool { return o.Hops(id) > 0 }

// AtWork reports whether a relay imports anything. One that is still catching up
// with its sibling does not, and so leaves it the share that it is feeding with.
func (o *Offer) AtWork() bool { return len(o.hops.base) > 0 || len(o.hops.others) > 0 }

// Detours reports whether it does so from another region, and so needs nothing from the origin.
func (o *Offer) Detours(id partition.CopyID) bool { return o.Hops(id) > 1 }

// byModel has a list for each model. Each counts as followed by zeros without end.
type byModel[T byte | uint32] struct {
	base   []T
	others map[partition.Model][]T
}

func (b *byModel[T]) list(model partition.Model) []T {
	if model == partition.BaseModel {
		return b.base
	}
	return b.others[model]
}

func (b *byModel[T]) setList(model partition.Model, list []T) {
	switch {
	case model == partition.BaseModel:
		b.base = list
	case len(list) == 0:
	case b.others == nil:
		b.others = map[partition.Model][]T{model: list}
	default:
		b.others[model] = list
	}
}

func (b *byModel[T]) at(model partition.Model, i int) T {
	if list := b.list(model); i < len(list) {
		return list[i]
	}
	return 0
}

func (b *byModel[T]) put(model partition.Model, i int, value T) {
	if value == 0 {
		return
	}
	list := b.list(model)
	list = append(list, make([]T, max(0, i+1-len(list)))...)
	list[i] = value
	b.setList(model, list)
}

func (b *byModel[T]) equal(other byModel[T]) bool {
	return slices.Equal(b.base, other.base) && maps.EqualFunc(b.others, other.others, slices.Equal)
}

// Bitmap is a set of copies, with a bit for each model and partition.
type Bitmap struct{ bits byModel[byte] }

// Has reports whether a copy is in the set.
func (b *Bitmap) Has(id partition.CopyID) bool {
	return b.bits.at(id.Model, int(id.Partition/8))>>(id.Partition%8)&1 == 1
}

// AddIf adds a copy, if the condition holds.
func (b *Bitmap) AddIf(condition bool, id partition.CopyID) {
	if condition {
		i := int(id.Partition / 8)
		b.bits.put(id.Model, i, b.bits.at(id.Model, i)|1<<(id.Partition%8))
	}
}

// Count returns the size of the set.
func (b *Bitmap) Count() int {
	count := countOnes(b.bits.base)
	for _, list := range b.bits.others {
		count += countOnes(list)
	}
	return count
}

func countOnes(list []byte) (count int) {
	for _, eight := range list {
		count += bits.OnesCount8(eight)
	}
	return count
}
