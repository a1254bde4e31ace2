package replica

import (
	"maps"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/mux"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
)

// A relay believes the marks and rows of any relay that feeds it. So they cannot show the origin that it has lost
// publishes: one liar could make many relays say so. Each group's leader therefore sends every relay its newest version
// under a seal, and relays pass seals on to the relays that they feed, which may be cut off from the origin.
// A relay cannot check a seal. It only keeps it, and hands it back with its claims; see package lineage.

const (
	// A sender tells of news at once, and then rests for sealRest, or for long
	// enough that seals of sealBytes take one part in sealsShare of the connection.
	sealRest   = 250 * time.Millisecond
	sealBytes  = 36
	sealsShare = 200
	// passedOnLasts is how long a passed-on seal keeps lower ones out. It may be false, and far too high.
	passedOnLasts = time.Minute
)

// sealing is the seals that a relay keeps, by group.
type sealing struct {
	mu         sync.Mutex
	kept       map[int]history.Seals
	passedOnAt map[int]time.Duration
	// incomplete says that the folder had versions and no seals, and that no origin node has sent one since.
	incomplete bool
}

// Seals returns the seals that the node has, and whether they go with all its versions. They are its folder's to remember.
func (n *Node) Seals() (kept map[int]history.Seals, complete bool) {
	s := &n.sealing
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.kept), !s.incomplete
}

// RecallSeals gives the node the seals of an earlier life. Call it after Recall.
func (n *Node) RecallSeals(kept map[int]history.Seals) {
	incomplete := len(kept) == 0 && len(n.Known()) > 0
	s := &n.sealing
	s.mu.Lock()
	defer s.mu.Unlock()
	s.kept, s.incomplete = maps.Clone(kept), incomplete
}

// KeepSeals takes the seals in a frame from an origin node or a relay.
func (n *Node) KeepSeals(now time.Duration, from *Peer, seals []*wire.Claim) {
	if len(seals) == 0 || from.Remote.Role == Host || from.Removed() {
		return
	}
	s := &n.sealing
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.kept == nil {
		s.kept = map[int]history.Seals{}
	}
	if s.passedOnAt == nil {
		s.passedOnAt = map[int]time.Duration{}
	}
	for _, encoded := range seals {
		if encoded.Group >= uint32(n.options.Shape().Groups) {
			continue
		}
		group, seal := int(encoded.Group), DecodeSeal(encoded)
		kept := s.kept[group]
		at, dated := s.passedOnAt[group]
		switch {
		case from.Remote.Role == Origin:
			if seal.Version >= kept.Direct.Version {
				kept.Direct, s.incomplete = seal, false
			}
		case seal.Version > kept.PassedOn.Version || dated && now-at > passedOnLasts:
			kept.PassedOn, s.passedOnAt[group] = seal, now
		case !dated:
			s.passedOnAt[group] = now
		}
		s.kept[group] = kept
	}
}

// PassOnSeals adds news to a frame for a relay that this one feeds.
func (n *Node) PassOnSeals(to *Peer, turn mux.Turn, frame *wire.Frame) {
	if to.Remote.Role != Relay || !to.fed.Load() {
		return
	}
	to.WriteSeals(turn, frame, func(group int) history.Seal {
		s := &n.sealing
		s.mu.Lock()
		defer s.mu.Unlock()
		kept := s.kept[group]
		if kept.PassedOn.Version > kept.Direct.Version {
			return kept.PassedOn
		}
		return kept.Direct
	})
}

// sealsSent is what a peer has been told.
type sealsSent struct {
	byGroup   map[int]history.Seal
	restUntil time.Duration
}

// WriteSeals adds to a frame's header the seals that the peer has not had. newest returns the zero Seal for none.
func (p *Peer) WriteSeals(turn mux.Turn, frame *wire.Frame, newest func(group int) history.Seal) {
	sent := &p.sealsSent
	if turn.Now < sent.restUntil {
		return
	}
	var news []*wire.Claim
	for group := range p.node.options.Shape().Groups {
		if seal := newest(group); seal != (history.Seal{}) && seal != sent.byGroup[group] {
			if sent.byGroup == nil {
				sent.byGroup = map[int]history.Seal{}
			}
			sent.byGroup[group], news = seal, append(news, EncodeSeal(group, seal))
		}
	}
	if news == nil {
		return
	}
	if frame.Claims == nil {
		frame.Claims = &wire.Claims{}
	}
	frame.Claims.Seals = news
	seconds := float64(len(news)*sealBytes*sealsShare) / max(turn.BytesPerSecond, 1)
	sent.restUntil = turn.Now + min(max(sealRest, time.Duration(seconds*float64(time.Second))), passedOnLasts/2)
}

// EncodeSeal returns a seal as it is sent.
func EncodeSeal(group int, seal history.Seal) *wire.Claim {
	encoded := EncodeClaim(seal.Claim)
	encoded.Group, encoded.Mac = uint32(group), seal.MAC
	return encoded
}

// DecodeSeal leaves the group to the caller.
func DecodeSeal(encoded *wire.Claim) history.Seal {
	return history.Seal{Claim: DecodeClaim(encoded), MAC: encoded.GetMac()}
}
