package replica

import (
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/failover"
	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/mux"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Session is one subscription of one copy, on one connection.
type Session struct {
	Peer *Peer
	// Number is chosen by the receiver, and tells the session's messages from those of an earlier one.
	Number uint64
	copy   *Copy
}

// NewSession returns a session with a number that has not been used.
func (c *Copy) NewSession(peer *Peer) Session {
	return Session{Peer: peer, Number: c.Node.NewSessionNumber(), copy: c}
}

// SessionOf returns the session that a peer's message names.
func (c *Copy) SessionOf(peer *Peer, message *wire.Message) Session {
	return Session{Peer: peer, Number: message.Session, copy: c}
}

func (s Session) address(message *wire.Message) *wire.Message {
	message.SetCopyID(s.copy.ID)
	message.Session = s.Number
	return message
}

// Post sends a message ahead of all rows. It needs no lock.
func (s Session) Post(message *wire.Message) { s.Peer.Post(s.address(message)) }

// PostIfRoom is Post for a message that may be lost.
func (s Session) PostIfRoom(message *wire.Message) { s.Peer.PostIfRoom(s.address(message)) }

func endMessage() *wire.Message { return &wire.Message{Body: &wire.Message_End{End: &wire.End{}}} }

// Outbound is a session in which this copy sends.
type Outbound struct {
	Session
	Feed   *feed.Feed
	Sender *feed.Sender // nil once closed
	Region *RegionFeed  // nil inside a site
	// OpeningFrontier is the frontier with which the receiver subscribed.
	OpeningFrontier row.Version

	stream *mux.Stream
	// cursorLock guards the Sender among those that hold only the copy's read lock; see takeBlocks.
	cursorLock sync.Mutex
	// preferred says that the receiver asked to displace any other relay of its region.
	preferred bool
	// answered is the last ping that got a Progress.
	answered uint64
	// keepsUp says that the last turn left nothing to send. Only Take uses it.
	keepsUp bool
	// movedAt is when the session was last seen to get somewhere; see stall.go.
	movedAt time.Duration
	// numberedTables has the id behind each table number that the session has sent; see countSent.
	numberedTables map[uint32]uint64
	// roundsInVain is the Sender's, as of the last turn.
	roundsInVain int
	course       course
	// gate follows the receiver's own, and so tells whether that serves or is catching up.
	gate frontier.Gate
	announcing
	succession
}

// OutboundTo returns the session in which the copy sends to a peer, or nil.
func (c *Copy) OutboundTo(peer *Peer) *Outbound {
	return first(c.Outbound, func(out *Outbound) bool { return out.Peer == peer })
}

func (c *Copy) accept(now time.Duration, s Session, request *wire.Subscribe, theirs history.Position) {
	if old := c.OutboundTo(s.Peer); old != nil {
		old.close(keepForSibling)
	}
	out := &Outbound{Session: s, movedAt: now, OpeningFrontier: row.Version(request.Frontier), preferred: request.Preferred}
	out.receiverHighest = theirs.Highest
	out.standsBy = request.StandsBy && s.Peer.Local() && s.Peer.Remote.Role == Relay
	c.hearSubscriber(now, s.Peer, request, theirs)
	mustWait := c.Unverified() && !request.TakesUnverified
	if s.Peer.Removed() || mustWait || !c.Policy.Admit(now, s.Peer, request, theirs) || c.passingOverride(out) || !out.attachFeed(now) {
		s.Post(endMessage())
		return
	}
	c.Outbound = append(c.Outbound, out)
	out.stream = s.Peer.Attach(c.ID, out)
	s.Peer.fed.Store(true)
	c.Partition.AddFill(request, theirs.Highest)
	out.Sender = out.Feed.Open(now, request)
	out.noteOpened(now)
	out.stream.SetStanding(out.standing())
	out.stream.SetCatchingUp(out.beginsALoad())
	if out.Region == nil {
		out.Sender.RepeatMarks() // they cost no budget, and the last connection may have been a slow one
	}
	out.notify()
}

// refuseDamaged ends a subscription that fails its checksum, and believes nothing of it. The receiver asks again.
// Any peer can send such messages without end, so they are not warned of.
func (c *Copy) refuseDamaged(s Session) {
	c.Log.Debug("refused a subscription that fails its checksum", "from", s.Peer.Remote.Name)
	s.Post(endMessage())
}

// passingOverride reports whether the copy has begun to follow an override, and a session's receiver should wait until it has done so.
// Its rows have their new versions before its frontier passes the override, and only then does it offer checks (feed/vouch.go).
// A comparison in between would find every row newer, and send them all.
//
// A receiver that has nothing waits for a relay too. It would be given lost rows under the override's term, and take its neighbours,
// which have them under their own, to have followed another log. An origin has no lost rows, and a refill takes no history from its host.
func (c *Copy) passingOverride(out *Outbound) bool {
	receiver, restamped := out.OpeningFrontier, c.Position().Restamped
	harmless := receiver == 0 && (c.Node.hooks.MakesMarks || out.Peer.direction == Upstream)
	return c.Partition.Rows.Frontier < restamped && !harmless && receiver < restamped
}

// attachFeed finds a session its feed. It fails if another relay of the same region has the better bid for that.
func (out *Outbound) attachFeed(now time.Duration) bool {
	c := out.copy
	remote := out.Peer.Remote
	if remote.Site == c.Options.Self.Site {
		out.Feed = c.Partition.NewFeed(feed.Options{Policy: priority.OldestFirst, Eager: true})
		return true
	}
	region := c.RegionFor(remote.Site, out.OpeningFrontier)
	var holder *failover.Bid
	if region.Session != nil {
		holder = new(region.Session.bid())
	}
	if !region.arbiter.Admits(now, out.bid(), holder) {
		return false
	}
	if region.Session != nil {
		region.Session.end()
	}
	region.Session, out.Region, out.Feed = out, region, region.Feed
	return true
}

func (out *Outbound) bid() failover.Bid {
	remote := out.Peer.Remote
	bid := failover.Bid{Relay: remote.Name, Displace: out.preferred, Sick: out.Peer.replaceable()}
	if bid.Sick {
		bid.Covered = slices.ContainsFunc(out.copy.Node.Peers(), func(other *Peer) bool {
			sibling := other.Remote.Role == Relay && other.Remote.Site == remote.Site && !other.replaceable()
			return sibling && other.Offered().Imports(out.copy.ID)
		})
	}
	return bid
}

// endNeedless ends the sessions of sick relays whose siblings have taken over by another route.
func (c *Copy) endNeedless() {
	for _, region := range c.Regions {
		if out := region.Session; out != nil && out.bid().Needless() {
			out.end()
		}
	}
}

func (out *Outbound) close(keep retention) {
	c := out.copy
	out.noteClosed()
	out.Sender.Close()
	if out.Region != nil {
		out.Region.Session, out.Region.keep = nil, keep
	} else {
		out.Feed.Close()
	}
	out.Sender = nil
	c.Outbound = without(c.Outbound, out)
	out.stream.Detach()
}

// end closes a session and tells its receiver, which may subscribe again.
func (out *Outbound) end() {
	out.close(keepThroughCut)
	out.Post(endMessage())
}

func (out *Outbound) fail(err error) {
	c := out.copy
	c.Log.Warn("ending a feed", "to", out.Peer.Remote.Name, "error", err)
	out.end()
}

// EndOutbound ends every session in which the copy sends.
func (c *Copy) EndOutbound() {
	for _, out := range slices.Clone(c.Outbound) {
		out.end()
	}
}

// EndOutboundIf ends some of them.
func (c *Copy) EndOutboundIf(ends func(*Outbound) bool) {
	for _, out := range slices.Clone(c.Outbound) {
		if ends(out) {
			out.end()
		}
	}
}

// endBelowHorizon ends the sessions whose receivers need tombstones that this copy no longer has.
func (c *Copy) endBelowHorizon() {
	for _, out := range slices.Clone(c.Outbound) {
		if out.Sender.BelowHorizon() {
			out.end()
		}
	}
}

// handle takes a message from the session's receiver.
func (out *Outbound) handle(now time.Duration, message *wire.Message) {
	c := out.copy
	switch body := message.Body.(type) {
	case *wire.Message_Unsubscribe:
		out.close(keepForSibling)
	case *wire.Message_Check:
		out.answerCheck(now, body.Check)
	case *wire.Message_Receipt:
		if err := out.Sender.HandleReceipt(now, body.Receipt); err != nil {
			out.fail(err)
			return
		}
		if !out.Sender.Idle() || out.Sender.HasNews(c.Policy.Restored()) {
			out.notify()
		}
	case *wire.Message_Verify:
		if !c.Unverified() {
			out.Sender.Verify()
			out.notify()
		}
	case *wire.Message_Hurry:
		c.Policy.HandleHurry(now, out)
	case *wire.Message_Reads:
		c.Policy.HandleReads(now, out, body.Reads)
	case *wire.Message_WantBases:
		out.beginHandover(body.WantBases.GetRegion())
	case *wire.Message_Differences:
		if err := out.Sender.HandleDifferences(now, body.Differences); err != nil {
			out.fail(err)
			return
		}
		out.askForBases()
		out.notify()
	}
}

// AuditReceivers has every receiver but one compared with this copy.
func (c *Copy) AuditReceivers(except *Peer) {
	for _, out := range c.Outbound {
		if out.Peer != except {
			out.Sender.Audit()
			out.notify()
		}
	}
}

// NotifyAll tells every session in which the copy sends that it may have something new.
func (c *Copy) NotifyAll() {
	for _, out := range c.Outbound {
		out.notify()
	}
}

// notifyPending wakes only the sessions that have something to send, and so not the one back to the rows' sender.
func (c *Copy) notifyPending() {
	for _, out := range c.Outbound {
		if !out.Sender.Idle() {
			out.requestTurns(!out.Sender.Waits())
		}
	}
}

// notify asks the connection for a turn. The copy's lock is held.
func (out *Outbound) notify() { out.requestTurns(true) }

// requestTurns asks for a turn for layers if any are waiting, and says how soon they are due.
func (out *Outbound) requestTurns(rows bool) {
	layers := out.Sender.HasLayer()
	if layers {
		out.stream.SetDemand(mux.LayerLane, out.Sender.LayerDemand())
	}
	out.stream.RequestTurns(rows, layers)
}

// Take is part of mux.Session. It takes the copy's lock.
func (out *Outbound) Take(turn mux.Turn, messages []*wire.Message) []*wire.Message {
	if longer := out.takeBlocks(turn, messages); len(longer) > len(messages) {
		return longer
	}
	c := out.copy
	if out.Peer.Local() && !out.keepsUp {
		out.lockInTurn(&c.backlogTurn)
		defer c.backlogTurn.Unlock()
	}
	if out.Peer.Local() {
		out.lockInTurn(&c.RWMutex)
	} else {
		c.lockFor(out.Peer)
	}
	defer c.unlockFor(out.Peer)
	if out.Sender == nil {
		return messages
	}
	if out.Sender.MissedATable() {
		out.end()
		return messages
	}
	if end := out.Sender.Pruned(); end != nil && turn.Lane == mux.RowLane {
		out.close(keepThroughCut)
		// It is not posted, or it could overtake the last deletes.
		return append(messages, out.address(&wire.Message{Body: &wire.Message_End{End: end}}))
	}
	if turn.Ping != out.answered {
		out.stream.SetRowBacklog(out.Sender.RowBacklog())
	}
	before := len(messages)
	if turn.Lane == mux.RowLane {
		if out.Sender.Walking() {
			out.stream.EndFrame()
		}
		out.noteReplay(turn)
		messages = out.Sender.Next(turn.Now, turn.Pace, &out.Peer.scratch, messages)
	} else if out.Sender.HasLayer() {
		messages = append(messages, out.Sender.NextPiece(turn.Now, turn.Pace))
	}
	if c.Partition.Rows.Damaged() {
		c.RepairIfDamaged(turn.Now)
		return messages[:before]
	}
	restored := c.Policy.Restored()
	sentSome := len(messages) > before
	if turn.Ping != 0 && (turn.Ping != out.answered || out.Sender.HasNews(restored)) {
		out.holdDoubtfulMarks(c.AsOf())
		out.Sender.AgeMarks(out.Peer.lossShownBy(turn.Ping, frontier.Never, turn.PingArrived))
		if progress := out.Sender.Progress(turn.PingArrived, restored); progress != nil {
			out.answered, progress.Doubts = turn.Ping, c.doubtsFor(out.Peer)
			out.writeClockCheck(turn, progress)
			promised := row.Version(progress.From + progress.Advance)
			out.stream.SetPromisedAge(ageSince(turn.Now, c.Partition.Timeline.AsOf(promised)), c.Options.Target)
			messages = append(messages, &wire.Message{Body: &wire.Message_Progress{Progress: progress}})
		}
	}
	if out.endIfStuck(turn.Now, messages[before:]) {
		return messages[:before]
	}
	messages = out.appendForSibling(turn, messages)
	out.finish(turn, messages[before:])
	if len(messages) > before {
		out.announce(turn.Now, messages[before])
	}
	if out.Region != nil {
		c.Node.sent.add(out.Region.Site, out.Feed.TakeSent())
		out.countSent(messages[before:])
	}
	out.noteCourse(turn.Now)
	out.noteLateness(turn.Now)
	worked := out.noteCatchUp()
	more := (sentSome || worked) && (!out.Sender.Idle() || out.Sender.Auditing()) || out.Sender.Walking() || out.moreForSibling || out.Sender.Pruned() != nil
	out.keepsUp = !more
	out.requestTurns(more)
	return messages
}

// lockInTurn takes a lock for a turn inside a site, and ends the frame with that turn if it has to wait.
// A frame may have a turn of every partition, and on a relay that is short of cores their waits add up to a silence.
func (out *Outbound) lockInTurn(lock interface {
	Lock()
	TryLock() bool
}) {
	if !lock.TryLock() {
		out.stream.EndFrame()
		lock.Lock()
	}
}

// takeBlocks is Take for the usual turn inside a region, which only forwards blocks. It appends nothing if there is more to do.
//
// It needs only the read lock. A relay has such a turn for each block and each host, and whoever
// waits for the write lock holds up every lookup until the next block has been decoded.
func (out *Outbound) takeBlocks(turn mux.Turn, messages []*wire.Message) []*wire.Message {
	if !out.Peer.Local() || turn.Lane != mux.RowLane {
		return messages
	}
	c := out.copy
	c.RLock()
	defer c.RUnlock()
	out.cursorLock.Lock()
	defer out.cursorLock.Unlock()
	if out.Sender == nil || turn.Ping != out.answered || c.Partition.Rows.Damaged() {
		return messages
	}
	if out.moreForSibling || out.Sender.MissedATable() || !out.Sender.HasOnlyBlocks(c.Policy.Restored()) {
		return messages
	}
	before := len(messages)
	out.noteReplay(turn)
	messages = out.Sender.AppendBlocks(turn.Pace, messages)
	if len(messages) == before {
		return messages // the entry only ended an audit
	}
	out.finish(turn, messages[before:])
	out.announce(turn.Now, messages[before])
	out.stream.RequestTurns(!out.Sender.Idle(), false)
	return messages
}

// noteReplay lets a plain host put its lookups before a replay. A relay may not, since its hosts wait for those rows too.
// A narrow connection paces the blocks by itself, and has no bytes to spare for marks.
func (out *Outbound) noteReplay(turn mux.Turn) {
	if out.Peer.Remote.Role == Host && !turn.Pace.Narrow {
		out.Sender.NoteReplay(turn.Now)
	} else {
		out.Sender.EndReplay()
	}
}

func (out *Outbound) standing() mux.Standing {
	switch {
	case out.Sender.CatchingUp() && out.Sender.ComparesRows():
		return mux.Filling
	case out.Sender.Sweeping():
		return mux.Sweeping
	case out.Sender.CatchingUp():
		return mux.Trailing
	case out.Sender.Forwarding():
		return mux.Forwarding
	}
	return mux.Ordinary
}

// noteCatchUp tells the connection what a turn has done to catch up, and reports whether that was anything.
func (out *Outbound) noteCatchUp() (worked bool) {
	const frameOfRows = 512 // which may have come to few bytes
	out.stream.SetStanding(out.standing())
	rows := out.Sender.TakeWork()
	if out.stream.Worked(rows); rows >= frameOfRows {
		out.stream.EndFrame()
	}
	if rounds := out.Sender.RoundsInVain(); rounds > out.roundsInVain {
		out.roundsInVain = rounds
		out.stream.GoToTheBack(out.Sender.RoomInVain())
	}
	return rows > 0
}

// noteLateness tells the connection how far a session across sites is behind. That needs no proof: a guessed
// age counts. The steps end half way to the bound, so that partitions that are past it cannot push the others there.
func (out *Outbound) noteLateness(now time.Duration) {
	if out.Region == nil {
		return
	}
	c := out.copy
	step := max(1, (c.Bound()-c.Options.Target)/(2*mux.LateSteps))
	age := now - out.Feed.PendingSince()
	steps := min(max((age-c.Options.Target)/step, 0), mux.LateSteps)
	// An origin's connections may share an egress, in which one region's backlog must not take another's part, unless it is every
	// region's. A relay's share only a link. The partitions that it takes over from a sibling all go to one relay at the far end,
	// so they have a connection to themselves, and gain nothing by turns alone.
	claimsMore := !c.Node.hooks.SharesEgress || len(c.Regions) == 1
	out.gate.Observe(age, c.Bound())
	catchingUp := !out.gate.Admits(age, c.Bound()) || out.beginsALoad()
	if out.Region.Place == First {
		steps = mux.LateSteps
	} else if out.Region.Place == Last && catchingUp {
		steps = 0
	}
	out.stream.SetLateness(int(steps), claimsMore)
	out.stream.SetCatchingUp(catchingUp)
	out.stream.SetDemand(mux.RowLane, out.Sender.RowDemand(now))
}

// beginsALoad reports whether a receiver in another site has nothing yet. Its backlog shows that only once the comparison has ended.
func (out *Outbound) beginsALoad() bool {
	return out.Region != nil && out.OpeningFrontier == 0 && out.answered == 0
}
