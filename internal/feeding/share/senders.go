// Package share settles who may spend a site's budgets, and how much of them. Package budget then holds each node to its share.
//
// [Senders] counts the nodes that divide the budgets. [Loans] and [Witness] let a relay spend
// the share of one that cannot. Each speaks in the headers of the frames that a node sends anyway.
// A [Pool] lets an origin node spend what the others can spare.
package share

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/mux"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// A site's nodes divide its budgets by how many they are. While an operator adds or
// removes one, their files disagree on that. So a node tells each peer how many it
// knows of in that peer's site, listed or connected, and each goes by the highest count
// that it hears. Nodes that have one peer in common then leave room for each other.

// Notice is how long a node ignores a peer that it does not list, while the others of that site make room.
const Notice = time.Second

// mostGrowth is how many times its own count a node believes of a peer. Each sender is set
// some of every budget aside, so one relay that claimed millions would stop all the origin's links.
const mostGrowth = 3

// refusedMemory is how long room is left for a refused process after its last call.
// It calls again within seconds for as long as it runs.
const refusedMemory = 30 * time.Second

// refusedCaller is a process that keeps calling and gets no connection.
type refusedCaller struct{ site, name, address string }

// Senders counts the origin nodes or relays of each site. It is safe for concurrent use.
type Senders struct {
	site string

	mu     sync.Mutex
	listed map[string][]string // by site
	counts map[string]uint32   // by site
	// peers are the connected nodes that are not hosts.
	peers map[*replica.Peer]*exchanged
	// refused says until when each such caller is counted.
	refused map[refusedCaller]time.Duration
}

// exchanged is the last counts that went over one connection.
type exchanged struct {
	// heard is the peer's count of our site, and told is ours of its site.
	heard, told uint32
}

// NewSenders returns the count of a node in some site.
func NewSenders(site string) *Senders {
	return &Senders{site: site, peers: map[*replica.Peer]*exchanged{}, refused: map[refusedCaller]time.Duration{}}
}

// Hooks joins the count to a node's connections.
func (s *Senders) Hooks() replica.PeerHooks {
	return replica.PeerHooks{
		Connected: s.connected, Disconnected: s.disconnected,
		HasNews: s.hasNews, WriteHeader: s.writeHeader, ReadHeader: s.readHeader,
	}
}

// Set names the origin nodes or relays of each site, as this node's file and catalog list them.
func (s *Senders) Set(bySite map[string][]string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.listed = bySite
	s.recount()
}

// Count returns how many nodes may be spending the budgets of this node's site.
func (s *Senders) Count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	known := s.counts[s.site]
	most := known
	for peer, counts := range s.peers {
		if !peer.Removed() {
			most = max(most, min(counts.heard, known*mostGrowth))
		}
	}
	return int(most)
}

// NoteRefused counts a caller that this node has turned away, for whatever reason. It pays for its calls from a floor of its own,
// for which the list of names may leave no room. An example is the old process of a relay that has moved.
// The caller has no name if it failed before it could give one, as with an expired certificate.
//
// Nothing that it says has been proved, so a site is believed to have no more refused callers than listed nodes.
func (s *Senders) NoteRefused(now time.Duration, caller replica.Identity) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hasUnusedRoom(caller) {
		return
	}
	key := refusedCaller{caller.Site, caller.Name, caller.Address}
	others := 0
	for other := range s.refused {
		if other.site == key.site && other != key {
			others++
		}
	}
	if others < len(s.listed[key.site]) {
		s.refused[key] = now + refusedMemory
		s.recount()
	}
}

// hasUnusedRoom reports whether a caller's name is listed, and no connected process has taken that place.
func (s *Senders) hasUnusedRoom(caller replica.Identity) bool {
	for peer := range s.peers {
		if peer.Remote.Site == caller.Site && peer.Remote.Name == caller.Name {
			return false
		}
	}
	return slices.Contains(s.listed[caller.Site], caller.Name)
}

func (s *Senders) forgetRefused(now time.Duration) {
	before := len(s.refused)
	maps.DeleteFunc(s.refused, func(_ refusedCaller, until time.Duration) bool { return until <= now })
	if len(s.refused) < before {
		s.recount()
	}
}

func (s *Senders) connected(now time.Duration, peer *replica.Peer) {
	if peer.Remote.Role == replica.Host {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isUnlisted(peer.Remote) {
		peer.StayQuietUntil(now + Notice)
	}
	s.peers[peer] = &exchanged{}
	s.recount()
}

func (s *Senders) disconnected(peer *replica.Peer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.peers, peer)
	s.recount()
}

// recount follows each change to the lists, the peers or the refused.
func (s *Senders) recount() {
	s.counts = map[string]uint32{}
	for site, names := range s.listed {
		s.counts[site] = uint32(len(names))
	}
	for peer := range s.peers {
		if s.isUnlisted(peer.Remote) {
			s.counts[peer.Remote.Site]++
		}
	}
	for caller := range s.refused {
		s.counts[caller.site]++
	}
}

func (s *Senders) isUnlisted(remote replica.Identity) bool {
	names, known := s.listed[remote.Site]
	return known && !slices.Contains(names, remote.Name)
}

func (s *Senders) hasNews(peer *replica.Peer) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	counts := s.peers[peer]
	return counts != nil && counts.told != s.counts[peer.Remote.Site]
}

func (s *Senders) writeHeader(peer *replica.Peer, _ mux.Turn, frame *wire.Frame) {
	s.mu.Lock()
	defer s.mu.Unlock()
	counts := s.peers[peer]
	if counts != nil && counts.told != s.counts[peer.Remote.Site] {
		counts.told = s.counts[peer.Remote.Site]
		frame.Senders = counts.told
	}
}

func (s *Senders) readHeader(now time.Duration, peer *replica.Peer, frame *wire.Frame) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forgetRefused(now)
	if counts := s.peers[peer]; counts != nil && frame.Senders != 0 {
		counts.heard = frame.Senders
	}
}
