package replica

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// offer is what a node tells its peers about each partition; see wire.Offer.
// It is not changed once shared.
type offer struct {
	feeds bitmap
	hears bitmap
	hops  []byte
	ages  []uint32
}

func offerFrom(message *wire.Offer) *offer {
	return &offer{feeds: message.Feeds, hears: message.Hears, hops: message.Hops, ages: message.Ages}
}

func (o *offer) message() *wire.Offer {
	return &wire.Offer{Feeds: o.feeds, Hears: o.hears, Hops: o.hops, Ages: o.ages}
}

func (o *offer) equal(other *offer) bool {
	return o.sameRoutes(other) && slices.Equal(o.ages, other.ages)
}

func (o *offer) sameRoutes(other *offer) bool {
	return bytes.Equal(o.feeds, other.feeds) && bytes.Equal(o.hears, other.hears) && bytes.Equal(o.hops, other.hops)
}

// imports reports whether the node brings a partition into its region.
func (o *offer) imports(p partition.ID) bool { return at(o.hops, p) > 0 }

// atWork reports whether a relay imports anything. One that is still drawing level
// with its sibling does not, and so leaves it the share that it is feeding with.
func (o *offer) atWork() bool { return len(o.hops) > 0 }

// detours reports whether it does so from another region, and so needs nothing from the origin.
func (o *offer) detours(p partition.ID) bool { return at(o.hops, p) > 1 }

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

// bitmap is a set of partitions.
type bitmap []byte

func (b bitmap) has(p partition.ID) bool { return int(p/8) < len(b) && b[p/8]>>(p%8)&1 == 1 }

func (b *bitmap) addIf(condition bool, p partition.ID) {
	if !condition {
		return
	}
	for int(p/8) >= len(*b) {
		*b = append(*b, 0)
	}
	(*b)[p/8] |= 1 << (p % 8)
}

func (b bitmap) count() (n int) {
	for _, eight := range b {
		n += bits.OnesCount8(eight)
	}
	return n
}
