package serving

import (
	"math"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
	"github.com/larkfeed/freshet/internal/feeding/replica"
)

// A plain host that has crashed starts empty, and after a loss of power all of a shard's hosts do so
// at once. What limits them then is their relays' network cards. So a copy that has just started takes its
// rows from one relay alone, in a fill (feed/fill.go), and only afterwards turns to any other.
//
// An empty host fills a few partitions from each relay at a time, and gives the next to whichever relay
// has finished one. So a faster relay does more, and a partition's fill is short: the changes that arrive
// meanwhile wait in the relay's memory, and are sent raw. Each host begins at a different partition.
//
// A fill that breaks off is resumed, at whichever relay has room.

// fillState is how far a copy is with its first session.
type fillState uint8

const (
	// awaitingFill is a copy that has had no session yet.
	awaitingFill fillState = iota
	// filling is a copy whose only session has not caught up. Once it has, the copy has a position that is good at any relay.
	filling
	// filled is a copy that follows its relays in the usual way. Its fill is over, or has been refused or overtaken.
	filled
)

const (
	// A relay fills this part of a host's partitions at a time, and at least two, so that it never waits for the host's next tick.
	fillShare  = 16
	leastFills = 2
	// overtakeAfter is how long a relay has nothing to fill before it is asked for the partitions that
	// others are filling overtakeTimes more slowly than it did. So a relay that has stalled holds nobody up.
	overtakeAfter = 2 * time.Second
	overtakeTimes = 8
)

// copyFill is one copy's part in filling a host.
type copyFill struct {
	state fillState
	// session is set while the copy is filling.
	session *replica.Inbound
	// streams says that the session has sent its images and compared the rest, so that another fill may have its place.
	streams bool
	// tooSlow is the relay that the fill has been taken from, or nil.
	tooSlow *replica.Peer
	// pace measures the session's rows.
	pace pace
	// connected is the copy's relays as of the last tick, the one that imports first.
	connected []*replica.Peer
}

// filler shares a host's fills among its relays. Only the node's tick uses it.
type filler struct {
	// busyAt is when each relay last had a fill to do, or was first seen.
	busyAt map[string]time.Duration
	// fastest is the most bytes a second that a fill from each relay has brought.
	fastest map[string]float64
}

// pace is how fast a copy's rows come, over windows of half of overtakeAfter. Bytes are counted as in feed.Partition.Changed.
type pace struct {
	first, atWindow int64
	windowBegan     time.Duration
	// bytesPerSecond is that of the last window. It is infinite until the first has ended.
	bytesPerSecond float64
}

func (p *pace) observe(now time.Duration, bytes int64) {
	if window := now - p.windowBegan; window >= overtakeAfter/2 {
		p.bytesPerSecond = float64(bytes-p.atWindow) / window.Seconds()
		p.atWindow, p.windowBegan = bytes, now
	}
}

// tickFill reports whether the copy is filled. Until then the filler chooses its sessions.
func (c *hostCopy) tickFill(now time.Duration, peers []*replica.Peer) bool {
	f := &c.fill
	if f.state == filling {
		f.pace.observe(now, c.Partition.Changed)
		f.streams = f.session.Receiver.State() >= feed.Streaming
		switch broken := !slices.Contains(c.Inbound, f.session); {
		case broken && !f.streams && (c.Partition.Changed > f.pace.first || f.session.Peer.Closed()):
			*f = copyFill{state: awaitingFill, tooSlow: f.tooSlow}
		case broken || f.session.Receiver.State() == feed.CaughtUp || f.streams && f.session.Peer.Offered().Imports(c.ID) || c.Restored():
			*f = copyFill{state: filled}
		}
	}
	if f.state == filled {
		return true
	}
	f.connected = slices.DeleteFunc(slices.Clone(peers), func(peer *replica.Peer) bool { return !c.IsHolder(peer) })
	rank := func(peer *replica.Peer) int {
		if peer == f.tooSlow {
			return len(peers)
		}
		if peer.Offered().Imports(c.ID) {
			return -1
		}
		return slices.Index(c.Holders().All, peer.Remote.Name)
	}
	slices.SortFunc(f.connected, func(a, b *replica.Peer) int { return rank(a) - rank(b) })
	return false
}

// tick starts the fills for which there is room. It takes each copy's lock.
func (f *filler) tick(now time.Duration, node *Node) {
	var copies []*hostCopy
	fills := map[string]int{} // by relay
	for base := range node.Copies {
		c := base.Policy.(*hostCopy)
		copies = append(copies, c)
		if c.fill.state == filling && !c.fill.streams {
			relay := c.fill.session.Peer.Remote.Name
			fills[relay]++
			if rate := c.fill.pace.bytesPerSecond; !math.IsInf(rate, 1) {
				f.fastest[relay] = max(f.fastest[relay], rate)
			}
		}
	}
	if !slices.ContainsFunc(copies, func(c *hostCopy) bool { return c.fill.state != filled }) {
		return
	}
	room := max(leastFills, len(copies)/fillShare)
	for i := range copies {
		first := int(copies[i].Options.Self.Incarnation % uint64(len(copies)))
		copies[(first+i)%len(copies)].beginFill(now, fills, room)
	}
	for relay := range fills {
		f.busyAt[relay] = now
	}
	for _, c := range copies {
		overtakes := func(relay *replica.Peer) bool {
			return f.idle(now, relay) && overtakeTimes*c.fill.pace.bytesPerSecond <= f.fastest[relay.Remote.Name]
		}
		if c.fill.state == filling && slices.ContainsFunc(c.fill.connected, overtakes) {
			c.overtake()
		}
	}
}

// overtake moves a fill that can be resumed to another relay, once. Any other copy keeps its session, and may have a second.
func (c *hostCopy) overtake() {
	c.Lock()
	defer c.Unlock()
	slow := c.fill.session
	if c.fill.tooSlow != nil || c.fill.streams || c.Partition.Rows.Frontier > 0 || !slices.Contains(c.Inbound, slow) {
		c.fill = copyFill{state: filled}
		return
	}
	slow.Unsubscribe()
	c.fill = copyFill{state: awaitingFill, tooSlow: slow.Peer}
}

func (f *filler) idle(now time.Duration, relay *replica.Peer) bool {
	busyAt, seen := f.busyAt[relay.Remote.Name]
	if !seen {
		f.busyAt[relay.Remote.Name] = now
	}
	return seen && now-busyAt >= overtakeAfter
}

// beginFill subscribes to the first relay that has room. A copy that has a frontier from its disk lacks little, so it does not wait for room.
func (c *hostCopy) beginFill(now time.Duration, fills map[string]int, room int) {
	if c.fill.state != awaitingFill {
		return
	}
	c.Lock()
	defer c.Unlock()
	for _, relay := range c.fill.connected {
		if c.Closed() || fills[relay.Remote.Name] >= room && c.Partition.Rows.Frontier == 0 {
			continue
		}
		c.Subscribe(now, relay, nil)
		if session := c.InboundFrom(relay); session != nil {
			c.fill.state, c.fill.session = filling, session
			c.fill.pace = pace{first: c.Partition.Changed, atWindow: c.Partition.Changed, windowBegan: now, bytesPerSecond: math.Inf(1)}
			fills[relay.Remote.Name]++
			return
		}
	}
}
