package host

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/feeding/serving"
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

// A host that has had none of its relays for orphanedAfter also connects to standIns relays of other
// shards. It takes no rows from them. They list it, so that readers find it for as long as it can answer.
const (
	orphanedAfter = time.Second
	standIns      = 2
	// standInTimeout is how long it tries those before it chooses others.
	standInTimeout = 5 * time.Second
)

// followRelays keeps the host connected to the relays of its shard until ctx ends.
func (h *host) followRelays(ctx context.Context, node *regional.Node) {
	var recorded *catalog.Catalog
	var described *freshetv1.DescribeResponse
	var own, others, dialled []link.Remote
	fedAt, choseAt := clock.Now(), time.Duration(0)
	for running := true; running; running = clock.Sleep(ctx, followRelaysEvery) {
		now, peers := clock.Now(), node.Replica.Peers()
		newRecorded, newDescribed := node.Replica.Catalog(), h.directory.description.Load()
		hasNews := recorded != nil && newRecorded.Revision != recorded.Revision
		if newRecorded != recorded || newDescribed != described {
			recorded, described = newRecorded, newDescribed
			own = relaysToDial(h.options.Shard, recorded, described)
			h.ownRelays.Store(new(own))
		}
		var connected placement.List
		for _, peer := range peers {
			if h.isOwnRelay(peer.Remote.Name) {
				connected = append(connected, placement.Relay{Name: peer.Remote.Name, Address: peer.Remote.Address})
			}
		}
		membership, _ := recorded.Membership(described.Site)
		refusal := node.Ready()
		isFed, isReady := len(connected) > 0, refusal == nil
		isMisled := h.directory.moves.observe(membership, connected, isReady)
		// Relays that were all replaced or moved while the host was away cannot tell it so. Any other relay can.
		// Nor can those that were replaced while they were cut off, whose rows are then past the bound.
		notReady, known := errors.AsType[*serving.NotReady](refusal)
		isPastBound := known && notReady.Age > cmp.Or(node.Replica.Bound(notReady.Copy.Model), catalog.Forever)
		if hasNews || !isFed || isMisled || isPastBound || !isReady && len(connected) < len(own) {
			h.directory.askSoon()
		}
		switch {
		case isFed:
			fedAt, others = now, nil
		case now-fedAt > orphanedAfter && len(peers) == 0 && (others == nil || now-choseAt > standInTimeout):
			others, choseAt = h.chooseStandIns(described), now
		}
		others = slices.DeleteFunc(others, func(relay link.Remote) bool { return h.isOwnRelay(relay.Name) })
		if wanted := slices.Concat(own, others); !slices.Equal(wanted, dialled) {
			dialled = wanted
			node.Exchange.SetPeers(wanted)
		}
	}
}

// isOwnRelay reports whether a relay holds any of the host's partitions.
func (h *host) isOwnRelay(name string) bool {
	own := h.ownRelays.Load()
	return own != nil && slices.ContainsFunc(*own, func(relay link.Remote) bool { return relay.Name == name })
}

func (h *host) chooseStandIns(described *freshetv1.DescribeResponse) (chosen []link.Remote) {
	for _, i := range rand.Perm(len(described.Relays)) {
		if relay := described.Relays[i]; len(chosen) < standIns && !h.isOwnRelay(relay.Name) {
			chosen = append(chosen, link.Remote{Name: relay.Name, Site: described.Site, Address: relay.Address})
		}
	}
	return chosen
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
