package relay

import (
	"fmt"
	"slices"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/network/link"
	"github.com/larkfeed/freshet/internal/node/config"
)

// partitionsToHold returns what the relay's file gives it, and what either recorded list does.
// A relay that none of those has keeps what it holds, since it may be serving that.
func (r *relay) partitionsToHold(cluster *config.Config, membership placement.Membership) []partition.ID {
	lists := []placement.List{membership.Relays, membership.Other}
	if _, region, err := cluster.Relay(r.self.Name); err == nil {
		lists = append(lists, region.Relays)
	}
	var held []partition.ID
	for _, list := range lists {
		held = append(held, list.Held(cluster.Shape(), r.self.Name)...)
	}
	if len(held) == 0 {
		return r.node.Holds()
	}
	if r.self.Serves { // whatever the lists have come to say, until it restarts
		held = append(held, r.self.Shard.Partitions(cluster.Partitions)...)
	}
	slices.Sort(held)
	return slices.Compact(held)
}

// peers lists whom the relay dials: every origin node, and the relays of its own and
// linked regions that hold any of its partitions. With 24 shards that is 2 in each region, and not 48.
//
// Of two listed relays, the one with the lower name dials. Nobody dials a relay that is
// not listed, so that one dials its own region's, which feed it unless it has been removed.
func (r *relay) peers(cluster *config.Config, recorded *catalog.Catalog, partitions []partition.ID) []link.Remote {
	var peers []link.Remote
	for _, node := range cluster.Origin.Nodes {
		peers = append(peers, link.Remote{Name: node.Name, Site: cluster.Origin.Site, Address: node.Address})
	}
	listed, budgets := cluster.Membership(recorded, r.region).Everyone().Has(r.self.Name), cluster.Budgets(r.region)
	for _, region := range cluster.RegionNames() {
		_, linked := budgets[region]
		local := region == r.region
		for _, other := range cluster.Membership(recorded, region).RelaysOf(cluster.Shape(), partitions) {
			if listed && (local || linked) && r.self.Name < other.Name || !listed && local {
				peers = append(peers, link.Remote{Name: other.Name, Site: region, Address: other.Address})
			}
		}
	}
	return peers
}

// callers counts the relays of each region that dial this one, by the rule of peers.
func (r *relay) callers(cluster *config.Config, recorded *catalog.Catalog, partitions []partition.ID) map[string]int {
	callers := map[string]int{}
	for _, region := range cluster.RegionNames() {
		for _, other := range cluster.Membership(recorded, region).RelaysOf(cluster.Shape(), partitions) {
			if other.Name < r.self.Name {
				callers[region]++
			}
		}
	}
	return callers
}

// outdated says whether the relay's own entry has changed in a way that takes a restart.
func (r *relay) outdated(cluster *config.Config) error {
	entry, _, err := cluster.Relay(r.self.Name)
	switch {
	case err != nil:
		return nil // it is being removed, which status shows
	case entry.Address != r.self.Address:
		return fmt.Errorf("its file has moved it to %s: stop it, and start it there", entry.Address)
	case entry.Serves != r.self.Serves || entry.Serves && entry.Shard != r.self.Shard:
		return errServesOther
	}
	return nil
}

// misplaced says whether the origin has the relay at another address than its own.
func (r *relay) misplaced() error {
	if !r.node.Replica.Misplaced(r.node.Replica.Options().Self) {
		return nil
	}
	membership, _ := r.node.Replica.Catalog().Membership(r.region)
	everyone := membership.Everyone()
	at := everyone.Index(r.self.Name)
	if at < 0 || membership.Goal().HasAt(r.self.Name, r.self.Address) {
		return fmt.Errorf("it imports nothing until its move to %s is confirmed", r.self.Address)
	}
	return fmt.Errorf("it imports nothing: the origin has it at %s, not %s. If another process is there, stop this one. "+
		"If its region reaches this one there, restart it with %[1]s in its own file. Otherwise correct the origin's files", everyone[at].Address, r.self.Address)
}
