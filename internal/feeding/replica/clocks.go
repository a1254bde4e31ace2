package replica

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/freeze"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/mux"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// Nodes compare clocks, to find out if one has been frozen; see package freeze. A connection's first frame says
// what the sender's clocks read when it opened. Each ping is the time since then, so it is a reading of both.
// After a step of its wall clock, the sender says what that would have read.

// ErrFrozen is how Receive ends a connection whose pings may be from before a freeze.
var ErrFrozen = errors.New("this machine was frozen with its clock after the connection opened, so it must connect again")

// peerClocks is a connection's part in that.
type peerClocks struct {
	generation freeze.Generation
	// sentWall is the last wall time of the connection's opening that was sent, or zero. Only Next uses it.
	sentWall time.Duration
	// sentLead went with it.
	sentLead freeze.Lead
	remote   atomic.Pointer[wire.Clocks]
	// metAfter is what freeze.Detector.ObserveSender last returned. It is nil before the first reading:
	// zero is a time like any other, that of the machine's boot.
	metAfter atomic.Pointer[time.Duration]
	// metAt is from freeze.Detector.MetAt. It is nil before the first reading.
	metAt atomic.Pointer[time.Duration]
}

// Freezes returns the node's detector.
func (n *Node) Freezes() *freeze.Detector { return n.freezes }

func (n *Node) readWall() time.Duration {
	if n.options.Wall == nil {
		return 0
	}
	return n.options.Wall()
}

// AgeProofs is for a node whose clock has missed some time.
func (n *Node) AgeProofs(lost time.Duration) {
	n.options.Log.Warn("another node's clock shows that this machine was frozen, so its rows now count as that much older", "for", lost.Round(time.Millisecond))
	for c := range n.Copies {
		c.Lock()
		c.Partition.Timeline.Age(lost)
		c.Unlock()
	}
	n.receivers.Counted(lost)
	if n.hooks.ClockMissed != nil {
		n.hooks.ClockMissed()
	}
}

// noteOldestProof tells the detector which marks are still in use. One that is past the bound is not.
func (n *Node) noteOldestProof(now time.Duration) {
	if n.hooks.MakesMarks {
		return
	}
	oldest := now
	for c := range n.Copies {
		c.RLock()
		oldest = min(oldest, max(c.AsOf(), now-c.BoundInForce()))
		c.RUnlock()
		n.checkups.tickSteps.Add(1)
	}
	n.freezes.SetOldestProof(oldest)
}

// noteMark tells the detector that the peer has brought a copy's marks up to some time.
func (p *Peer) noteMark(now, asOf time.Duration, progress *wire.Progress, pingSent time.Duration) {
	checkedAt := asOf
	if progress.ClockCheckedAgeMs != 0 {
		checkedAt = frontier.Anchor(progress.ClockCheckedAgeMs, pingSent)
	}
	metAfter := frontier.Never
	if observed := p.clocks.metAfter.Load(); observed != nil {
		metAfter = *observed
	}
	unbrokenSince := frontier.Never
	if progress.ClockUnbrokenAgeMs != 0 {
		unbrokenSince = frontier.Anchor(progress.ClockUnbrokenAgeMs, now) // here a later time is the safe one
	}
	p.node.freezes.Marked(asOf, checkedAt, unbrokenSince, metAfter)
}

func (p *Peer) tier() freeze.Tier {
	switch {
	case p.Remote.Role == Host:
		return freeze.Host
	case p.Remote.Role == Origin:
		return freeze.Origin
	case p.Local():
		return freeze.OwnRegion
	default:
		return freeze.OtherRegion
	}
}

func (p *Peer) writeClocks(frame *wire.Frame) {
	if frame.Ping == 0 || p.node.options.Wall == nil {
		return
	}
	wall := p.node.options.Wall() - mux.SinceOpening(frame.Ping)
	var lead freeze.Lead
	if p.Local() {
		lead = p.node.freezes.Lead()
	}
	changed := max((wall - p.clocks.sentWall).Abs(), (lead.Most - p.clocks.sentLead.Most).Abs())
	if changed <= p.node.freezes.Tolerance() && lead.Known() == p.clocks.sentLead.Known() {
		return
	}
	p.clocks.sentWall, p.clocks.sentLead = wall, lead
	boot := p.SentAt(0) + p.clocks.generation.LostFor(p.tier())
	frame.Clocks = &wire.Clocks{BootUs: boot.Microseconds(), WallUs: wall.Microseconds(), Corrections: p.clocks.generation.Corrections()}
	frame.Clocks.OtherLostUs = (p.clocks.generation.LostFor(freeze.Host) - p.clocks.generation.LostFor(p.tier())).Microseconds()
	frame.Clocks.LeadUs, frame.Clocks.LeadSlackUs = lead.Most.Microseconds(), lead.Slack.Microseconds()
}

// readClocks comes before the frame's messages. After an error the connection must be closed.
func (p *Peer) readClocks(now time.Duration, frame *wire.Frame, pingSent time.Duration) error {
	if frame.Clocks != nil {
		p.clocks.remote.Store(frame.Clocks)
		if p.waitsForCheck() {
			receiver := freeze.Receiver{Name: p.Remote.Name, Incarnation: p.Remote.Incarnation, Corrections: frame.Clocks.Corrections}
			p.clocks.metAt.Store(new(p.node.freezes.MetAt(receiver, now)))
		}
	}
	opened := p.clocks.remote.Load()
	if opened != nil && frame.Ping != 0 && p.sendsMarks() {
		since := mux.SinceOpening(frame.Ping)
		metAfter := p.node.freezes.ObserveSender(p.clocks.generation, freeze.Reading{
			Name: p.Remote.Name, Incarnation: p.Remote.Incarnation,
			Tier: p.tier(), Upstream: p.direction == Upstream || !p.Local(),
			Boot: freeze.Micros(opened.BootUs) + since, Wall: freeze.Micros(opened.WallUs) + since,
			Lead: leadOf(opened), After: pingSent, Before: now,
		})
		p.clocks.metAfter.Store(&metAfter)
	}
	if frame.Ping != 0 {
		p.lossShownBy(frame.Ping, pingSent, now)
	}
	if p.predatesFreeze() {
		return ErrFrozen
	}
	return nil
}

func leadOf(clocks *wire.Clocks) freeze.Lead {
	ahead, behind := freeze.Micros(clocks.LeadUs), freeze.Micros(-clocks.LeadUs)
	return freeze.Lead{Most: ahead - behind, Slack: freeze.Micros(clocks.LeadSlackUs)}
}

// sendsMarks reports whether the node trusts the peer for its proofs of freshness. No other peer's clock may age those.
func (p *Peer) sendsMarks() bool {
	if p.direction == Alongside && p.Remote.Role == Relay {
		return p.Local() || p.subscribed.Load()
	}
	return p.direction == Upstream
}

// predatesFreeze reports whether the node has corrected its proofs since the connection opened.
func (p *Peer) predatesFreeze() bool { return p.node.freezes.Ended(p.clocks.generation) }

// holdsMarks reports whether the peer must wait for its marks.
//
// Say that two relays are frozen together, and one restarts with its wall clock still behind. It shows the other no jump, and has
// no earlier reading of the origin's clock. It would keep marks that look too young, and pass them on to its hosts.
// So would one that has already found out. So a relay sends it no marks until its own clock has been checked since they met.
// The same goes for a host; but see holdDoubtfulMarks.
func (p *Peer) holdsMarks() bool {
	if checkedSince := p.node.hooks.ClockCheckedSince; checkedSince != nil {
		return !checkedSince(p.SentAt(0))
	}
	if !p.waitsForCheck() {
		return false
	}
	metAt := p.clocks.metAt.Load()
	return metAt == nil || p.node.freezes.CheckedAt() <= *metAt
}

// holdDoubtfulMarks takes the time of the mark that the copy rests on.
//
// A relay whose senders have restarted is checked only once all its copies have caught up, and a host must not wait for another model.
// Only the marks from before they met can look too young, so a copy that no longer needs those sends the others.
func (out *Outbound) holdDoubtfulMarks(asOf time.Duration) {
	hold, metAt := out.Peer.holdsMarks(), out.Peer.clocks.metAt.Load()
	if hold && out.Peer.Remote.Role == Host && metAt != nil && asOf > *metAt {
		out.Sender.SkipMarks(*metAt)
		hold = false
	}
	out.Sender.HoldMarks(hold)
}

func (p *Peer) waitsForCheck() bool { return p.node.passesOnMarks() && p.Remote.Role != Origin }

func (n *Node) passesOnMarks() bool { return n.options.Wall != nil && !n.hooks.MakesMarks }

// writeClockCheck says for which span of time the node has counted any freeze, and shows it to the peer.
func (out *Outbound) writeClockCheck(turn mux.Turn, progress *wire.Progress) {
	peer := out.Peer
	if !peer.node.passesOnMarks() {
		return
	}
	freezes := peer.node.freezes
	progress.ClockCheckedAgeMs = max(1, frontier.Age(frontier.Mark{AsOf: freezes.CheckedAt()}, turn.PingArrived))
	if since := freezes.UnbrokenSince(peer.clocks.generation, peer.tier()); since != frontier.Never {
		progress.ClockUnbrokenAgeMs = uint64(max(1, (turn.Now - since).Milliseconds()))
	}
}

// lossShownBy takes a ping that the peer sent between two times of this node's, of which the first may be frontier.Never.
// It returns how much older the marks that answer the ping must be made; see freeze.Receivers.
func (p *Peer) lossShownBy(ping uint64, after, before time.Duration) freeze.Loss {
	opened := p.clocks.remote.Load()
	if opened == nil || p.node.options.Wall == nil {
		return freeze.Loss{}
	}
	since := mux.SinceOpening(ping)
	return p.node.receivers.Observe(freeze.Reading{
		Name: p.Remote.Name, Incarnation: p.Remote.Incarnation, After: after, Before: before,
		Boot: freeze.Micros(opened.BootUs) + freeze.Micros(opened.OtherLostUs) + since, Wall: freeze.Micros(opened.WallUs) + since,
	})
}
