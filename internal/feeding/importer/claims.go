package importer

import (
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/mux"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
)

// A relay tells every origin node how far its copies have got, whether or not that node leads or feeds it.
// So the origin finds out that it is behind before it feeds anybody, and even while a group has no leader;
// see package lineage. Claims are sent on each new connection, and then when they may be news, or are asked for.

const (
	// listClaimsEvery is how often a relay looks at its copies' claims.
	listClaimsEvery = time.Second
	// repeatClaimsAfter keeps the origin's idea of them younger than its memory of terms and versions.
	repeatClaimsAfter = 10 * time.Minute
	// While a copy is behind, its claims are news every second, and would take most of a thin way back. So where frames wait for
	// the budget, claims rest for framesPerClaims of those waits, and at most longestClaimsRest.
	// Only a change of versions rests. A connection's first claims go at once, and so does any of a new kind or term.
	framesPerClaims   = 12
	longestClaimsRest = 10 * time.Second
)

// claimant is a relay's claims, and which origin nodes have had them.
type claimant struct {
	mu sync.Mutex
	// news is nil until the first tick. It is replaced, never changed.
	news *wire.Claims
	// routine says that news was nothing out of the ordinary when it was made, at newsAt.
	routine  bool
	newsAt   time.Duration
	nextList time.Duration
	// latest is for new connections.
	latest *wire.Claims
	sent   map[*replica.Peer]claimsSent
	// begun counts the lists that have been begun, and finished is the number of latest.
	// asked has, for each origin node that awaits an answer, the first list that was begun after its question.
	begun, finished uint64
	asked           map[*replica.Peer]uint64
}

// claimsSent is the news as of a connection's last claims, those claims, and when they left.
type claimsSent struct {
	news, claims *wire.Claims
	at           time.Duration
}

func differOnlyInVersions(a, b *wire.Claims) bool {
	alike := func(a, b *wire.Claim) bool { return a.Group == b.Group && a.Kind == b.Kind && a.Term == b.Term }
	// A seal that was passed on is listed only while it is the higher one, so it comes and goes.
	sameTerm := func(a, b *wire.Claim) bool { return a.Group == b.Group && a.Term == b.Term }
	terms := func(of *wire.Claims) []*wire.Claim { return slices.CompactFunc(slices.Clone(of.Seals), sameTerm) }
	return a.KeepsSeals == b.KeepsSeals && slices.EqualFunc(a.Claims, b.Claims, alike) && slices.EqualFunc(terms(a), terms(b), sameTerm)
}

// beginList reports whether it is time for a new list.
func (c *claimant) beginList(now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.latest != nil && now < c.nextList {
		return false
	}
	c.begun++
	c.nextList = now + listClaimsEvery
	return true
}

// hearQuestion has the claims listed again at the next tick, for an origin node that has asked.
func (c *claimant) hearQuestion(now time.Duration, peer *replica.Peer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !peer.Closed() {
		c.asked[peer], c.nextList = c.begun+1, now
	}
}

// listClaims gives each group, kind and term its highest claim. It takes each copy's lock.
func (n *Node) listClaims(now time.Duration) {
	c := &n.claimant
	if !c.beginList(now) {
		return
	}
	type key struct {
		group  uint32
		kind   wire.Claim_Kind
		term   uint64
		sealed bool
	}
	listed, routine, highest := &wire.Claims{}, true, map[key]*wire.Claim{}
	for held := range n.Copies {
		claims, ordinary := held.Claims(now)
		routine = routine && ordinary
		for _, claim := range claims {
			claim.Group = uint32(held.ID.Group(n.options.Shape().Groups))
			k := key{claim.Group, claim.Kind, claim.Term, claim.Mac != 0}
			if earlier := highest[k]; earlier == nil {
				highest[k], listed.Claims = claim, append(listed.Claims, claim)
			} else if claim.Version > earlier.Version {
				earlier.Version, earlier.Mac, earlier.Tag = claim.Version, claim.Mac, claim.Tag
			}
		}
	}
	// Hosts choose what they claim, so theirs are the first to go.
	slices.SortStableFunc(listed.Claims, func(a, b *wire.Claim) int { return int(a.Kind - b.Kind) })
	listed.Seals, listed.KeepsSeals = n.listSeals()
	// A seal is less than twice the size of a claim.
	listed.Claims = listed.Claims[:min(len(listed.Claims), max(0, mux.MaxClaims(n.options.Partitions)-2*len(listed.Seals)))]
	listed.Checksum = feed.SumOfClaims(listed) // now, since they wait here, and several connections share them

	c.mu.Lock()
	defer c.mu.Unlock()
	c.latest, c.finished = listed, c.begun
	due := !routine || !c.routine || now-c.newsAt >= repeatClaimsAfter
	if c.news == nil || due && !proto.Equal(listed, c.news) {
		c.news, c.newsAt = listed, now
	}
	c.routine = routine
}

func (n *Node) listSeals() (listed []*wire.Claim, complete bool) {
	kept, complete := n.Seals()
	for group := range n.options.Shape().Groups {
		add := func(kind wire.Claim_Kind, seal history.Seal) {
			if seal != (history.Seal{}) {
				encoded := replica.EncodeSeal(group, seal)
				encoded.Kind = kind
				listed = append(listed, encoded)
			}
		}
		add(wire.Claim_KIND_SEALED, kept[group].Direct)
		if kept[group].PassedOn.Version > kept[group].Direct.Version {
			add(wire.Claim_KIND_PASSED_ON, kept[group].PassedOn)
		}
	}
	return listed, complete
}

func (n *Node) claimHooks() replica.PeerHooks {
	c := &n.claimant
	c.sent = map[*replica.Peer]claimsSent{}
	c.asked = map[*replica.Peer]uint64{}
	return replica.PeerHooks{
		Disconnected: func(peer *replica.Peer) {
			c.mu.Lock()
			defer c.mu.Unlock()
			delete(c.sent, peer)
			delete(c.asked, peer)
		},
		WriteHeader: func(peer *replica.Peer, turn mux.Turn, frame *wire.Frame) {
			peer.WriteSeals(turn, frame, n.SealsToPassOn(peer))
			if peer.Remote.Role != replica.Origin || frame.Ping == 0 {
				return
			}
			rest := min(framesPerClaims*peer.FrameWait(turn.Now), longestClaimsRest)
			c.mu.Lock()
			defer c.mu.Unlock()
			if list, asked := c.asked[peer]; asked && c.finished >= list {
				delete(c.asked, peer)
				frame.Claims, frame.AnswersForClaims = c.latest, true
				c.sent[peer] = claimsSent{c.news, c.latest, turn.Now}
				return
			}
			last := c.sent[peer]
			if last.news == c.news || peer.Closed() {
				return
			}
			if last.claims == nil || turn.Now-last.at >= rest || !differOnlyInVersions(last.claims, c.latest) {
				frame.Claims, c.sent[peer] = c.latest, claimsSent{c.news, c.latest, turn.Now}
			}
		},
		WriteTrailer: func(peer *replica.Peer, frame *wire.Frame) { peer.SealRows(frame, n.SealsForRows(peer)) },
		ReadHeader: func(now time.Duration, peer *replica.Peer, frame *wire.Frame) {
			n.KeepSeals(now, peer, frame.Claims)
			if peer.Remote.Role == replica.Origin {
				if frame.AsksForClaims {
					c.hearQuestion(now, peer)
				}
				for _, claim := range frame.Claims.GetClaims() {
					if claim.Kind == wire.Claim_KIND_LEAVING {
						n.ConfirmLeaving(int(claim.Group), replica.DecodeClaim(claim))
					} else {
						n.quarantine(claim)
					}
				}
			}
		},
	}
}

// quarantine follows an origin node's word that it lacks what this relay has claimed to hold.
func (n *Node) quarantine(lost *wire.Claim) {
	for held := range n.Copies {
		if held.ID.Group(n.options.Shape().Groups) == int(lost.Group) {
			held.AskToQuarantine(lost.Term)
		}
	}
}
