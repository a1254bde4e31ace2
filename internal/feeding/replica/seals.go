package replica

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/mux"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
)

// A relay believes the marks and rows of any relay that feeds it. So they cannot show the origin that it has lost
// publishes: one liar could make many relays say so. Each group's leader therefore sends every relay its newest version
// under a seal, and relays pass seals on to the relays that they feed, which may be cut off from the origin.
// A relay cannot check a seal. It only keeps it, and hands it back with its claims; see package lineage.
//
// Invariant: a relay that says it keeps seals has one for every row and mark. So no frame has those without their
// seal, and a relay whose folder has versions from before there were seals does not say so, until it has had a later seal.
//
// Invariant: a relay takes no row or mark from the origin until its folder has the seal; see [Peer.KeepSealsAhead].
// So every version that a region has had is known to the folder of the relay that imported it, which a cold start of the origin asks.

const (
	// Of news that no row or mark brings, a sender tells at once. It then rests for sealRest, or for long
	// enough that seals of sealBytes take one part in sealsShare of the connection.
	sealRest   = 250 * time.Millisecond
	sealBytes  = 45
	sealsShare = 200
	// passedOnLasts is how long a passed-on seal keeps lower ones out. It may be false, and far too high.
	passedOnLasts = time.Minute
)

// sealing is the seals that a relay keeps, by group.
type sealing struct {
	mu sync.Mutex
	// kept is no map, whose keys could flip too.
	kept       []history.Thrice[history.Seals]
	passedOnAt map[int]time.Duration
	// heard has what the last seal from an origin node said, even if a higher one is kept.
	heard map[int]heardSeal
	// first has the version of a group's first seal, if the folder had none.
	first map[int]row.Version
	// incomplete says that the folder had versions and no seals, and that no origin node has sent one since.
	incomplete bool
	stuck      atomic.Bool
}

type heardSeal struct {
	claim history.Thrice[history.Claim]
	at    time.Duration
}

// reaches reports whether a group's leader has lately shown that its log has a claim's version. Only a seal of the same term can.
func (s *sealing) reaches(now time.Duration, group int, claim history.Claim) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	heard := s.heard[group]
	sealed := heard.claim.Get()
	return claim.Term != 0 && sealed.Term == claim.Term && sealed.Version >= claim.Version && now-heard.at <= currentFor
}

// lastHeard returns what the last seal from an origin node said, or the zero Claim if none has come in this life.
func (s *sealing) lastHeard(group int) history.Claim {
	s.mu.Lock()
	defer s.mu.Unlock()
	heard := s.heard[group]
	return heard.claim.Get()
}

func (s *sealing) of(group int) history.Seals {
	if group >= len(s.kept) {
		return history.Seals{}
	}
	return s.kept[group].Get()
}

func (s *sealing) keep(group int, seals history.Seals) {
	for group >= len(s.kept) {
		s.kept = append(s.kept, history.Thrice[history.Seals]{})
	}
	s.kept[group] = history.Keep(seals)
}

// Seals returns the seals that the node has, and whether they go with all its versions. They are its folder's to remember.
func (n *Node) Seals() (kept map[int]history.Seals, complete bool) {
	s := &n.sealing
	s.mu.Lock()
	defer s.mu.Unlock()
	kept, complete = map[int]history.Seals{}, !s.incomplete
	for group := range s.kept {
		if seals := s.of(group); seals != (history.Seals{}) {
			kept[group], complete = seals, complete && !seals.Unsealed
		}
	}
	return kept, complete
}

// RecallSeals gives the node the seals of an earlier life. Call it after Recall.
func (n *Node) RecallSeals(kept map[int]history.Seals) {
	incomplete := len(kept) == 0 && len(n.Known()) > 0
	s := &n.sealing
	s.mu.Lock()
	defer s.mu.Unlock()
	s.incomplete = incomplete
	for group := range n.options.Shape().Groups {
		s.keep(group, kept[group])
	}
}

// KeepSeals takes the seals in a frame from an origin node or a relay.
func (n *Node) KeepSeals(now time.Duration, from *Peer, claims *wire.Claims) {
	seals := claims.GetSeals()
	if len(seals) == 0 || from.Remote.Role == Host || from.Removed() {
		return
	}
	s := &n.sealing
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.passedOnAt == nil {
		s.passedOnAt, s.heard = map[int]time.Duration{}, map[int]heardSeal{}
		s.first = map[int]row.Version{}
	}
	for _, encoded := range seals {
		if encoded.Group >= uint32(n.options.Shape().Groups) {
			continue
		}
		group, seal := int(encoded.Group), DecodeSeal(encoded)
		kept := s.of(group)
		if kept == (history.Seals{}) {
			s.first[group] = seal.Version
		}
		at, dated := s.passedOnAt[group]
		switch {
		case from.Remote.Role == Origin:
			s.heard[group] = heardSeal{history.Keep(seal.Claim), now}
			if seal.Version >= kept.Direct.Version {
				kept.Direct, kept.Unsealed, s.incomplete = seal, false, false
			}
		case seal.Version > kept.PassedOn.Version || dated && now-at > passedOnLasts:
			kept.PassedOn, s.passedOnAt[group] = seal, now
		case !dated:
			s.passedOnAt[group] = now
		}
		s.keep(group, kept)
	}
}

// KeepSealsAhead takes only the seals of a frame from an origin node. If it kept any, a relay's driver saves [Node.Seals].
// If mustWait is set, the driver calls Receive only once every such save so far has succeeded: a row's seal
// may have come in an earlier frame. Other frames need not wait, so a relay with a broken disk stays in touch.
// It must not run beside Receive.
func (p *Peer) KeepSealsAhead(now time.Duration, frame []byte) (kept, mustWait bool) {
	claims, mustWait := p.ClaimsIn(frame)
	if len(claims.GetSeals()) == 0 || feed.CheckClaims(claims) != nil {
		return false, mustWait
	}
	p.node.KeepSeals(now, p, claims)
	return true, mustWait
}

// SetSealsStuck says whether the node's driver cannot save its seals for now, and reports whether that is news.
func (n *Node) SetSealsStuck(stuck bool) (changed bool) { return n.sealing.stuck.Swap(stuck) != stuck }

// SealsStuck reports whether rows from the origin would only wait for the disk, so that another relay had better import them.
func (n *Node) SealsStuck() bool { return n.sealing.stuck.Load() }

// SealsToPassOn returns this relay's newest seals, or nil unless the peer is a relay that it feeds.
func (n *Node) SealsToPassOn(to *Peer) NewestSeals {
	if to.Remote.Role != Relay || !to.fed.Load() {
		return nil
	}
	return n.sealing.newest
}

func (s *sealing) newest(group int) history.Seal {
	s.mu.Lock()
	defer s.mu.Unlock()
	kept := s.of(group)
	if kept.PassedOn.Version > kept.Direct.Version {
		return kept.PassedOn
	}
	return kept.Direct
}

// NewestSeals returns the seal of a group that a peer may have, or the zero Seal. It is nil if the peer gets none.
type NewestSeals func(group int) history.Seal

// sealsSent is what a peer has been told.
type sealsSent struct {
	byGroup   map[int]history.Seal
	restUntil time.Duration
}

// WriteSeals adds to a frame's header the seals that the peer has not had, unless the connection is resting.
func (p *Peer) WriteSeals(turn mux.Turn, frame *wire.Frame, newest NewestSeals) {
	if newest == nil || turn.Now < p.sealsSent.restUntil {
		return
	}
	for group := range p.node.options.Shape().Groups {
		p.writeSeal(frame, group, newest(group))
	}
	if news := len(frame.Claims.GetSeals()); news > 0 {
		seconds := float64(news*sealBytes*sealsShare) / max(turn.BytesPerSecond, 1)
		p.sealsSent.restUntil = turn.Now + min(max(sealRest, time.Duration(seconds*float64(time.Second))), passedOnLasts/2)
	}
}

// SealRows adds the seals of the groups of which a frame has rows or marks. It never rests.
func (p *Peer) SealRows(frame *wire.Frame, newest NewestSeals) {
	if newest == nil {
		return
	}
	var sealed []int
	for _, m := range frame.Messages {
		hasVersions := m.GetRows() != nil || m.GetPiece() != nil || m.GetGone() != nil || m.GetForwarded() != nil || len(m.GetProgress().GetMarkVersions()) > 0
		if group := m.CopyID().Group(p.node.options.Shape().Groups); hasVersions && !slices.Contains(sealed, group) {
			sealed = append(sealed, group)
			p.writeSeal(frame, group, newest(group))
		}
	}
}

// writeSeal adds a seal to a frame if it is news to the peer.
func (p *Peer) writeSeal(frame *wire.Frame, group int, seal history.Seal) {
	sent := &p.sealsSent
	if seal == (history.Seal{}) || seal == sent.byGroup[group] {
		return
	}
	if sent.byGroup == nil {
		sent.byGroup = map[int]history.Seal{}
	}
	claims := ClaimsOf(frame)
	sent.byGroup[group], claims.Seals = seal, append(claims.Seals, EncodeSeal(group, seal))
}

// ClaimsOf returns the claims of a frame that is being written, for the caller to add to.
func ClaimsOf(frame *wire.Frame) *wire.Claims {
	if frame.Claims == nil {
		frame.Claims = &wire.Claims{}
	}
	return frame.Claims
}

// EncodeSeal returns a seal as it is sent.
func EncodeSeal(group int, seal history.Seal) *wire.Claim {
	encoded := EncodeClaim(seal.Claim)
	encoded.Group, encoded.Mac, encoded.Tag = uint32(group), seal.MAC, seal.Tag
	return encoded
}

// DecodeSeal leaves the group to the caller.
func DecodeSeal(encoded *wire.Claim) history.Seal {
	return history.Seal{Claim: DecodeClaim(encoded), Tag: encoded.GetTag(), MAC: encoded.GetMac()}
}
