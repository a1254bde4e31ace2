package host

import (
	"context"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/network/link"
	"github.com/larkfeed/freshet/internal/node/config"
	"github.com/larkfeed/freshet/internal/node/regional"
)

// followRelaysEvery is how often a host looks for news of its relays.
const followRelaysEvery = 250 * time.Millisecond

// followRelays keeps the host connected to the relays of its shard until ctx ends.
func (h *host) followRelays(ctx context.Context, node *regional.Node) {
	var recorded *catalog.Catalog
	var described *freshetv1.DescribeResponse
	for running := true; running; running = clock.Sleep(ctx, followRelaysEvery) {
		newRecorded, newDescribed := node.Replica.Catalog(), h.directory.description.Load()
		// Relays that were all replaced while the host was away cannot tell it so. Any other relay can.
		if recorded != nil && newRecorded.Revision != recorded.Revision || len(node.Replica.Peers()) == 0 {
			h.directory.askSoon()
		}
		if newRecorded != recorded || newDescribed != described {
			recorded, described = newRecorded, newDescribed
			node.Exchange.SetPeers(relaysToDial(h.options.Shard, recorded, described))
		}
	}
}

// describesAllRelays reports whether a description has every relay of its region that a catalog has.
func describesAllRelays(described *freshetv1.DescribeResponse, recorded *catalog.Catalog) bool {
	membership, _ := recorded.Membership(described.Site)
	return len(membership.Everyone().Without(config.DescribedMembership(described).Everyone())) == 0
}

// relaysToDial lists the relays that hold any of a shard's partitions. Only the catalog says whom the host takes
// rows from. The description may be newer, so its relays are dialled too: each begins by sending its catalog.
func relaysToDial(shard partition.Shard, recorded *catalog.Catalog, described *freshetv1.DescribeResponse) []link.Remote {
	shape := partition.Shape{Partitions: int(described.Partitions), Groups: int(described.Groups)}
	hinted := config.DescribedMembership(described)
	membership, _ := recorded.Membership(described.Site)
	partitions := shard.Partitions(shape.Partitions)
	relays := membership.WithAddressesOf(hinted.Everyone()).RelaysOf(shape, partitions)
	relays = relays.With(placement.Membership{Relays: hinted.Relays}.RelaysOf(shape, partitions))
	remotes := make([]link.Remote, len(relays))
	for i, relay := range relays {
		remotes[i] = link.Remote{Name: relay.Name, Site: described.Site, Address: relay.Address}
	}
	return remotes
}
