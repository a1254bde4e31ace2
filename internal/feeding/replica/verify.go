package replica

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// A relay or host that has loaded rows from its disk is unverified (feed/verify.go). It is not restored,
// and so serves nothing, until a sender that is verified itself has compared every value.
//
// Meanwhile it feeds only receivers of its own site that are not restored either, so that a region that
// has lost power can fill its hosts. A receiver that takes anything from it is unverified too.

// verifying is a session's part in verifying its receiver.
type verifying struct {
	// spoiled says that the copy has taken unverified rows since it asked, perhaps into keys that had been compared.
	spoiled bool
	// After an incomplete result the receiver does not ask before verifyAt. The pause doubles each time.
	verifyAt, verifyPause time.Duration
}

// Unverified reports whether the copy may have rows from a disk that nobody has compared by value.
func (c *Copy) Unverified() bool { return c.Partition.Unverified }

// AwaitsVerification reports whether the copy is unverified, and the session's sender could put that right.
func (in *Inbound) AwaitsVerification() bool {
	return in.copy.Unverified() && in.Receiver.State() != feed.Opening && !in.Receiver.SenderUnverified
}

// becomeUnverified follows anything that the copy has taken from an unverified sender.
func (c *Copy) becomeUnverified() {
	for _, in := range c.Inbound {
		in.spoiled = true
	}
	if !c.Unverified() {
		c.Partition.Unverified = true
		c.EndOutbound() // those receivers were told otherwise
	}
}

// fromUnverified reports whether a message's sender was unverified when it made the message.
func (in *Inbound) fromUnverified(message *wire.Message) bool {
	if progress := message.GetProgress(); progress != nil {
		return progress.Unverified
	}
	return in.Receiver.SenderUnverified || message.GetStart().GetUnverified()
}

// askToVerify follows each Progress.
//
// Inside a site it lets the session catch up first. Each pending row would spoil the digest
// of its range, which would be narrowed to a few rows in further round trips, and then listed.
// But a slow receiver never catches up. So it waits only while its frontier is too old for it to be restored anyway.
func (in *Inbound) askToVerify(now time.Duration) {
	catchingUp := in.Receiver.State() != feed.CaughtUp && in.Peer.Gaining(now, in.began)
	if in.Peer.Local() && catchingUp && in.copy.AsOf() < in.began {
		return
	}
	if in.AwaitsVerification() && !in.Receiver.Verifying() && now >= in.verifyAt {
		in.spoiled = false
		in.Post(in.Receiver.AskToVerify())
	}
}

func (in *Inbound) handleVerified(now time.Duration, result *wire.Verified) {
	c := in.copy
	complete := in.Receiver.HandleVerified(result)
	if !complete || in.spoiled || c.Partition.Rows.Damaged() {
		in.verifyPause = min(max(2*in.verifyPause, retryAfter), c.Options.Target/20)
		in.verifyAt = now + in.verifyPause
		return
	}
	if c.Unverified() {
		c.Partition.Unverified = false
		c.NotifyAll()
		c.Policy.HandleProgress(now, in)
	}
}
