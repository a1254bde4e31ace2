package replica

import (
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
)

// A cold start can do without one relay only if that relay has taken no version of which it alone knows. So a relay shows
// each seal from the origin to the relays that it is connected to. They save their seals, and say what they have saved.
//
// Invariant: a relay takes no row or mark from the origin until another relay's folder has the seal too, unless it has gone alone.

// GoAloneAfter is how long a relay waits for a second disk before it takes rows without one. Zero is for ever.
var GoAloneAfter time.Duration

// Awaited is the seals, by group, on which some frames from the origin rest.
type Awaited map[int]history.Seals

// secondDisks is what a relay and its neighbours have told each other of their folders.
type secondDisks struct {
	mu sync.Mutex
	// own is what this relay's folder has, and others the newest that any neighbour's has.
	own, others map[int]history.Claim
	told        map[*Peer]map[int]history.Claim
	// alone lasts until a neighbour has saved something new.
	alone bool
	// changed is closed when others changes.
	changed chan struct{}
	// wantsSave is called when a neighbour has shown seals.
	wantsSave func()
}

// OnSealsToSave sets what the node calls when a neighbour waits for its disk.
func (n *Node) OnSealsToSave(save func()) { n.secondDisks.wantsSave = save }

// SealsSaved says that the node's folder has some seals.
func (n *Node) SealsSaved(saved map[int]history.Seals) {
	own := map[int]history.Claim{}
	for group, seals := range saved {
		if own[group] = seals.Direct.Claim; seals.PassedOn.Version > seals.Direct.Version {
			own[group] = seals.PassedOn.Claim
		}
	}
	n.secondDisks.mu.Lock()
	n.secondDisks.own = own
	n.secondDisks.mu.Unlock()
	n.wakeRelays()
}

// AwaitSecondDisk has the node's newest seals shown to its neighbours, and returns them.
func (n *Node) AwaitSecondDisk() Awaited {
	kept, _ := n.Seals()
	n.wakeRelays()
	return kept
}

func (n *Node) wakeRelays() {
	for _, peer := range n.Peers() {
		if peer.Remote.Role == Relay {
			peer.Wake()
		}
	}
}

// MayTake reports whether frames that have waited so long for some seals may be taken in. If not, news is closed when that may have changed.
func (n *Node) MayTake(awaited Awaited, waited time.Duration) (may bool, news <-chan struct{}) {
	s := &n.secondDisks
	s.mu.Lock()
	defer s.mu.Unlock()
	for group, seals := range awaited {
		if seals.Direct.Version <= s.others[group].Version {
			continue
		}
		if s.alone = s.alone || GoAloneAfter != 0 && waited >= GoAloneAfter; s.alone {
			break
		}
		if s.changed == nil {
			s.changed = make(chan struct{})
		}
		return false, s.changed
	}
	return true, nil
}

func (n *Node) secondDiskHeader(peer *Peer, frame *wire.Frame) {
	s := &n.secondDisks
	kept, _ := n.Seals()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.told == nil {
		s.told = map[*Peer]map[int]history.Claim{}
	}
	if s.told[peer] == nil {
		s.told[peer] = map[int]history.Claim{}
	}
	for group := range n.options.Shape().Groups {
		if kept[group].Direct.Version > s.others[group].Version {
			peer.writeSeal(frame, group, n.sealing.newest(group))
		}
		if saved := s.own[group]; saved != s.told[peer][group] {
			claim, claims := EncodeClaim(saved), ClaimsOf(frame)
			claim.Group, claim.Kind = uint32(group), wire.Claim_KIND_SEALED
			s.told[peer][group], claims.Claims = saved, append(claims.Claims, claim)
		}
	}
}

// WriteSecondDisk adds to a frame for another relay the seals that wait for a second disk, and what this relay has saved.
func (p *Peer) WriteSecondDisk(frame *wire.Frame) {
	if p.Remote.Role == Relay {
		p.node.secondDiskHeader(p, frame)
	}
}

// ReadSecondDisk follows KeepSeals.
func (p *Peer) ReadSecondDisk(claims *wire.Claims) {
	if p.Remote.Role != Relay || claims == nil {
		return
	}
	s := &p.node.secondDisks
	if len(claims.Seals) > 0 && s.wantsSave != nil {
		s.wantsSave()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, encoded := range claims.Claims {
		group, saved := int(encoded.Group), DecodeClaim(encoded)
		if group >= p.node.options.Shape().Groups || saved.Version <= s.others[group].Version {
			continue
		}
		if s.others == nil {
			s.others = map[int]history.Claim{}
		}
		s.others[group], s.alone = saved, false
		if s.changed != nil {
			close(s.changed)
			s.changed = nil
		}
	}
}

// ForgetSecondDisk follows the end of a connection.
func (p *Peer) ForgetSecondDisk() {
	s := &p.node.secondDisks
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.told, p)
}
