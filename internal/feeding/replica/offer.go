package replica

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// Offer is what a node tells its peers about each copy; see wire.Offer.
// It has room only for the first release, so a copy of any other is never offered.
// It is not changed once shared.
type Offer struct {
	// Feeds is the copies that the node can feed to other sites.
	Feeds Bitmap
	// Hears is the copies that the origin offers to this relay.
	Hears Bitmap
	// Congested is the copies that come to this relay over a congested connection, at any hop.
	Congested Bitmap
	hops      []byte
	ages      []uint32
}

// SetImport says that the node brings a partition into its region, after so many hops from the origin.
// The age of its frontier is in hundredths of the staleness target.
func (o *Offer) SetImport(id partition.CopyID, hops int, age uint32) {
	put(&o.hops, id, byte(hops))
	put(&o.ages, id, age)
}

// Hops returns what SetImport said, or zero.
func (o *Offer) Hops(id partition.CopyID) int { return int(at(o.hops, id)) }

// Age returns what SetImport said, or zero.
func (o *Offer) Age(id partition.CopyID) uint32 { return at(o.ages, id) }

func offerFrom(message *wire.Offer) *Offer {
	return &Offer{Feeds: message.Feeds, Hears: message.Hears, Congested: message.Congested, hops: message.Hops, ages: message.Ages}
}

func (o *Offer) message() *wire.Offer {
	return &wire.Offer{Feeds: o.Feeds, Hears: o.Hears, Congested: o.Congested, Hops: o.hops, Ages: o.ages}
}

func (o *Offer) equal(other *Offer) bool {
	return o.sameRoutes(other) && slices.Equal(o.ages, other.ages) && bytes.Equal(o.Congested, other.Congested)
}

func (o *Offer) sameRoutes(other *Offer) bool {
	return bytes.Equal(o.Feeds, other.Feeds) && bytes.Equal(o.Hears, other.Hears) && bytes.Equal(o.hops, other.hops)
}

// Imports reports whether the node brings a partition into its region.
func (o *Offer) Imports(id partition.CopyID) bool { return at(o.hops, id) > 0 }

// AtWork reports whether a relay imports anything. One that is still catching up
// with its sibling does not, and so leaves it the share that it is feeding with.
func (o *Offer) AtWork() bool { return len(o.hops) > 0 }

// Detours reports whether it does so from another region, and so needs nothing from the origin.
func (o *Offer) Detours(id partition.CopyID) bool { return at(o.hops, id) > 1 }

// at and put treat a list as followed by zeros without end.
func at[T byte | uint32](list []T, id partition.CopyID) T {
	if id.Model == partition.BaseModel && int(id.Partition) < len(list) {
		return list[id.Partition]
	}
	return 0
}

func put[T byte | uint32](list *[]T, id partition.CopyID, value T) {
	if id.Model == partition.BaseModel && value != 0 {
		*list = append(*list, make([]T, max(0, int(id.Partition)+1-len(*list)))...)
		(*list)[id.Partition] = value
	}
}

// Bitmap is a set of copies of the first release, with a bit for each partition.
type Bitmap []byte

// Has reports whether a copy is in the set.
func (b Bitmap) Has(id partition.CopyID) bool {
	if id.Model != partition.BaseModel {
		return false
	}
	p := id.Partition
	return int(p/8) < len(b) && b[p/8]>>(p%8)&1 == 1
}

// AddIf adds a copy of the first release, if the condition holds.
func (b *Bitmap) AddIf(condition bool, id partition.CopyID) {
	if !condition || id.Model != partition.BaseModel {
		return
	}
	p := id.Partition
	for int(p/8) >= len(*b) {
		*b = append(*b, 0)
	}
	(*b)[p/8] |= 1 << (p % 8)
}

// Count returns the size of the set.
func (b Bitmap) Count() (n int) {
	for _, eight := range b {
		n += bits.OnesCount8(eight)
	}
	return n
}
