package replica

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// An origin that was restored from a backup refuses the relays that are ahead of it. But
// if those have lost their rows too, a host has the last copy, and the origin never meets it.
// So the newest gaps in the origin's log travel down every feed, ahead of the rows and marks
// that follow them, and a receiver that finds itself inside one ends the session.

// retryAfterGap is how long such a receiver waits to ask again. Only an override can change the answer.
const retryAfterGap = 2 * time.Second

// AddGaps tells an origin's copy of gaps in its group's log. Call it before committing the version that ends one.
func (c *Copy) AddGaps(gaps frontier.Gaps) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed {
		c.partition.Gaps = c.partition.Gaps.With(gaps)
	}
}

// attachGaps puts the copy's gaps on a message, unless the session has carried them already.
func (out *outbound) attachGaps(message *wire.Message) {
	held := out.copy.partition
	// An override accepts the loss of all that the earlier eras lost.
	accepted := func(g frontier.Gap) bool { return g.Before.Era() < held.Rows.Frontier.Era() }
	if len(held.Gaps) > 0 && accepted(held.Gaps[0]) {
		held.Gaps = slices.DeleteFunc(slices.Clone(held.Gaps), accepted)
	}
	if !slices.Equal(out.gapsSent, held.Gaps) {
		message.Gaps, out.gapsSent = held.Gaps.Encode(), held.Gaps
	}
}

// takeGaps reports whether the session may go on, and ends it if not.
func (c *Copy) takeGaps(now time.Duration, in *inbound, message *wire.Message) bool {
	if len(message.Gaps) == 0 {
		return true
	}
	gaps := frontier.DecodeGaps(message.Gaps)
	if gaps.Hold(max(c.partition.Rows.Frontier, c.partition.Timeline.Newest())) {
		c.unsubscribe(in)
		c.retryAt[in.peer] = now + retryAfterGap
		c.node.incidents.noteGap(now)
		return false
	}
	c.partition.Gaps = c.partition.Gaps.With(gaps)
	return true
}
