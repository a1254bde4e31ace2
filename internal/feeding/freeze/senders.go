package freeze

import (
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
)

const (
	// contradictionTimeout is how long the other senders have to connect, and show that one's wall clock is merely wrong.
	contradictionTimeout = 10 * time.Second
	// No proof is of use after so many staleness targets.
	rememberedTargets = 6
	// Beyond so many senders, those that have been silent for that long are forgotten. A silent one may only be frozen.
	manySenders = 256
)

// Reading is a sender's clocks, as they were when it sent a ping.
type Reading struct {
	Name        string
	Incarnation uint64
	Tier        Tier
	// Upstream says that the sender is nearer to the origin than this node is. A sibling is not.
	Upstream   bool
	Boot, Wall time.Duration
	// Lead is the sender's word on its own wall clock.
	Lead Lead
	// The clocks were read between these two times of this node's. After may be frontier.Never.
	After, Before time.Duration
}

// sender is what a node remembers of a sender's clocks. It outlives their connections, which a freeze breaks.
type sender struct {
	incarnation uint64
	upstream    bool
	heardAt     time.Duration
	wall        Clock
	// ourLead is over its wall clock, if it is an origin node's. originWall is the origin's, as it passes that on; see origin_clock.go.
	ourLead    Lead
	originWall Clock
	// originLead is the least that the origin's wall clock led this node's boot clock by, when it last passed that on.
	originLead time.Duration
	// relayClock follows its wall clock for shared_step.go. It is nil for an origin node.
	relayClock *relayClock
	// metAfter is for ObserveSender to return.
	metAfter time.Duration
	// step is the jump that its wall clock last showed, if it is a relay's that was known before.
	// That is how a relay looks when it was frozen together with this node, and NTP has set it right.
	step Jump
	// jump is what its wall clock showed when it was met. Detector.senderJump is the largest of these.
	// Without that jump, its wall clock would be ahead of its boot clock by leadWithoutJump.
	jump, leadWithoutJump time.Duration

	// Once measured, the offset of its boot clock lay between low and high at measuredAt.
	measured   bool
	low, high  time.Duration
	measuredAt time.Duration
	// measuredWithoutJump says that there is a range, and that it is not from after a freeze which has yet to be counted.
	measuredWithoutJump bool
	// behind says that its readings have been below that range since behindAt.
	behind   bool
	behindAt time.Duration
}

// ObserveSender takes a reading that came over a connection of some generation. Call it before taking the marks that came with it.
// If it shows that the node has lost time, the node's proofs are aged, and the generation ends.
//
// It returns the time of the node's last mark from before it met the sender's process, which may not know of a freeze that followed.
// For an origin node, whose clocks are not frozen, that is frontier.Never.
func (d *Detector) ObserveSender(generation Generation, reading Reading) (metAfter time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.Ended(generation) {
		return d.newestMark.load()
	}
	now := reading.Before
	s := d.senders[reading.Name]
	if s == nil {
		if len(d.senders) >= manySenders {
			maps.DeleteFunc(d.senders, func(_ string, other *sender) bool { return d.longAgo(now, other.heardAt) })
		}
		s = &sender{metAfter: d.newestMark.load()}
		d.senders[reading.Name] = s
	}
	jump := d.observeBetween(&s.wall, reading.After, reading.Before, reading.Wall)
	s.heardAt = now
	if s.incarnation != reading.Incarnation {
		s.incarnation = reading.Incarnation
		s.metAfter = d.newestMark.load()
		s.measured = false
		s.leadWithoutJump = reading.Wall - reading.Boot - s.jump // it may have another boot clock
	}
	if !s.measured && d.sameBootClock(s, reading) {
		s.measured = true
		d.dropJumpOf(s)
	}
	s.step = Jump{}
	if !s.measured {
		d.meet(s, reading, jump)
	} else if reading.Tier != Origin && s.jump == 0 {
		s.step = d.beyondUsual(jump, now, reading.Wall)
	}
	if s.jump > 0 && reading.Wall-reading.Boot <= s.leadWithoutJump+d.tolerance {
		d.dropJumpOf(s) // its wall clock has gone back again
	}
	if d.originShowsNoJump(s, reading) && s.jump > 0 {
		d.acceptAsWrong(&s.wall)
		d.dropJumpOf(s)
	}
	d.compareBootClocks(s, reading)
	if reading.Tier == Origin {
		d.measureLead(s, reading)
		return frontier.Never
	}
	if s.relayClock == nil {
		s.relayClock = new(relayClock)
	}
	s.relayClock.lead = reading.Wall - now
	d.followSharedStep(now)
	return s.metAfter
}

// largestStep returns the largest of the senders' steps that no mark has settled.
func (d *Detector) largestStep(now time.Duration) (largest Jump) {
	for _, s := range d.senders {
		if s.step.By > largest.By && !d.Settled(s.step) && !d.longAgo(now, s.heardAt) {
			largest = s.step
		}
	}
	return largest
}

// sameBootClock reports whether an origin node's new process has a boot clock that reads what the last one's would.
// Only the process has then restarted, and this node has lost no time, whatever the wall clock says.
//
// A relay's boot clock proves no such thing. It may have been frozen with ours, and its new process would not know.
func (d *Detector) sameBootClock(s *sender, reading Reading) bool {
	if reading.Tier != Origin || !s.measuredWithoutJump {
		return false
	}
	slack := frontier.Drift(reading.Before-s.measuredAt) + d.tolerance
	low := reading.Boot - reading.Before - d.lost.load()
	high := low
	if reading.After != frontier.Never {
		high += reading.Before - reading.After
	}
	return low <= s.high+slack && high >= s.low-slack
}

// meet takes the first reading of a process. Its boot clock shows nothing yet, so its wall clock must stand in:
// all of a node's senders may have restarted while it was frozen.
//
// If that clock shows a jump, marks settle nothing for now, since they have not come past a comparison of boot clocks.
// The jump is dropped once that clock goes back, or the origin's or another upstream sender's shows none, and otherwise believed.
func (d *Detector) meet(s *sender, reading Reading, jump Jump) {
	now := reading.Before
	if jump.By > s.jump && d.knowsUpstream() {
		if d.senderJump.load() == 0 {
			d.senderJumpAt = now
		}
		d.senderJump.store(max(d.senderJump.load(), jump.By))
		s.jump = jump.By
		s.leadWithoutJump = reading.Wall - reading.Boot - jump.By
	}
}

func (d *Detector) knowsUpstream() bool {
	for _, s := range d.senders {
		if s.upstream {
			return true
		}
	}
	return false
}

func (d *Detector) believeUncontradicted(now time.Duration) {
	if jump := d.senderJump.load(); jump > 0 && now-d.senderJumpAt >= contradictionTimeout {
		d.correct(now, jump, OtherRegion) // it is no measurement, so it stays in this region
	}
}

func (d *Detector) clearSenderJump() {
	d.senderJump.store(0)
	for _, s := range d.senders {
		s.jump = 0
	}
}

func (d *Detector) dropJumpOf(s *sender) {
	s.jump = 0
	var largest time.Duration
	for _, other := range d.senders {
		largest = max(largest, other.jump)
	}
	d.senderJump.store(largest)
}

// compareBootClocks narrows the range of a sender's offset, or finds that the offset has left it.
// A delay only widens what a reading allows, so neither a slow network nor a paused process passes for lost time.
func (d *Detector) compareBootClocks(s *sender, reading Reading) {
	now := reading.Before
	drift := frontier.Drift(now - s.measuredAt)
	wasLow, wasHigh := s.low-drift, s.high+drift
	low := reading.Boot - now - d.lost.load()
	if s.measured && low > wasHigh+d.tolerance {
		d.correct(now, low-wasHigh, reading.Tier)
		return
	}
	if reading.After == frontier.Never {
		return
	}
	high := reading.Boot - reading.After - d.lost.load()
	switch {
	case !s.measured:
	case high >= wasLow-d.tolerance:
		low, high = max(low, wasLow), min(high, wasHigh)
	case !s.behind:
		// It is the sender that has lost time. A relay adds that back when it finds out, which must
		// not look like a loss of ours. So the old range stays for a while.
		s.behind = true
		s.behindAt = now
		return
	case !d.longAgo(now, s.behindAt):
		return
	}
	s.behind = false
	s.measured = true
	s.upstream = reading.Upstream
	s.low, s.high, s.measuredAt = low, high, now
	s.measuredWithoutJump = s.jump == 0

	if s.upstream && s.jump == 0 && reading.After >= d.senderJumpAt {
		d.clearSenderJump()
	}
}

func (d *Detector) longAgo(now, then time.Duration) bool {
	return now-then > rememberedTargets*d.options.Target
}

// medianOffset outvotes one wall clock that is wrong. Of two it takes the slower, by which other clocks show the larger jumps.
func (d *Detector) medianOffset(now time.Duration) time.Duration {
	offsets := append(make([]time.Duration, 0, 16), d.own.accepted.load())
	for _, s := range d.senders {
		if !d.longAgo(now, s.heardAt) {
			offsets = append(offsets, s.wall.accepted.load())
		}
	}
	slices.Sort(offsets)
	return offsets[(len(offsets)-1)/2]
}
