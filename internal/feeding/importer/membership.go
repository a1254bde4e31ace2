package importer

import (
	"slices"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/share"
	"github.com/larkfeed/freshet/internal/model/catalog"
)

// mayImport reports whether the relay is one of the partition's importers. One that
// is joining, leaving, misplaced or not listed only copies the partition from the other relays.
func (c *relayCopy) mayImport() bool {
	return slices.Contains(c.Holders().Importers, c.Options.Self.Name) && !c.Node.Misplaced(c.Options.Self)
}

// mayImportFrom keeps the rows of other regions out of one that the origin has not recorded. The origin
// would not know that its relays hold rows.
// A relay that has no catalog may ask, since the sender checks too, and sends its catalog ahead of any row.
func (c *relayCopy) mayImportFrom(peer *replica.Peer) bool {
	recorded := c.Node.Catalog()
	_, known := recorded.Membership(c.Options.Self.Site)
	return peer.Remote.Role == replica.Origin || recorded == nil || known
}

// mayExportTo is the same rule, at the sender. A copy that has neither a catalog
// nor a proof of freshness has heard nothing from the origin yet.
func (c *relayCopy) mayExportTo(region string) bool {
	recorded := c.Node.Catalog()
	if recorded == nil {
		return c.AsOf() != frontier.Never
	}
	_, known := recorded.Membership(region)
	return known
}

// followCatalog runs before the relay takes in the rows that came with a new catalog.
func (n *Node) followCatalog(recorded *catalog.Catalog) {
	n.endForbiddenImports()
	region := n.options.Self.Site
	if membership, known := recorded.Membership(region); known {
		n.Loans.SetDivision(share.Divide(membership, n.options.Shape()))
	}
}

// endForbiddenImports stops a relay that is leaving there and then, and not on its next tick. See rule 1 in model/placement/change.go.
func (n *Node) endForbiddenImports() {
	for base := range n.Copies {
		base.Lock()
		c := base.Policy.(*relayCopy)
		if in := c.RemoteInbound(); in != nil {
			hasTheJob := c.mayImport() || c.mayDrain(in)
			if !hasTheJob || !c.mayImportFrom(in.Peer) {
				in.Unsubscribe()
			}
		}
		base.Unlock()
	}
}
