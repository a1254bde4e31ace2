package replica

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// A host that cannot be level with both relays must wait for its frontier to pass its
// start. On a full link that takes a whole target, but only because the sender leaves
// cold rows until their deadlines. So the host asks for them now, by way of the relay
// that imports. That changes the order of rows and nothing else.

// hurriesPerTarget limits what hosts can make a relay send over a budgeted link.
// Little is lost by waiting, since each Hurry also covers the rows of the next fiftieth of a target.
const hurriesPerTarget = 100

// hurrying is a relay's or host's wish for a frontier.
type hurrying struct {
	// awaited is the time that some host needs the frontier to pass, or zero.
	awaited time.Duration
	// blocked is whether a host has all that its relays can give, and is still not restored.
	blocked steady[bool]
}

// tickHurry tells each sender that can help, once.
func (c *Copy) tickHurry(now time.Duration) {
	host := c.options.Self.Role == Host
	if host {
		level := len(c.inbound) > 0 && !slices.ContainsFunc(c.inbound, func(in *inbound) bool { return !in.receiver.Drained })
		if c.awaited = 0; c.blocked.follow(now, level, gather) && !c.restored {
			c.awaited = c.started
		}
	}
	for _, in := range c.inbound {
		if in.hurried < c.awaited && c.asOf() < c.awaited && (host || !in.peer.local()) && now >= in.nextHurry {
			in.hurried, in.nextHurry = c.awaited, now+c.options.Target/hurriesPerTarget
			in.post(&wire.Message{Body: &wire.Message_Hurry{Hurry: &wire.Hurry{}}})
		}
	}
}

func (c *Copy) hurry(now time.Duration, out *outbound) {
	if out.peer.remote.Role == Host {
		c.awaited = now
	} else {
		out.sender.Hurry(now)
	}
}
