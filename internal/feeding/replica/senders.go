package replica

import (
	"slices"
	"time"
)

// A site's nodes divide its budgets by how many they are. While an operator adds or
// removes one, their files disagree on that. So a node tells each peer how many it
// knows of in that peer's site, listed or connected, and each goes by the highest count
// that it hears. Nodes that have one peer in common then leave room for each other.

// notice is how long a node ignores a peer that it does not list, while the others of that site make room.
const notice = time.Second

// mostGrowth is how many times its own count a node believes of a peer. Each sender is set
// some of every budget aside, so one relay that claimed millions would stop all the origin's links.
const mostGrowth = 3

// senders is guarded by the node's lock.
type senders struct {
	listed map[string][]string // by site
	counts map[string]uint32   // by site
}

// SetSenders names the origin nodes or relays of each site, as this node's file lists them.
func (n *Node) SetSenders(bySite map[string][]string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.listed = bySite
	n.countSenders()
}

// Senders returns how many nodes may be spending the budgets of this node's site.
func (n *Node) Senders() int {
	known := n.sendersIn(n.options.Self.Site)
	most := known
	for _, p := range n.connected() {
		most = max(most, min(p.senders.Load(), known*mostGrowth))
	}
	return int(most)
}

func (n *Node) sendersIn(site string) uint32 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.counts[site]
}

// countSenders follows each change to the lists or to the peers.
func (n *Node) countSenders() {
	n.counts = map[string]uint32{}
	for site, names := range n.listed {
		n.counts[site] = uint32(len(names))
	}
	for _, p := range n.peers {
		if n.isUnlisted(p.remote) {
			n.counts[p.remote.Site]++
		}
	}
}

func (s *senders) isUnlisted(remote Identity) bool {
	names, known := s.listed[remote.Site]
	return known && remote.Role != Host && !slices.Contains(names, remote.Name)
}

// sendersToTell returns the count for the peer's site, or zero if it has no use for one.
func (p *Peer) sendersToTell() uint32 {
	if p.remote.Role == Host {
		return 0
	}
	return p.node.sendersIn(p.remote.Site)
}
