package replica

import (
	"maps"
	"slices"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/placement"
)

// endFeedsToLeavingRelays stops feeding the relays of other sites from which a new catalog takes the job of importing.
// They would discard every row that came after that catalog, and this node would have lost those rows' bases. See importer/handover.go.
func (n *Node) endFeedsToLeavingRelays(recorded *catalog.Catalog) {
	for _, site := range slices.Sorted(maps.Keys(recorded.Changes)) {
		membership, _ := recorded.Membership(site)
		if membership.Stage != placement.Leaving {
			continue
		}
		holders := membership.Holders(n.options.Shape())
		for c := range n.Copies {
			c.Lock()
			c.EndOutboundIf(func(out *Outbound) bool {
				return out.Region != nil && out.Region.Site == site && !slices.Contains(holders[c.ID.Partition].Importers, out.Peer.Remote.Name)
			})
			c.Unlock()
		}
	}
}

// Catalog returns the last catalog that the peer has sent down, or nil.
func (p *Peer) Catalog() *catalog.Catalog { return p.catalog.Load() }
