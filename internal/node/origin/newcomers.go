package origin

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/node/config"
)

// A backup that is started beside the cluster it was made from has that cluster's id, and its catalog has the addresses of that
// cluster's relays. Any relay or host that learned the catalog would call them, and the two clusters would mix.
//
// So while the catalog has a relay that the file does not, a node that has started with both turns away every relay that has no catalog.
// That ends when one of the old relays calls, since a relay calls only the origin of its own file. Or it ends with the change
// of relays, which then waits out the bound, and leaves a catalog with none of their addresses.
//
// To the cluster this is a cut between the origin and some empty relays, so no promise rests on it.

var errTurningAway = errors.New("it turns away relays on empty folders until a relay that it already knows calls, or staleness.bound has passed, " +
	"since those may belong to a cluster that still runs: see docs/recovery.md")

// newcomers is whether a node admits relays that have no catalog. It is safe for concurrent use.
type newcomers struct {
	// welcome is never cleared. turnedAway says that a relay was refused before that.
	welcome, turnedAway atomic.Bool
}

// observe takes in the node's file and catalog, and the nodes that are connected to it.
func (n *newcomers) observe(file *config.Config, known *catalog.Catalog, peers []*replica.Peer) {
	if n.welcome.Load() || known == nil {
		return
	}
	mayNameOthers := slices.ContainsFunc(file.Regions, func(region config.Region) bool {
		membership, recorded := known.Membership(region.Name)
		return !recorded || !membership.Within(region.Relays) // the rest of the log may yet record it
	})
	if !mayNameOthers || slices.ContainsFunc(peers, func(peer *replica.Peer) bool { return isOldRelay(known, peer.Remote) }) {
		n.welcome.Store(true)
	}
}

// isOldRelay reports whether a node is a relay that the catalog had before any change that is under way, and is at its address.
func isOldRelay(known *catalog.Catalog, node replica.Identity) bool {
	membership, _ := known.Membership(node.Site)
	return node.Role == replica.Relay && membership.Outset().HasAt(node.Name, node.Address)
}

// waiting reports whether some relay has been turned away, and would be again.
func (n *newcomers) waiting() bool { return n.turnedAway.Load() && !n.welcome.Load() }

func (n *newcomers) trouble() error {
	if n.waiting() {
		return errTurningAway
	}
	return nil
}

func (o *origin) observeNewcomers() {
	o.newcomers.observe(o.watcher.Current(), o.replica.Catalog(), o.replica.Peers())
}

// refusesCatalog reports whether a relay that has no catalog must be turned away.
// A node that has none itself cannot tell what it would send later, unless the cluster is new.
func (o *origin) refusesCatalog(relay replica.Identity) bool {
	o.observeNewcomers()
	known := o.replica.Catalog()
	if o.newcomers.welcome.Load() || isOldRelay(known, relay) {
		return false
	}
	if known != nil && o.listsRelay(relay.Name, relay.Site) {
		o.newcomers.turnedAway.Store(true)
	}
	return true
}
