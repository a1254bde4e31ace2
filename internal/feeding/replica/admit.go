package replica

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
)

// admit makes every check that stands between a message and the rows of a copy that is at the position before.
// It ends the session of a sender that has followed another log (see history.go), that has another catalog,
// that would replace rows which are not quarantined yet, or whose own rows are less trusted than the copy's.
func (in *Inbound) admit(now time.Duration, before history.Position, message *wire.Message) (_ history.Position, unverified, admitted bool) {
	c := in.copy
	sender, sound := in.senderPosition(message)
	if !sound {
		c.Log.Warn("beginning a feed again, since its sender's terms were damaged: check the memory of both machines", "from", in.Peer.Remote.Name)
		in.Unsubscribe()
		return sender, false, false
	}
	in.hearAnswer(now, sender, message)
	if !sender.MayFeed(before) {
		in.rejectDiverged(now, message.Position.GetCurrent())
		return sender, false, false
	}
	if !in.Peer.sharesCatalog() {
		in.Unsubscribe()
		return sender, false, false
	}
	if c.dropsOutrun(sender, before, message) || c.awaitsQuarantine(sender, before) {
		in.Unsubscribe()
		c.retryAt[in.Peer] = now + retryAfterQuarantine
		return sender, false, false
	}
	unverified = in.fromUnverified(message)
	if unverified && c.Policy.Restored() {
		in.Unsubscribe()
		return sender, false, false
	}
	return sender, unverified, true
}
