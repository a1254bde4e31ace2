package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/failover"
	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
)

// retryAfter is the least time between two subscriptions of one copy to one peer.
const retryAfter = 200 * time.Millisecond

// Inbound is a session in which this copy receives.
type Inbound struct {
	Session
	Receiver *feed.Receiver
	// Refill, if it is not nil, has rows for the sender to vouch for before the opening comparison; see check.go.
	Refill Refill
	checking
	verifying
	// announced is the last position that the sender has told of.
	announced    history.Position
	announcedSum history.Sum
	// hurried is the last awaited time that the sender was told of, and nextHurry the earliest that it may be told of another.
	hurried, nextHurry time.Duration
	// began is when the subscription was sent.
	began time.Duration
	// heardAt is when the session began, or its last message came; see stall.go.
	heardAt time.Duration
}

// InboundFrom returns the session in which the copy receives from a peer, or nil.
func (c *Copy) InboundFrom(peer *Peer) *Inbound {
	return first(c.Inbound, func(in *Inbound) bool { return in.Peer == peer })
}

// SessionFrom says how far the copy has got in taking rows from a peer.
func (c *Copy) SessionFrom(peer *Peer) failover.Session {
	in := c.InboundFrom(peer)
	switch {
	case in == nil || in.Receiver.State() == feed.Opening:
		return failover.NotAccepted
	case in.Receiver.State() != feed.CaughtUp:
		return failover.Behind
	}
	return failover.CaughtUp
}

// RemoteInbound returns the session in which the copy receives from another site, of which there is at most one.
func (c *Copy) RemoteInbound() *Inbound {
	return first(c.Inbound, func(in *Inbound) bool { return !in.Peer.Local() })
}

// Subscribe asks a peer for this partition, unless it has been asked already or just now.
// prepare, if it is not nil, may add to the session and to its request before that is sent.
func (c *Copy) Subscribe(now time.Duration, peer *Peer, prepare func(*Inbound, *wire.Subscribe)) {
	retryAt, tried := c.retryAt[peer]
	if tried && now < retryAt+c.pauseWhileFull(peer) || c.InboundFrom(peer) != nil || peer.Closed() {
		return
	}
	c.retryAt[peer] = now + retryAfter
	c.branchLog(now)
	receiver, request := c.Partition.Subscribe()
	if known := c.known(); known.Version != 0 {
		request.Known = EncodeClaim(known)
	}
	request.Seal = c.hostsSeal()
	if peer.Local() {
		c.Partition.AskToRejoin(request)
		request.TakesUnverified = !c.Policy.Restored()
	} else {
		c.Partition.AddHints(now, request)
		receiver.Inherit(c.partialLayer, request)
		c.partialLayer = feed.PartialLayer{}
	}
	// A copy that is not restored may lack much. Only one sender is asked to stream that, or it would come twice.
	if peer.Local() && !c.Policy.Restored() && len(c.Inbound) == 0 {
		receiver.AskForFill(request)
	}
	in := &Inbound{Session: c.NewSession(peer), Receiver: receiver, began: now, heardAt: now}
	if prepare != nil {
		prepare(in, request)
	}
	if c.isFull() {
		receiver.AskToPrune(request, c.pruned[peer].upTo)
		in.Refill = nil
	}
	in.secret = request.CheckSecret
	c.Inbound = append(c.Inbound, in)
	peer.subscribed.Store(true)
	position := c.positionBy(c.soundHistory())
	position.Resumes = nil // a sender has no use for them
	message := &wire.Message{Body: &wire.Message_Subscribe{Subscribe: request}, Position: encodePosition(position.Since(position.Highest))}
	message.PositionChecksum = feed.SumOfPosition(message)
	in.Post(message)
}

// hurriesPerTarget limits what hosts can make a relay send over a budgeted link.
// Little is lost by waiting, since each Hurry also covers the rows of the next fiftieth of a target.
const hurriesPerTarget = 100

// Hurry asks the sender, once, for the rows that the frontier needs in order to pass some time.
func (in *Inbound) Hurry(now, awaited time.Duration) {
	c := in.copy
	if in.hurried >= awaited || c.AsOf() >= awaited || now < in.nextHurry {
		return
	}
	in.hurried = awaited
	in.nextHurry = now + c.Options.Target/hurriesPerTarget
	in.Post(&wire.Message{Body: &wire.Message_Hurry{Hurry: &wire.Hurry{}}})
}

func (in *Inbound) close() {
	c := in.copy
	if in.Refill != nil {
		in.Refill.Close()
	}
	if !in.Peer.Local() {
		c.partialLayer = in.Receiver.Partial()
	}
	c.Inbound = without(c.Inbound, in)
}

func (c *Copy) unsubscribeFromAll() {
	for _, in := range slices.Clone(c.Inbound) {
		in.Unsubscribe()
	}
}

// Unsubscribe ends a session, and tells its sender.
//
// On a thin way back, sessions can begin and end faster than their messages leave, and the next would wait behind them all.
func (in *Inbound) Unsubscribe() {
	in.close()
	if in.Peer.Thin() && in.Peer.Withdraw(in.Number) {
		return
	}
	in.Post(&wire.Message{Body: &wire.Message_Unsubscribe{Unsubscribe: &wire.Unsubscribe{}}})
}

// handle takes one message from a peer.
func (c *Copy) handle(peer *Peer, context feed.Context, incarnation uint64, message *wire.Message) {
	if feed.CanPrepare(message) {
		context = c.prepare(peer, context, message)
	} else if c.beginsLayerInSession(peer, message) {
		context = c.ReserveLayer(context, message)
	}
	c.lockFor(peer)
	defer c.unlockFor(peer)
	if c.closed || peer.Closed() || peer.predatesFreeze() {
		return
	}
	c.RepairIfDamaged(context.Now) // a lookup may have found some
	defer c.RepairIfDamaged(context.Now)
	switch body := message.Body.(type) {
	case *wire.Message_Subscribe:
		if !feed.PositionIntact(message) {
			c.refuseDamaged(c.SessionOf(peer, message))
			return
		}
		c.accept(context.Now, c.SessionOf(peer, message), body.Subscribe, decodePosition(message.Position))
	case *wire.Message_Question, *wire.Message_Answer:
		c.Policy.HandleOther(peer, context, message)
	case *wire.Message_Unsubscribe, *wire.Message_Differences, *wire.Message_Reads, *wire.Message_Hurry, *wire.Message_Check, *wire.Message_Receipt, *wire.Message_Verify, *wire.Message_WantBases:
		if out := c.OutboundTo(peer); out != nil && out.Number == message.Session {
			out.handle(context.Now, message)
		}
	default:
		in := c.InboundFrom(peer)
		if in == nil || in.Number != message.Session {
			c.Policy.HandleOther(peer, context, message)
			return
		}
		in.noteHeard(context.Now, message)
		defer c.stopIfOutgrown(c.rowBytes())
		in.handle(context, incarnation, message)
	}
}

// prepare does what it can of a message's work under the read lock, so that lookups need not wait for that.
// A session's messages are handled one at a time, so nothing else is using its receiver.
func (c *Copy) prepare(peer *Peer, context feed.Context, message *wire.Message) feed.Context {
	c.RLock()
	defer c.RUnlock()
	in := c.InboundFrom(peer)
	if c.closed || in == nil || in.Number != message.Session {
		return context
	}
	return in.Receiver.Prepare(context, message)
}

// handle takes a message from the session's sender, if the copy admits it.
func (in *Inbound) handle(context feed.Context, incarnation uint64, message *wire.Message) {
	c := in.copy
	before := c.Position()
	sender, unverified, admitted := in.admit(context.Now, before, message)
	if !admitted {
		return
	}
	marked, changed, frontier := c.Partition.Timeline.Newest(), c.Partition.Changed, c.Partition.Rows.Frontier
	wasBehind := in.Receiver.State() != feed.CaughtUp
	err := in.apply(context, incarnation, message)
	c.noteArrival(context.Now)
	if wasBehind && in.Receiver.State() == feed.CaughtUp {
		in.Peer.gainedAt.Store(int64(context.Now))
	}
	if unverified && (c.Partition.Changed != changed || c.Partition.Rows.Frontier != frontier) {
		c.becomeUnverified()
	}
	if err != nil {
		c.Log.Warn("beginning a feed again", "from", in.Peer.Remote.Name, "error", err)
		in.Unsubscribe()
	}
	if errors.Is(err, feed.ErrNoRoomForLayer) {
		c.partialLayer = feed.PartialLayer{} // it may have the very room that is missing
	}
	c.followHistory(sender, before.Highest)
	if c.Partition.Rows.History.Restamped > before.Restamped {
		c.EndOutboundIf(c.passingOverride)
	}
	// Not before: by the old history, the new marks could seem to settle a doubt.
	if progress := message.GetProgress(); progress != nil && err == nil {
		in.hearProgress(context.Now, progress)
		c.noteFallenMarks(marked)
		in.Peer.noteMark(context.Now, c.Partition.Timeline.AsOf(c.Partition.Timeline.Newest()), progress, context.PingSent)
		c.Policy.HandleProgress(context.Now, in)
		in.askToVerify(context.Now)
	}
}

// apply does what a message says. After an error the session must end.
func (in *Inbound) apply(context feed.Context, incarnation uint64, message *wire.Message) error {
	c := in.copy
	switch message.Body.(type) {
	case *wire.Message_End:
		in.notePruned(context.Now, message.GetEnd())
		in.close()
		return nil
	case *wire.Message_Checked:
		return in.handleChecked(context.Now, message.GetChecked())
	case *wire.Message_Verified:
		in.handleVerified(context.Now, message.GetVerified())
		return nil
	case *wire.Message_Bases:
		c.adoptBases(context.Now, message.GetBases())
		return nil
	case *wire.Message_PartialLayer:
		c.partialLayer.Extend(context, message.GetPartialLayer())
		return nil
	case *wire.Message_Audited:
		c.audits++
		c.AuditReceivers(in.Peer) // not before: a copy that is partly repaired would spread the rest
		return nil
	case *wire.Message_Progress:
		if incarnation != c.Options.Self.Incarnation {
			return errors.New("progress is meant for another incarnation")
		}
	}
	if back := c.OutboundTo(in.Peer); back != nil {
		context.Back = back.Feed
	}
	changed, repaired := c.Partition.Changed, c.Partition.Repaired
	reply, err := in.Receiver.Handle(context, message)
	if err != nil {
		return err
	}
	if receipt := in.Receiver.TakeReceipt(); receipt != nil {
		in.Post(&wire.Message{Body: &wire.Message_Receipt{Receipt: receipt}})
	}
	if found := c.Partition.Repaired - repaired; found > 0 {
		c.Log.Warn("mended rows that had diverged", "from", in.Peer.Remote.Name, "rows", found)
	}
	switch {
	case reply != nil:
		in.Post(&wire.Message{Body: &wire.Message_Differences{Differences: reply}})
	case message.GetStart() != nil:
		for _, drop := range message.GetStart().Drops {
			c.DropTable(row.Table(drop.Table), row.Version(drop.Version))
		}
		in.startChecks(context.Now, message.GetStart())
		c.endConflicting()
	case message.GetProgress() != nil:
		c.endBelowHorizon()
		c.partialLayer.FreeIfPassed(c.Partition.Rows.Frontier)
	case c.Partition.Changed != changed:
		c.notifyPending()
	}
	if c.Partition.Changed != changed {
		c.endIfBasesChanged(in)
	}
	return nil
}

// endIfBasesChanged follows a change that one session made to the rows. Another site codes against what it
// believes us to hold, and saw nothing of that change, so its session ends before its next block is read.
func (c *Copy) endIfBasesChanged(writer *Inbound) {
	if in := c.RemoteInbound(); in != nil && in != writer && in.Receiver.State() != feed.Opening {
		c.Log.Info("beginning a feed again, since another sender has changed rows", "from", in.Peer.Remote.Name, "other", writer.Peer.Remote.Name)
		in.Unsubscribe()
	}
}

// endConflicting ends the sessions that could bring back a row which another is about to delete; see feed.Receiver.ConflictsWith.
func (c *Copy) endConflicting() {
	for _, suspect := range slices.Clone(c.Inbound) {
		if slices.ContainsFunc(c.Inbound, func(in *Inbound) bool { return in.Receiver.ConflictsWith(suspect.Receiver) }) {
			suspect.Unsubscribe()
		}
	}
}
