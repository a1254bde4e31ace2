package replica

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// Offer is what a node tells its peers about each partition; see wire.Offer.
// It is not changed once shared.
type Offer struct {
	// Feeds is the partitions that the node can feed to other sites.
	Feeds Bitmap
	// Hears is the partitions that the origin offers to this relay.
	Hears Bitmap
	// Congested is the partitions that come to this relay over a congested connection, at any hop.
	Congested Bitmap
	hops      []byte
	ages      []uint32
}

// SetImport says that the node brings a partition into its region, after so many hops from the origin.
// The age of its frontier is in hundredths of the staleness target.
func (o *Offer) SetImport(p partition.ID, hops int, age uint32) {
	put(&o.hops, p, byte(hops))
	put(&o.ages, p, age)
}

// Hops returns what SetImport said, or zero.
func (o *Offer) Hops(p partition.ID) int { return int(at(o.hops, p)) }

// Age returns what SetImport said, or zero.
func (o *Offer) Age(p partition.ID) uint32 { return at(o.ages, p) }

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
func (o *Offer) Imports(p partition.ID) bool { return at(o.hops, p) > 0 }

// AtWork reports whether a relay imports anything. One that is still catching up
// with its sibling does not, and so leaves it the share that it is feeding with.
func (o *Offer) AtWork() bool { return len(o.hops) > 0 }

// Detours reports whether it does so from another region, and so needs nothing from the origin.
func (o *Offer) Detours(p partition.ID) bool { return at(o.hops, p) > 1 }

// at and put treat a list as followed by zeros without end.
func at[T byte | uint32](list []T, p partition.ID) T {
	if int(p) < len(list) {
		return list[p]
	}
	return 0
}

func put[T byte | uint32](list *[]T, p partition.ID, value T) {
	if value != 0 {
		*list = append(*list, make([]T, max(0, int(p)+1-len(*list)))...)
		(*list)[p] = value
	}
}

// Bitmap is a set of partitions.
type Bitmap []byte

// Has reports whether a partition is in the set.
func (b Bitmap) Has(p partition.ID) bool { return int(p/8) < len(b) && b[p/8]>>(p%8)&1 == 1 }

// AddIf adds a partition, if the condition holds.
func (b *Bitmap) AddIf(condition bool, p partition.ID) {
	if !condition {
		return
	}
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
