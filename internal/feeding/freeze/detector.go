// Package freeze finds out that a node's own clock has stood still.
//
// Every proof of freshness is a time on the node's boot clock. A hypervisor can stop a machine together with
// that clock. An hour later the node wakes, and its proofs look an hour younger than they are.
// Only another clock can show that, and there are two kinds.
//
// A sender's boot clock is never stepped. If it has advanced by an hour more than ours, we have lost
// that hour. The node then makes all its proofs an hour older, before it takes any more from that sender (senders.go).
//
// A wall clock, be it the node's own, a relay's or a caller's, may just be wrong. So its jump is only a suspicion:
// the node adds the jump to the age of its proofs, until it has a mark that the origin made after the jump was seen (jump.go).
// That mark has come past a comparison of boot clocks at every hop, so any lost time has been counted by then.
// A relay that has just restarted has had nothing to compare with, so its marks do not count yet; see Detector.Marked.
// It could never find out that another relay's old marks look too young, and nor could a node that has just aged its own.
// So that relay holds them back until it has had a new one (meetings.go).
// Marks come about twice a second anyway, so a suspicion causes no traffic. The jump of a caller's clock counts only in the answers to that caller.
//
// A node may also be frozen together with all its senders, or have none, as on the origin. So a sender dates its marks
// by each receiver's clock too, for that receiver alone (receivers.go). If that receiver was frozen too, only a
// caller's clock is left. So what that has gained also counts against every older proof, whatever marks have come since (doubt.go).
// A caller that names itself is remembered across connections, together with a clock that is never stepped (callers.go).
// So does a step that the node's wall clock shares with the origin's, as NTP makes after a freeze of the callers too (shared_step.go).
//
// journal/frozen-clocks.md has the other designs, and what this one leaves open.
package freeze

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
)

const (
	// ProofTimeout is how long a jump may wait for its mark before the node takes it seriously: it
	// then refuses the lookups that were waiting, and its readiness counts the jump too.
	ProofTimeout = 3 * time.Second
	// maxJump is far above any bound. It keeps sums of times from overflowing.
	maxJump = 365 * 24 * time.Hour
	// maxMicros does the same for a clock's reading. It is in the year 2112.
	maxMicros = 1 << 52
	// Clocks may disagree by one part in toleranceParts of the staleness target, and at least by minTolerance.
	// That fits within the margin by which a frontier.Gate shuts early.
	toleranceParts = 1000
	minTolerance   = 100 * time.Millisecond
)

// Micros turns a reading that has come over the network into a duration.
func Micros(micros int64) time.Duration {
	return time.Duration(min(max(micros, 0), maxMicros)) * time.Microsecond
}

// Options is fixed for the life of a detector.
type Options struct {
	// Target is the staleness target.
	Target time.Duration
	// Wall reads the node's wall clock, as the time since 1970.
	Wall func() time.Duration
	// AgeProofs makes all of the node's proofs older. It must not call Tick, GiveUp, Generation, MetAt or ObserveSender.
	AgeProofs func(by time.Duration)
}

// Detector watches one node's clock. It is safe for concurrent use.
// Tick, TickIfStepped, GiveUp, Generation, MetAt and ObserveSender may wait for AgeProofs. The other methods may be called under a copy's lock.
type Detector struct {
	options   Options
	tolerance time.Duration
	own       Clock
	pauses    pauses
	callers   callers

	// lost is all the time that the node's clock is known to have missed, and corrections is how often that has grown.
	lost        duration
	corrections atomic.Uint64
	// newestMark is the time of the newest mark that the node has had, for any partition.
	// markedAt is the same for the marks that can settle a jump.
	newestMark, markedAt duration
	// unbrokenSince is the time from which on boot clocks were compared at every hop, up to markedAt.
	unbrokenSince duration
	// oldestProof is from SetOldestProof.
	oldestProof duration
	// usualOffset is the offset of a wall clock that is right; see Clock. It is the median of the node's own and its senders'.
	usualOffset duration
	// clusterBaseline is that of the cluster's wall clocks, with which a new caller's is compared; see doubt.go.
	clusterBaseline baseline
	shared          sharedStep
	// ownJump is what the node's wall clock showed at the last tick, and senderJump what a sender's shows; see senders.go.
	ownJump, senderJump duration
	// steppedJump is the largest step that the wall clock of a running relay showed at the last tick.
	steppedJump duration
	// overdueJump is the largest of those, once one has lasted for ProofTimeout or the node is cut off. A lookup may then give up on any.
	overdueJump duration
	// leadAtTick is how far the node's wall clock was ahead of its boot clock at the last tick.
	leadAtTick duration
	// lead is nil until the node has heard the origin.
	lead atomic.Pointer[Lead]

	mu      sync.Mutex
	senders map[string]*sender
	lostBy  [Host]time.Duration
	// correctedAt is when each of those last grew.
	correctedAt [Host]time.Duration
	meetings    map[string]meeting
	// ownJump and senderJump have been above zero since these times.
	ownJumpAt, senderJumpAt time.Duration
}

type duration struct{ nanos atomic.Int64 }

func (d *duration) load() time.Duration   { return time.Duration(d.nanos.Load()) }
func (d *duration) store(v time.Duration) { d.nanos.Store(int64(v)) }

// New returns a detector. It judges no clock before the first call of Tick or Generation.
func New(options Options) *Detector {
	d := &Detector{options: options, tolerance: toleranceFor(options.Target), senders: map[string]*sender{}, meetings: map[string]meeting{}}
	d.newestMark.store(frontier.Never)
	d.markedAt.store(frontier.Never)
	d.unbrokenSince.store(frontier.Never)
	d.oldestProof.store(frontier.Never)
	d.usualOffset.store(Micros(maxMicros))
	return d
}

func toleranceFor(target time.Duration) time.Duration {
	return max(target/toleranceParts, minTolerance)
}

// Tolerance returns by how much clocks may disagree without showing a jump.
func (d *Detector) Tolerance() time.Duration { return d.tolerance }

// Tick reads the node's wall clock, and does what depends on time passing.
func (d *Detector) Tick(now time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.tick(now)
}

// TickIfStepped is for a lookup, which may come between a step of the node's wall clock and the next tick. now must have just been read.
func (d *Detector) TickIfStepped(now time.Duration) {
	if d.options.Wall()-now > d.leadAtTick.load()+d.tolerance {
		d.Tick(now)
	}
}

func (d *Detector) tick(now time.Duration) {
	defer d.leadAtTick.store(d.options.Wall() - now)
	d.pauses.tick(now)
	d.believeUncontradicted(now)
	jump := d.readOwn(now)
	if d.ownJump.load() == 0 {
		d.ownJumpAt = jump.SeenAt
	}
	jump.SeenAt = d.ownJumpAt // a second step does not make a refusing node ready again
	d.ownJump.store(jump.By)
	d.usualOffset.store(d.medianOffset(now))
	d.chooseLead(now)
	d.followCluster(now)
	d.followSharedStep(now)

	stepped := d.largestStep(now)
	d.steppedJump.store(stepped.By)

	var largest, overdue time.Duration
	noMarkComes := d.cutOff(now)
	for _, jump := range []Jump{jump, stepped, d.SharedStep(), {By: d.senderJump.load(), SeenAt: d.senderJumpAt}} {
		largest = max(largest, jump.By)
		noMarkComes = noMarkComes || jump.By > 0 && jump.Overdue(now)
	}
	if noMarkComes {
		overdue = largest
	}
	d.overdueJump.store(overdue)
}

// readOwn returns the jump of the node's own wall clock.
func (d *Detector) readOwn(now time.Duration) Jump {
	reading := d.options.Wall()
	return d.beyondUsual(d.Observe(&d.own, now, reading), now, reading)
}

// beyondUsual returns the part of a jump that took a clock ahead of the others. A slow clock that is stepped to agree with them has none.
func (d *Detector) beyondUsual(jump Jump, now, reading time.Duration) Jump {
	ahead := reading - now - d.lost.load() - d.usualOffset.load()
	if ahead <= d.tolerance {
		return Jump{}
	}
	jump.By = min(jump.By, ahead)
	return jump
}

// SetOldestProof says that none of the node's answers rests on a mark from before some time.
func (d *Detector) SetOldestProof(asOf time.Duration) { d.oldestProof.store(asOf) }

// Marked says that a sender has brought a mark which the origin made at some time. metAfter is from ObserveSender.
//
// Say that a host is frozen together with its relay, and the relay then restarts. The new process cannot know of the
// lost time, so nobody ages the host's old marks. Its own marks therefore settle a jump only once the old ones are out of use.
// Nor may they settle it by way of a sibling that was frozen too. So a mark settles nothing after senderCheckedAt, its sender's CheckedAt.
// The same holds if the chain of boot clocks broke further up, at a time that the node has not yet counted: senderUnbrokenSince.
func (d *Detector) Marked(asOf, senderCheckedAt, senderUnbrokenSince, metAfter time.Duration) {
	// Two partitions may race here. The earlier time may then win, until the next mark.
	if asOf > d.newestMark.load() {
		d.newestMark.store(asOf)
	}
	if metAfter != frontier.Never && d.oldestProof.load() <= metAfter {
		return
	}
	markedAt, checkedAt := d.markedAt.load(), min(asOf, senderCheckedAt)
	if d.senderJump.load() != 0 || checkedAt == frontier.Never {
		return
	}
	since := senderUnbrokenSince
	if metAfter != frontier.Never {
		since = max(since, min(checkedAt, d.oldestProof.load())) // which is after any freeze that followed metAfter
	}
	switch {
	case since <= markedAt:
		since = min(since, d.unbrokenSince.load())
	case markedAt != frontier.Never && senderUnbrokenSince > markedAt && d.oldestProof.load() <= senderUnbrokenSince:
		return
	}
	d.unbrokenSince.store(since)
	if checkedAt > d.markedAt.load() {
		d.markedAt.store(checkedAt)
	}
}

// UnbrokenSince returns a time such that a peer is shown any freeze between then and CheckedAt, or frontier.Never if it is shown all.
func (d *Detector) UnbrokenSince(generation Generation, peer Tier) time.Duration {
	since := d.unbrokenSince.load()
	for tier := peer; tier < Host; tier++ {
		if generation.lostBy[tier] > 0 { // LostFor leaves it out
			since = max(since, generation.correctedAt[tier])
		}
	}
	return since
}

// CheckedAt returns a time such that the node has counted any freeze before it, or frontier.Never.
func (d *Detector) CheckedAt() time.Duration { return d.markedAt.load() }

// Settled reports whether the node has a mark from after it saw a jump. Any lost time has been counted by then.
func (d *Detector) Settled(jump Jump) bool { return d.markedAt.load() > jump.SeenAt }

// GiveUp reports whether a lookup must stop waiting for the mark that would settle a jump. If so, readiness
// counts the node's own jumps from now on, and not only from the next tick. A caller's never count there.
//
// A node that is cut off expects no mark. If some of the lookup's partitions are fresh, waiting would
// use up the time in which the caller can ask again for those.
func (d *Detector) GiveUp(jump Jump, now time.Duration, someAreFresh bool) bool {
	givesUp := jump.Overdue(now) || someAreFresh && d.cutOff(now)
	if givesUp {
		d.Tick(now)
	}
	return givesUp
}

func (d *Detector) cutOff(now time.Duration) bool { return d.CheckedAt() < now-ProofTimeout }

// ForReadiness returns what to add to the age of the node's proofs when it says whether it is ready.
// A step of a wall clock does not show here, unless the origin is out of reach, or shares the step while the node is behind.
func (d *Detector) ForReadiness() time.Duration { return d.overdueJump.load() }

// ForCaller returns what to add to the age of the node's proofs in an answer to a caller,
// given a reading of its wall clock that has just arrived. A reading of zero is none. TickIfStepped must come first.
func (d *Detector) ForCaller(clock *Clock, now, reading time.Duration) Jump {
	var theirs Jump
	if reading != 0 && !d.waitedForPause(clock, now, reading) {
		theirs = d.Observe(clock, now, reading)
	}
	ours := Jump{By: max(d.ownJump.load(), d.senderJump.load(), d.steppedJump.load()), SeenAt: now}
	if theirs.By >= ours.By {
		return theirs
	}
	if d.overdueJump.load() > 0 {
		ours.SeenAt = now - ProofTimeout
	}
	return ours
}

// Generation is the time between two corrections of a node's proofs. A connection belongs to the generation in which it opened.
// Marks are dated by its pings, which may be from before a freeze, so it must not be used in a later one.
type Generation struct {
	number uint64
	// lostBy is the time that the node's clock is known to have missed, by the tier whose clock showed it.
	lostBy, correctedAt [Host]time.Duration
}

// Corrections returns how many came before the generation.
func (e Generation) Corrections() uint64 { return e.number }

// Tier is a peer's place on the way from the origin to the hosts.
type Tier uint8

// The tiers. The middle two are of relays.
const (
	Origin Tier = iota
	OtherRegion
	OwnRegion
	Host
)

// LostFor returns the lost time to add to the boot clock that a peer is shown. The peer may have been frozen
// together with this node, and finds out that way. It is told only what earlier tiers have shown,
// or a correction could go round a ring of relays for ever.
func (e Generation) LostFor(peer Tier) (lost time.Duration) {
	for _, shown := range e.lostBy[:peer] {
		lost += shown
	}
	return lost
}

// Generation returns the present one.
func (d *Detector) Generation(now time.Duration) Generation {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.tick(now)
	return Generation{number: d.corrections.Load(), lostBy: d.lostBy, correctedAt: d.correctedAt}
}

// Ended reports whether the node has corrected its proofs since a generation, or is doing so.
func (d *Detector) Ended(generation Generation) bool {
	return d.corrections.Load() != generation.number
}

// correct counts some time as lost. Lookups go on meanwhile, so it counts as a jump until every proof has been aged.
func (d *Detector) correct(now, lost time.Duration, shownBy Tier) {
	lost = min(lost, maxJump)
	d.senderJump.store(lost)
	d.corrections.Add(1)
	d.options.AgeProofs(lost)
	d.lost.store(d.lost.load() + lost)
	d.lostBy[shownBy] += lost
	d.correctedAt[shownBy] = now
	for _, s := range d.senders {
		s.step = Jump{} // its next reading shows what is left of that
		if s.jump > 0 {
			s.measured = false // it was first measured after the freeze, by a clock that was behind
		}
	}
	d.clearSenderJump()
}
