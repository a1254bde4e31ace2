package regional

import (
	"fmt"
	"slices"

	"github.com/larkfeed/freshet/internal/storage/checkpoint"
)

// A copy of a folder has the cluster's id, and a catalog with the addresses of the cluster's relays. A node of a
// restore drill that started on one would call those relays, and the drill's rows would reach live readers.

// checkAddresses refuses a relay's folder if its file has none of the addresses, of origin nodes or of relays, that the
// folder was last used with. Any one will do, since no change of relays or of origin nodes moves all of both.
// Addresses are compared as they are written, so a name may come to stand for another machine.
func checkAddresses(cache *checkpoint.Cache, options Options) error {
	if options.Addresses == nil || options.Adopt {
		return nil
	}
	earlier := cache.LoadAddresses()
	if len(earlier) == 0 || slices.ContainsFunc(options.Addresses(), func(address string) bool { return earlier[address] }) {
		return nil
	}
	return fmt.Errorf("data folder %s was last used with other addresses for every origin node and relay, so it may be a copy from a cluster that still runs: "+
		"for a restore drill, start this relay on an empty folder; if the whole cluster has moved, start it once with --adopt", options.Folder)
}

// saveAddresses writes nothing to a folder that may be another cluster's: one with which the relay has yet to meet a peer, and that was not adopted.
func (n *Node) saveAddresses() error {
	if n.options.Addresses == nil || len(n.Replica.Peers()) == 0 && !n.options.Adopt {
		return nil
	}
	return n.Cache.SaveAddresses(n.options.Addresses())
}
