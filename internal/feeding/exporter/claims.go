package exporter

import (
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/mux"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
)

// WitnessesToHalt is how many relays must be ahead of a group, with no proof, before it stops for everybody.
// One relay may lie or be damaged, so its word stops only its own region.
const WitnessesToHalt = 2

// Testimony is what a connected relay has claimed about one group; see importer/claims.go.
type Testimony struct {
	Relay, Region string
	Kind          wire.Claim_Kind
	history.Claim
	// MAC is that of a seal.
	MAC uint64
	// Hearsay says that another relay may have put the claim into this one's mouth, and that it would have a seal to show if it were true.
	Hearsay bool
	// Heard is when it arrived.
	Heard time.Duration
}

// testimonies is the last claims of each connected relay.
type testimonies struct {
	mu     sync.Mutex
	byPeer map[*replica.Peer]*testifier
}

type testifier struct {
	byGroup [][]history.Thrice[Testimony]
	// firstHeard is when the connection's first claims came.
	firstHeard time.Duration
	// lacked is the claims whose rows the relay is about to be told to set aside.
	lacked []*wire.Claim
}

func (n *Node) claimHooks() replica.PeerHooks {
	t := &n.testimonies
	t.byPeer = map[*replica.Peer]*testifier{}
	return replica.PeerHooks{
		Disconnected: func(peer *replica.Peer) {
			t.mu.Lock()
			defer t.mu.Unlock()
			delete(t.byPeer, peer)
		},
		ReadHeader: n.hearClaims,
		WriteHeader: func(peer *replica.Peer, turn mux.Turn, frame *wire.Frame) {
			t.mu.Lock()
			relay := t.byPeer[peer]
			if relay != nil && relay.lacked != nil && frame.Ping != 0 {
				frame.Claims, relay.lacked = &wire.Claims{Claims: relay.lacked}, nil
			}
			t.mu.Unlock()
			peer.WriteSeals(turn, frame, n.sealsFor(peer))
		},
		WriteTrailer: func(peer *replica.Peer, frame *wire.Frame) { peer.SealRows(frame, n.sealsFor(peer)) },
	}
}

// sealsFor gives a relay none until its first claims have been judged. Later claims hold up no seal: they hold up no row either.
func (n *Node) sealsFor(peer *replica.Peer) replica.NewestSeals {
	n.testimonies.mu.Lock()
	relay := n.testimonies.byPeer[peer]
	n.testimonies.mu.Unlock()
	if relay == nil || n.options.Seal == nil || peer.Removed() {
		return nil
	}
	return func(group int) history.Seal { return n.options.Seal(group, peer.Remote, relay.firstHeard) }
}

func (n *Node) hearClaims(now time.Duration, peer *replica.Peer, frame *wire.Frame) {
	if frame.Claims == nil || peer.Remote.Role != replica.Relay || !slices.Contains(n.options.Regions, peer.Remote.Site) {
		return
	}
	if listed := n.options.Listed; listed != nil && !listed(peer.Remote.Name, peer.Remote.Site) {
		return
	}
	// A relay names a few terms for each group. Judging more would only cost the groups time.
	const mostPerGroup = 64
	relay := &testifier{byGroup: make([][]history.Thrice[Testimony], n.options.Shape().Groups), firstHeard: now}
	for _, claim := range slices.Concat(frame.Claims.Seals, frame.Claims.Claims) {
		if group := int(claim.Group); group < n.options.Shape().Groups && len(relay.byGroup[group]) < mostPerGroup {
			relay.byGroup[group] = append(relay.byGroup[group], history.Keep(Testimony{
				Relay: peer.Remote.Name, Region: peer.Remote.Site, Kind: claim.Kind, Claim: replica.DecodeClaim(claim), MAC: claim.Mac,
				Hearsay: frame.Claims.KeepsSeals && claim.Kind != wire.Claim_KIND_SEALED, Heard: now,
			}))
		}
	}
	n.testimonies.mu.Lock()
	defer n.testimonies.mu.Unlock()
	if earlier := n.testimonies.byPeer[peer]; earlier != nil {
		relay.firstHeard = earlier.firstHeard
	}
	if !peer.Closed() {
		n.testimonies.byPeer[peer] = relay
	}
}

// eachTestifier calls do for each connected relay that has made its claims, by its newest connection.
func (n *Node) eachTestifier(do func(name string, relay *testifier)) {
	peers, seen := n.Peers(), map[string]bool{}
	n.testimonies.mu.Lock()
	defer n.testimonies.mu.Unlock()
	for _, peer := range peers {
		if relay := n.testimonies.byPeer[peer]; relay != nil && !seen[peer.Remote.Name] && !peer.Removed() {
			seen[peer.Remote.Name] = true
			do(peer.Remote.Name, relay)
		}
	}
}

// Testimonies returns what the connected relays have claimed about a group.
func (n *Node) Testimonies(group int) (all []Testimony) {
	n.eachTestifier(func(_ string, relay *testifier) {
		for _, kept := range relay.byGroup[group] {
			all = append(all, kept.Get())
		}
	})
	return all
}

// Testifiers names the connected relays that have made their claims.
func (n *Node) Testifiers() map[string]bool {
	names := map[string]bool{}
	n.eachTestifier(func(name string, _ *testifier) { names[name] = true })
	return names
}

// AskToSetAside tells a relay that a group lacks rows which it holds. The message may be lost.
func (n *Node) AskToSetAside(group int, held Testimony) {
	n.eachTestifier(func(name string, relay *testifier) {
		asked := func(claim *wire.Claim) bool { return int(claim.Group) == group && claim.Term == held.Term }
		if name == held.Relay && !slices.ContainsFunc(relay.lacked, asked) {
			relay.lacked = append(relay.lacked, &wire.Claim{Group: uint32(group), Term: held.Term})
		}
	})
}

// SetWitnesses gives the copy one doubt for each relay that is known to be ahead of its group.
// It feeds none of their regions, and no region at all if they have halted the group.
func (c *Copy) SetWitnesses(now time.Duration, witnesses []replica.Doubt, halted bool) {
	c.Lock()
	defer c.Unlock()
	c.witnesses, c.halted = witnesses, halted
	c.SetDoubts(now, witnesses)
	c.EndOutboundIf(func(out *replica.Outbound) bool { return c.withholdsFrom(out.Peer.Remote.Site) })
}

// withholdsFrom reports whether the copy may not vouch for a region's copies.
func (c *Copy) withholdsFrom(region string) bool {
	return c.halted || slices.ContainsFunc(c.witnesses, func(d replica.Doubt) bool { return d.Region == region })
}
