package replica

// A host may be the only one left that knows of a publish, and its bare word stops no group, since it may lie. So relays give it
// seals with its rows and marks. It shows one when it subscribes, and a relay which finds it ahead hands that on to the origin.
//
// A host's PassedOn seal is its newest. But one that has lost its rows is fed again by a restored origin, whose seals are
// newer still. So in the place of a relay's Direct seal it keeps the one that it had when its known mark last moved on.
//
// A relay judges a host by terms and versions, which do not tell two futures of one term apart; see lineage/futures.go.
// As a rule the relay's own seal shows the origin such a loss. One that began on an empty folder has none, so it hands on its hosts' older seals.

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
)

// olderSealShownFor is how long a relay that hears the origin goes on showing an olderSeal.
const olderSealShownFor = 10 * time.Second

// olderSeal is the highest seal that a host has shown from before the relay's first.
type olderSeal struct {
	history.Seal
	// shownSince is zero until the copy has come as far as the seal.
	shownSince time.Duration
}

// mayPrecedeFirst reports whether the relay's folder had no seal of a group, and a host's is not known to have come after its first.
func (c *Copy) mayPrecedeFirst(seal history.Seal) bool {
	s, group := &c.Node.sealing, c.ID.Group(c.Options.Shape().Groups)
	s.mu.Lock()
	defer s.mu.Unlock()
	return seal.Version <= s.first[group] || s.of(group) == history.Seals{}
}

func (c *Copy) hearHostsSeal(seal history.Seal) {
	if seal.MAC != 0 && seal.Version > c.doubting.older.Version && c.mayPrecedeFirst(seal) {
		c.doubting.older = olderSeal{Seal: seal}
	}
}

func (c *Copy) tickOlderSeal(now time.Duration) {
	switch older := &c.doubting.older; {
	case older.MAC == 0:
	case older.shownSince == 0:
		if c.covers(older.Claim) {
			older.shownSince = now
		}
	case len(c.Partition.Timeline.After(older.shownSince+olderSealShownFor)) > 0:
		*older = olderSeal{}
	}
}

func hostsClaim(seal history.Seal) *wire.Claim {
	claim := EncodeClaim(seal.Claim)
	claim.Kind, claim.Mac, claim.Tag = wire.Claim_KIND_HOSTS, seal.MAC, seal.Tag
	return claim
}

// SealsForRows is SealsToPassOn for a frame that has rows or marks, which brings a host its seals too.
func (n *Node) SealsForRows(to *Peer) NewestSeals {
	if to.Remote.Role == Host {
		return n.sealing.newest
	}
	return n.SealsToPassOn(to)
}

func (c *Copy) sealKnownMark() {
	if !c.Node.hooks.SealsOnlyFromRelays {
		return
	}
	s, group := &c.Node.sealing, c.ID.Group(c.Options.Shape().Groups)
	s.mu.Lock()
	defer s.mu.Unlock()
	kept := s.of(group)
	kept.Direct = kept.PassedOn
	s.keep(group, kept)
}

// hostsSeal returns the seal for a subscription, or nil.
func (c *Copy) hostsSeal() *wire.Claim {
	if !c.Node.hooks.SealsOnlyFromRelays {
		return nil
	}
	s, group := &c.Node.sealing, c.ID.Group(c.Options.Shape().Groups)
	s.mu.Lock()
	kept := s.of(group)
	s.mu.Unlock()
	seal := kept.PassedOn
	if !c.covers(c.known()) {
		seal = kept.Direct
	}
	if seal.MAC == 0 {
		return nil
	}
	return EncodeSeal(group, seal)
}
