package replica

import (
	"slices"
	"time"
)

// pingsOfSilence is how many of a relay's pings a host may miss before it turns to the other.
const pingsOfSilence = 3

// followImporter has a host take rows from the relay that imports them. The other has
// only what that one gave it, so it stands by: connected, but with no session.
//
// In any doubt the host takes from both, and it leaves one only once it is level with
// the other. So a wrong guess costs work, and never rows.
func (c *Copy) followImporter(now time.Duration, peers []*Peer) {
	// Until it is restored, a host needs the word of every relay that may have fed it.
	served := c.restored && slices.ContainsFunc(c.inbound, func(in *inbound) bool {
		return in.receiver.Drained && in.peer.offered().imports(c.id) && in.peer.silence(now) <= pingsOfSilence*c.options.pingEvery()
	})
	for _, peer := range peers {
		switch in := c.inboundFrom(peer); {
		case !c.isOurRelay(peer):
		case !served || peer.offered().imports(c.id):
			c.subscribe(now, peer)
		case in != nil:
			c.unsubscribe(in)
		}
	}
}
