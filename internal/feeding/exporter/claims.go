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
	// MAC and Tag are those of a seal.
	MAC, Tag uint64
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
	// hadUnsealed says that it has reported, on this connection, versions from before its folder kept seals.
	hadUnsealed bool
	// listed is what Options.Listed last said. The claims of a relay that is not listed count for nothing.
	listed bool
	// firstHeard is when the connection's first claims came.
	firstHeard time.Duration
	// lost is the claims whose rows the relay is about to be told to quarantine.
	lost []*wire.Claim
	// wanted says that the relay is about to be asked for its claims. open is the question that it has yet
	// to answer, if any, and answered the last that it did, at answeredAt.
	wanted     bool
	open       *question
	answered   question
	answeredAt time.Duration
}

// question is a request for a relay's present claims.
type question struct {
	at time.Duration
}

// Testifier is what a connected relay has shown of its folder, for one group.
type Testifier struct {
	// HasSeal says that it has one of the group's seals straight from the origin. HasVersions says that it has rows or marks
	// of this group, or unsealed ones of any. Sealed versions of another group may have come since its folder was emptied.
	HasSeal, HasVersions bool
	// AskedAt and AnsweredAt are those of the last question that it has answered, or zero; see [Node.AskForClaims].
	AskedAt, AnsweredAt time.Duration
	// FirstHeard is when the connection's first claims came.
	FirstHeard time.Duration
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
			if relay != nil && relay.lost != nil && frame.Ping != 0 {
				frame.Claims, relay.lost = &wire.Claims{Claims: relay.lost}, nil
			}
			t.mu.Unlock()
			peer.WriteSeals(turn, frame, n.sealsFor(peer))
			n.writeQuestion(turn.Now, peer, frame)
		},
		WriteTrailer: func(peer *replica.Peer, frame *wire.Frame) { peer.SealRows(frame, n.sealsFor(peer)) },
	}
}

// sealsFor gives a relay none until its first claims have been judged. Later claims hold up no seal: they hold up no row either.
func (n *Node) sealsFor(peer *replica.Peer) replica.NewestSeals {
	n.testimonies.mu.Lock()
	relay := n.testimonies.byPeer[peer]
	listed := relay != nil && relay.listed
	var firstHeard time.Duration
	if listed {
		firstHeard = relay.firstHeard
	}
	n.testimonies.mu.Unlock()
	if !listed || n.options.Seal == nil || peer.Removed() {
		return nil
	}
	return func(group int) history.Seal { return n.options.Seal(group, peer.Remote, firstHeard) }
}

func (n *Node) hearClaims(now time.Duration, peer *replica.Peer, frame *wire.Frame) {
	if peer.Remote.Role != replica.Relay || !slices.Contains(n.regions(), peer.Remote.Site) {
		return
	}
	if frame.Claims == nil {
		n.listIfUnlisted(now, peer)
		return
	}
	listed := n.isListed(peer)
	// A relay names a few terms for each group. Judging more would only cost the groups time.
	const mostPerGroup = 64
	relay := &testifier{byGroup: make([][]history.Thrice[Testimony], n.options.Shape().Groups), firstHeard: now}
	for _, claim := range slices.DeleteFunc(slices.Concat(frame.Claims.Seals, frame.Claims.Claims), isLeaving) {
		if group := int(claim.Group); group < n.options.Shape().Groups && len(relay.byGroup[group]) < mostPerGroup {
			relay.byGroup[group] = append(relay.byGroup[group], history.Keep(Testimony{
				Relay: peer.Remote.Name, Region: peer.Remote.Site, Kind: claim.Kind, Claim: replica.DecodeClaim(claim), MAC: claim.Mac, Tag: claim.Tag,
				Hearsay: frame.Claims.KeepsSeals && claim.Kind != wire.Claim_KIND_SEALED, Heard: now,
			}))
		}
	}
	n.testimonies.mu.Lock()
	defer n.testimonies.mu.Unlock()
	if earlier := n.testimonies.byPeer[peer]; earlier != nil {
		earlier.byGroup = relay.byGroup
		relay = earlier
	}
	relay.listed = listed
	relay.hadUnsealed = relay.hadUnsealed || len(frame.Claims.Claims) > 0 && !frame.Claims.KeepsSeals
	if frame.AnswersForClaims && relay.open != nil {
		relay.answered, relay.answeredAt, relay.open = *relay.open, now, nil
	}
	if !peer.Closed() {
		n.testimonies.byPeer[peer] = relay
	}
}

func (n *Node) isListed(peer *replica.Peer) bool {
	return n.options.Listed == nil || n.options.Listed(peer.Remote.Name, peer.Remote.Site)
}

// listIfUnlisted lets the claims of a relay count that has come to be listed since it made them. It may have no reason to repeat them.
func (n *Node) listIfUnlisted(now time.Duration, peer *replica.Peer) {
	n.testimonies.mu.Lock()
	relay := n.testimonies.byPeer[peer]
	unlisted := relay != nil && !relay.listed
	n.testimonies.mu.Unlock()
	if !unlisted || !n.isListed(peer) {
		return
	}
	n.testimonies.mu.Lock()
	defer n.testimonies.mu.Unlock()
	relay.listed, relay.firstHeard = true, now
}

func (n *Node) isHeard(peer *replica.Peer, relay *testifier) bool {
	return relay.listed && !peer.Removed() || n.options.Awaited != nil && n.options.Awaited(peer.Remote.Name)
}

// eachTestifier calls do for each connected relay that has made its claims, by its newest connection.
func (n *Node) eachTestifier(do func(name string, relay *testifier)) {
	peers := n.Peers()
	seen := make(map[string]bool, len(peers))
	n.testimonies.mu.Lock()
	defer n.testimonies.mu.Unlock()
	for _, peer := range peers {
		if relay := n.testimonies.byPeer[peer]; relay != nil && !seen[peer.Remote.Name] && n.isHeard(peer, relay) {
			seen[peer.Remote.Name] = true
			do(peer.Remote.Name, relay)
		}
	}
}

// Testimonies returns what the connected relays have claimed about a group.
func (n *Node) Testimonies(group int) []Testimony {
	all := make([]Testimony, 0, len(n.Peers()))
	n.eachTestifier(func(_ string, relay *testifier) {
		for _, kept := range relay.byGroup[group] {
			all = append(all, kept.Get())
		}
	})
	return all
}

// Testifiers returns the connected relays that have made their claims, by name.
func (n *Node) Testifiers(group int) map[string]Testifier {
	all := make(map[string]Testifier, len(n.Peers()))
	isDirectSeal := func(kept history.Thrice[Testimony]) bool { return kept.Get().Kind == wire.Claim_KIND_SEALED }
	n.eachTestifier(func(name string, relay *testifier) {
		all[name] = Testifier{
			HasSeal:     slices.ContainsFunc(relay.byGroup[group], isDirectSeal),
			HasVersions: len(relay.byGroup[group]) > 0 || relay.hadUnsealed,
			AskedAt:     relay.answered.at,
			AnsweredAt:  relay.answeredAt,
			FirstHeard:  relay.firstHeard,
		}
	})
	return all
}

// AskForClaims has each of those relays list its claims again, unless it was asked since some time, or has yet to answer.
func (n *Node) AskForClaims(since time.Duration) {
	n.eachTestifier(func(_ string, relay *testifier) {
		if relay.open == nil && relay.answered.at < since {
			relay.wanted = true
		}
	})
}

func (n *Node) writeQuestion(now time.Duration, peer *replica.Peer, frame *wire.Frame) {
	if frame.Ping == 0 {
		return
	}
	n.testimonies.mu.Lock()
	defer n.testimonies.mu.Unlock()
	if relay := n.testimonies.byPeer[peer]; relay != nil && relay.wanted {
		relay.wanted, relay.open = false, &question{at: now}
		frame.AsksForClaims = true
	}
}

// AskToQuarantine tells a relay that a group lacks rows which it holds. The message may be lost.
func (n *Node) AskToQuarantine(group int, held Testimony) {
	n.eachTestifier(func(name string, relay *testifier) {
		asked := func(claim *wire.Claim) bool { return int(claim.Group) == group && claim.Term == held.Term }
		if name == held.Relay && !slices.ContainsFunc(relay.lost, asked) {
			relay.lost = append(relay.lost, &wire.Claim{Group: uint32(group), Term: held.Term})
		}
	})
}

// SetWitnesses gives the copy one doubt for each relay that is known to be ahead of its group.
// It feeds none of their regions, and no region at all if they have halted the group.
func (c *Copy) SetWitnesses(now time.Duration, witnesses []replica.Doubt, halted bool) {
	c.Lock()
	defer c.Unlock()
	c.witnesses, c.halted = witnesses, halted
	c.KeepsTombstones = halted // a salvage will be judged by them, and no writer can add to them meanwhile
	c.SetDoubts(now, witnesses)
	c.EndOutboundIf(func(out *replica.Outbound) bool { return c.mayNotVouchFor(out.Peer.Remote.Site) })
}

// EndFeedTo ends the copy's session with a relay, if it has one.
func (c *Copy) EndFeedTo(relay string) {
	c.Lock()
	defer c.Unlock()
	c.EndOutboundIf(func(out *replica.Outbound) bool { return out.Peer.Remote.Name == relay })
}

// mayNotVouchFor reports whether the copy may not vouch for a region's copies.
func (c *Copy) mayNotVouchFor(region string) bool {
	return c.halted || slices.ContainsFunc(c.witnesses, func(d replica.Doubt) bool { return d.Region == region })
}
