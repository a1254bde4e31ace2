package importer

import (
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/share"
	"github.com/larkfeed/freshet/internal/model/catalog"
)

// mayImport reports whether the relay is one of the partition's importers. One that
// is joining, leaving or not listed only copies the partition from the other relays.
func (c *relayCopy) mayImport() bool {
	return slices.Contains(c.Holders().Importers, c.Options.Self.Name)
}

// followCatalog runs before the relay takes in the rows that came with a new catalog. One that is leaving must stop
// importing there and then, and not on its next tick: restarted hosts rely on it. See rule 1 in model/placement/change.go.
func (n *Node) followCatalog(recorded *catalog.Catalog) {
	for base := range n.Copies {
		base.Lock()
		if in := base.RemoteInbound(); in != nil && !base.Policy.(*relayCopy).mayImport() {
			in.Unsubscribe()
		}
		base.Unlock()
	}
	region := n.options.Self.Site
	if membership, known := recorded.Membership(region); known && slices.Contains(n.options.MeshRegions, region) {
		n.Loans.SetDivision(share.Divide(membership, n.options.Shape()))
	}
}
