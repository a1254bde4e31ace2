package replica

// A host may be the only one left that knows of a publish, and its bare word stops no group, since it may lie. So relays give it
// a seal with its marks. It shows that when it subscribes, and a relay which finds it ahead hands the seal on to the origin.

import (
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
)

func (c *Copy) sealForMarks(to *Peer, progress *wire.Progress) *wire.Claim {
	if to.Remote.Role != Host || len(progress.MarkVersions) == 0 {
		return nil
	}
	return c.newestSeal()
}

// keepHostsSeal must be called only as the copy's known mark moves on, so that the seal of a lost version is not replaced.
func (c *Copy) keepHostsSeal(encoded *wire.Claim) {
	if !c.Node.hooks.SealsComeWithMarks || encoded == nil {
		return
	}
	s := &c.Node.sealing
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keep(c.ID.Group(c.Options.Shape().Groups), history.Seals{PassedOn: DecodeSeal(encoded)})
}

func (c *Copy) hostsSeal() *wire.Claim {
	if !c.Node.hooks.SealsComeWithMarks {
		return nil
	}
	return c.newestSeal()
}

func (c *Copy) newestSeal() *wire.Claim {
	group := c.ID.Group(c.Options.Shape().Groups)
	if seal := c.Node.sealing.newest(group); seal.MAC != 0 {
		return EncodeSeal(group, seal)
	}
	return nil
}
