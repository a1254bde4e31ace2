package replica

// A host may be the only one left that knows of a publish, and its bare word stops no group, since it may lie. So relays give it
// seals with its rows and marks. It shows one when it subscribes, and a relay which finds it ahead hands that on to the origin.
//
// A host's PassedOn seal is its newest. But one that has lost its rows is fed again by a restored origin, whose seals are
// newer still. So in the place of a relay's Direct seal it keeps the one that it had when its known mark last moved on.

import "github.com/larkfeed/freshet/internal/feeding/wire"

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
