package replica

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
)

// session is one subscription of one partition, on one connection.
type session struct {
	copy   *Copy
	peer   *Peer
	number uint64
}

func (s session) address(message *wire.Message) *wire.Message {
	message.Partition, message.Session = uint32(s.copy.id), s.number
	return message
}

// post sends a message ahead of all rows.
func (s session) post(message *wire.Message) { s.peer.post(s.address(message)) }

func endMessage() *wire.Message { return &wire.Message{Body: &wire.Message_End{End: &wire.End{}}} }

// outbound is a session in which this copy sends.
type outbound struct {
	session

	// These are guarded by the copy's lock.
	feed   *feed.Feed
	sender *feed.Sender // nil once closed
	region *regionFeed  // nil inside a site
	// claimed is the frontier with which the receiver subscribed, and preferred whether it asked to displace its sibling.
	claimed   row.Version
	preferred bool
	// answered is the last ping that got a Progress.
	answered uint64
	announcing

	// These are guarded by the peer's lock; see queue.go.
	waiting [lanes]bool   // whether the session is in each lane's queue
	round   [lanes]uint64 // in which its turn there comes
	late    int           // by how many steps, as of its last turn
	sole    bool          // the copy feeds no other site
}

func (c *Copy) outboundTo(peer *Peer) *outbound {
	return first(c.outbound, func(out *outbound) bool { return out.peer == peer })
}

// mayFeed says who takes rows from whom. Hosts never talk across regions.
func (c *Copy) mayFeed(remote Identity) bool {
	local := remote.Site == c.options.Self.Site
	switch c.options.Self.Role {
	case Origin:
		return c.leading && !c.partition.Rows.Damaged() && remote.Role == Relay && slices.Contains(c.options.Regions, remote.Site)
	case Relay:
		return remote.Role == Relay || remote.Role == Host && local
	default:
		return remote.Role == Relay && local
	}
}

func (c *Copy) accept(now time.Duration, s session, request *wire.Subscribe, theirs history.Position) {
	if old := c.outboundTo(s.peer); old != nil {
		c.closeOutbound(old, keepForSibling)
	}
	out := &outbound{session: s, claimed: row.Version(request.Frontier), preferred: request.Preferred}
	out.receiverHighest = theirs.Highest
	if !c.mayFeed(s.peer.remote) || c.isBehind(now, s.peer, request, theirs) || !c.attachFeed(out) {
		s.post(endMessage())
		return
	}
	c.outbound = append(c.outbound, out)
	s.peer.attach(out)
	s.peer.fed.Store(true)
	out.sender = out.feed.Open(now, request)
	out.notify()
}

// attachFeed finds a session its feed. It fails if the region's other relay has that.
func (c *Copy) attachFeed(out *outbound) bool {
	remote := out.peer.remote
	if remote.Site == c.options.Self.Site {
		out.feed = c.partition.NewFeed(feed.Options{Policy: priority.OldestFirst, Eager: true})
		return true
	}
	region := c.regionFor(remote.Site, out.claimed)
	if rival := region.session; rival != nil {
		// While their files differ both may claim to be preferred, and would displace each other for ever.
		if (!out.preferred || rival.preferred) && rival.peer.remote.Name != remote.Name {
			return false
		}
		c.end(rival)
	}
	region.session, out.region, out.feed = out, region, region.feed
	return true
}

func (c *Copy) closeOutbound(out *outbound, keep tenths) {
	out.sender.Close()
	if out.region != nil {
		out.region.session, out.region.keep = nil, keep
	} else {
		out.feed.Close()
	}
	out.sender = nil
	c.outbound = without(c.outbound, out)
	out.peer.detach(out)
}

// end closes a session and tells its receiver, which may subscribe again.
func (c *Copy) end(out *outbound) {
	c.closeOutbound(out, keepThroughCut)
	out.post(endMessage())
}

func (c *Copy) fail(out *outbound, err error) {
	c.log.Warn("ending a feed", "to", out.peer.remote.Name, "error", err)
	c.end(out)
}

func (c *Copy) endOutbound() {
	for _, out := range slices.Clone(c.outbound) {
		c.end(out)
	}
}

// endOutrun ends the sessions whose receivers need tombstones that this copy no longer has.
func (c *Copy) endOutrun() {
	for _, out := range slices.Clone(c.outbound) {
		if out.sender.Outrun() {
			c.end(out)
		}
	}
}

func (c *Copy) handleAsSender(now time.Duration, out *outbound, message *wire.Message) {
	switch body := message.Body.(type) {
	case *wire.Message_Unsubscribe:
		c.closeOutbound(out, keepForSibling)
	case *wire.Message_Check:
		c.answerCheck(now, out, body.Check)
	case *wire.Message_Hurry:
		c.hurry(now, out)
	case *wire.Message_Reads:
		c.countLookups(now, out, body.Reads)
	case *wire.Message_Differences:
		if err := out.sender.HandleDifferences(now, body.Differences); err != nil {
			c.fail(out, err)
			return
		}
		out.notify()
	}
}

// audit has every receiver but one compared with this copy.
func (c *Copy) audit(except *Peer) {
	for _, out := range c.outbound {
		if out.peer != except {
			out.sender.Audit()
			out.notify()
		}
	}
}

func (c *Copy) notifyAll() {
	for _, out := range c.outbound {
		out.notify()
	}
}

// notify asks the connection for a turn. The copy's lock is held.
func (out *outbound) notify() { out.peer.enqueue(out, true, out.sender.HasLayer()) }

// take appends the messages of one turn.
func (out *outbound) take(t turn, messages []*wire.Message) []*wire.Message {
	c := out.copy
	c.mu.Lock()
	defer c.mu.Unlock()
	if out.sender == nil {
		return messages
	}
	if out.sender.MissedATable() {
		c.end(out)
		return messages
	}
	before := len(messages)
	if t.lane == rowLane {
		messages = out.sender.Next(t.now, t.pace, &out.peer.scratch, messages)
	} else if out.sender.HasLayer() {
		messages = append(messages, out.sender.NextPiece(t.now, t.pace))
	}
	if c.partition.Rows.Damaged() {
		c.repairIfDamaged(t.now)
		return messages[:before]
	}
	sentSome := len(messages) > before
	if t.ping != 0 && (t.ping != out.answered || out.sender.HasNews(c.restored)) {
		if progress := out.sender.Progress(t.pingArrived, c.restored); progress != nil {
			out.answered, out.peer.promisedAge = t.ping, c.age(t.now, row.Version(progress.From+progress.Advance))
			messages = append(messages, &wire.Message{Body: &wire.Message_Progress{Progress: progress}})
		}
	}
	for _, message := range messages[before:] {
		out.address(message)
	}
	if len(messages) > before {
		out.announce(t.now, messages[before])
	}
	out.noteLateness(t.now)
	if t.pace.Serving && c.restored {
		out.sender.Join()
	}
	more := sentSome && (!out.sender.Idle() || out.sender.Auditing())
	out.peer.enqueue(out, more, out.sender.HasLayer())
	return messages
}
