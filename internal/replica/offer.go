package replica

import (
	"bytes"
	"math/bits"

	"github.com/larkfeed/freshet/internal/partition"
	"github.com/larkfeed/freshet/internal/wire"
)

// offer is what a node tells its peers about each partition; see wire.Offer.
// It is not changed once shared.
type offer struct{ feeds, imports, detours bitmap }

func offerFrom(message *wire.Offer) *offer {
	return &offer{feeds: message.Feeds, imports: message.Imports, detours: message.Detours}
}

func (o *offer) message() *wire.Offer {
	return &wire.Offer{Feeds: o.feeds, Imports: o.imports, Detours: o.detours}
}

func (o *offer) equal(other *offer) bool {
	return bytes.Equal(o.feeds, other.feeds) && bytes.Equal(o.imports, other.imports) && bytes.Equal(o.detours, other.detours)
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
