package replica

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// A connection that answers pings does not show that each of its sessions is getting anywhere. No correct
// session stands still, so each end watches for that without asking why, and the remedy is a new session:
//
//   - The receiver ends a session of which it has heard nothing. A sender has a Progress for every ping.
//   - The sender ends one whose receiver is behind, if turn after turn it finds nothing to send.

const (
	// minStallTimeout is well above the silence that ends a connection.
	minStallTimeout = 10 * time.Second
	// maxDoublings limits how far a receiver's timeout grows.
	maxDoublings = 4
	// answerFrames is how many of a receiver's messages an answer may have to wait for, on a thin way back.
	answerFrames = 8
)

// stallTimeout is how long a session may stand still. On a full link the frontier is a target old already,
// and the default bound is half a target more. So this leaves a new session time to catch up.
func (c *Copy) stallTimeout() time.Duration { return max(c.Options.Target/4, minStallTimeout) }

// endSilentSessions is the receiver's part. Its policy subscribes again.
//
// On a link that is far too thin a session may only be waiting for its turn, and beginning
// again would lose its comparison. So each time that a sender is given up, it gets twice as long.
func (c *Copy) endSilentSessions(now time.Duration) {
	for _, in := range slices.Clone(c.Inbound) {
		if in.Refill != nil && in.Refill.Fetching() {
			in.heardAt = now // the sender is waiting for us, and a fetch has its own limits
		}
		// It may be waiting for an answer that has not left yet. A new session would only queue up behind that.
		if in.Peer.Thin() && in.Peer.HoldsPosted(in.Number) {
			in.heardAt = now
		}
		// A connection that is silent as a whole is its driver's to end.
		silence := now - in.Peer.Silence(now) - in.heardAt
		// The sender may be waiting for our answer, which may be waiting for our budget.
		if silence > c.stallTimeout()<<min(c.stalls[in.Peer], maxDoublings)+answerFrames*in.Peer.MessageWait(now) {
			c.Log.Warn("beginning a feed again, since it has sent nothing", "from", in.Peer.Remote.Name, "for", silence.Round(time.Second))
			c.stalls[in.Peer]++
			in.Unsubscribe()
		}
	}
}

// noteHeard follows each of a session's messages.
func (in *Inbound) noteHeard(now time.Duration, message *wire.Message) {
	in.heardAt = now
	if message.GetStart() == nil && message.GetEnd() == nil {
		in.Peer.workedAt.Store(int64(now))
	}
	if message.GetRows() != nil || message.GetForwarded() != nil && in.Receiver.State() != feed.CaughtUp {
		in.Peer.gainedAt.Store(int64(now))
	}
	if message.GetProgress() != nil {
		delete(in.copy.stalls, in.Peer)
	}
}

// Idle returns for how long since some time the peer has answered pings, and yet fed no partition at all.
// Like endSilentSessions, it allows for a thin way back.
func (p *Peer) Idle(now, since time.Duration) time.Duration {
	return now - p.Silence(now) - max(since, time.Duration(p.workedAt.Load())) - answerFrames*p.MessageWait(now)
}

// endIfStuck is the sender's part. It is given the messages of one turn, and reports whether it has ended the session.
func (out *Outbound) endIfStuck(now time.Duration, sent []*wire.Message) bool {
	if len(sent) == 0 {
		return false // if that lasts, the receiver notices
	}
	owesRows := out.Sender.OwesRows()
	if owesRows && sent[0].GetPiece() != nil {
		return false // that a layer moves says nothing of the rows
	}
	c, progress := out.copy, sent[0].GetProgress()
	stands := progress != nil && progress.Advance == 0 && row.Version(progress.From) < c.Partition.Rows.Frontier
	// Top-k holds rows back on purpose, and blocks that are being forwarded do not come this way.
	// A layer that is ready to go is only waiting for those of other partitions. That excuses no row that could go.
	if !stands || c.Options.Policy == priority.TopK || out.Sender.Forwarding() || out.Sender.Walking() || out.Sender.HasLayer() && !owesRows {
		out.movedAt = now
	}
	if now-out.movedAt <= c.stallTimeout() {
		return false
	}
	c.Log.Warn("ending a feed, since it finds nothing to send to a receiver that is behind", "to", out.Peer.Remote.Name)
	out.end()
	if out.Region != nil {
		out.Feed.StandBy() // this feed outlives the session, so have the next one queue its backlog afresh
	}
	return true
}
