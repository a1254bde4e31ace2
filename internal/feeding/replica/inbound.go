package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
)

// retryAfter is the least time between two subscriptions of one copy to one peer.
const retryAfter = 200 * time.Millisecond

// inbound is a session in which this copy receives.
type inbound struct {
	session
	receiver *feed.Receiver
	// announced is the last position that the sender has told of.
	announced history.Position
	// hurried is the last awaited time that the sender was told of.
	hurried time.Duration
	checking
	// nextHurry is the earliest that it may be told of another.
	nextHurry time.Duration
}

func (c *Copy) inboundFrom(peer *Peer) *inbound {
	return first(c.inbound, func(in *inbound) bool { return in.peer == peer })
}

// importSession returns the session with another site, of which there is at most one.
func (c *Copy) importSession() *inbound {
	return first(c.inbound, func(in *inbound) bool { return !in.peer.local() })
}

// subscribe asks a peer for this partition, unless it has been asked already or just now.
func (c *Copy) subscribe(now time.Duration, peer *Peer) {
	if retryAt, tried := c.retryAt[peer]; tried && now < retryAt || c.inboundFrom(peer) != nil || peer.closed.Load() {
		return
	}
	c.retryAt[peer] = now + retryAfter
	receiver, request := c.partition.Subscribe()
	request.Preferred = c.preferred() && slices.ContainsFunc(c.inbound, func(in *inbound) bool { return c.isOurRelay(in.peer) })
	if !peer.local() {
		c.partition.AddHints(now, request)
	}
	in := &inbound{session: session{copy: c, peer: peer, number: c.node.sessions.Add(1)}, receiver: receiver}
	if !peer.local() && c.wantsRefill() {
		in.refill, in.secret = &refill{}, c.options.Secret[:]
		request.CheckSecret = in.secret
	}
	c.inbound = append(c.inbound, in)
	peer.subscribed.Store(true)
	position := c.position()
	in.post(&wire.Message{Body: &wire.Message_Subscribe{Subscribe: request}, Position: encodePosition(position.Since(position.Highest))})
}

func (c *Copy) closeInbound(in *inbound) {
	if in.refill != nil {
		in.refill.close()
	}
	c.inbound = without(c.inbound, in)
}

func (c *Copy) unsubscribe(in *inbound) {
	c.closeInbound(in)
	in.post(&wire.Message{Body: &wire.Message_Unsubscribe{Unsubscribe: &wire.Unsubscribe{}}})
}

// handle takes one message from a peer. What belongs to no current session is ignored.
func (c *Copy) handle(peer *Peer, context feed.Context, incarnation uint64, message *wire.Message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed || peer.closed.Load() {
		return
	}
	c.repairIfDamaged(context.Now) // a lookup may have found some
	defer c.repairIfDamaged(context.Now)
	switch body := message.Body.(type) {
	case *wire.Message_Subscribe:
		c.accept(context.Now, session{copy: c, peer: peer, number: message.Session}, body.Subscribe, decodePosition(message.Position))
	case *wire.Message_Question:
		c.answer(context.Now, session{copy: c, peer: peer, number: message.Session}, body.Question)
	case *wire.Message_Answer:
		c.heard(peer, message.Session, body.Answer)
	case *wire.Message_Unsubscribe, *wire.Message_Differences, *wire.Message_Reads, *wire.Message_Hurry, *wire.Message_Check:
		if out := c.outboundTo(peer); out != nil && out.number == message.Session {
			c.handleAsSender(context.Now, out, message)
		}
	default:
		if peer.remote.Role == Host {
			c.handleFetched(peer, context, message)
			return
		}
		in := c.inboundFrom(peer)
		if in == nil || in.number != message.Session {
			return
		}
		sender, before := in.senderPosition(message), c.position()
		if !sender.MayFeed(before) {
			c.partFrom(context.Now, in, message.Position.GetCurrent())
			return
		}
		if err := c.handleAsReceiver(in, context, incarnation, message); err != nil {
			c.log.Warn("beginning a feed again", "from", peer.remote.Name, "error", err)
			c.unsubscribe(in)
		}
		c.followHistory(sender, before.Highest)
	}
}

func (c *Copy) handleAsReceiver(in *inbound, context feed.Context, incarnation uint64, message *wire.Message) error {
	switch message.Body.(type) {
	case *wire.Message_End:
		c.closeInbound(in)
		return nil
	case *wire.Message_Checked:
		return c.handleChecked(context.Now, in, message.GetChecked())
	case *wire.Message_Audited:
		c.audits++
		c.audit(in.peer) // not before: a copy that is part mended would spread the rest
		return nil
	case *wire.Message_Progress:
		if incarnation != c.options.Self.Incarnation {
			return errors.New("progress is meant for another incarnation")
		}
	}
	if back := c.outboundTo(in.peer); back != nil {
		context.Back = back.feed
	}
	changed, mended := c.partition.Changed, c.partition.Mended
	reply, err := in.receiver.Handle(context, message)
	if err != nil {
		return err
	}
	if found := c.partition.Mended - mended; found > 0 {
		c.log.Warn("mended rows that had diverged", "from", in.peer.remote.Name, "rows", found)
	}
	switch {
	case reply != nil:
		in.post(&wire.Message{Body: &wire.Message_Differences{Differences: reply}})
	case message.GetStart() != nil:
		for _, drop := range message.GetStart().Drops {
			c.dropTable(row.Table(drop.Table), row.Version(drop.Version))
		}
		c.startChecks(context.Now, in, message.GetStart())
		c.dropShunned()
	case message.GetProgress() != nil:
		c.advanced(context.Now, in)
	case c.partition.Changed != changed:
		c.notifyAll()
	}
	if c.partition.Changed != changed {
		c.dropMisled(in)
	}
	return nil
}

// dropMisled follows a change that one session made to the rows. Another site codes against what it
// believes us to hold, and saw nothing of that change, so its session ends before its next block is read.
func (c *Copy) dropMisled(writer *inbound) {
	if in := c.importSession(); in != nil && in != writer && in.receiver.Started() {
		c.log.Info("beginning a feed again, since another sender has changed rows", "from", in.peer.remote.Name, "other", writer.peer.remote.Name)
		c.unsubscribe(in)
	}
}

func (c *Copy) dropShunned() {
	for _, suspect := range slices.Clone(c.inbound) {
		if slices.ContainsFunc(c.inbound, func(in *inbound) bool { return in.receiver.Shuns(suspect.receiver) }) {
			c.unsubscribe(suspect)
		}
	}
}

// advanced follows each Progress, before the lock is released.
func (c *Copy) advanced(now time.Duration, in *inbound) {
	c.endOutrun()
	if in.receiver.Restored {
		c.syncedWith(in.peer.remote.Name)
	}
	c.observe(now)
}
