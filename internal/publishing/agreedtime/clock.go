// Package agreedtime keeps the time by which all origin nodes date their versions.
//
// A restore point is a version that reads as a time. If each leader went by its own wall clock, one that was five minutes
// slow would keep five minutes of bad training in a rollback, and its log could not show that: the step that ends the
// error looks like five idle minutes. So a node counts the time on its boot clock, and moves it only as far as most
// origin nodes' wall clocks demand. While most are right and answer, it is right. While too few answer, it runs on.
//
// Most clocks may be stepped together, as by a bad time server. The agreed time then follows them, and Steps says
// which times have become unfit for restore points. If all origin machines reboot together, nothing can show such a step,
// so Steps says that the times before are unchecked. journal/agreed-time.md has the alternatives.
package agreedtime

import (
	"slices"
	"time"
)

const (
	// LongestRoundTrip is the most that a reading may have taken.
	LongestRoundTrip = time.Second
	// Tolerance is the largest correction that is no step.
	Tolerance = 2 * time.Second
)

// Reading is what a node has said of its clocks. Wall, Agreed and Remembered count from 1970.
type Reading struct {
	// Asked and Answered are on our own boot clock.
	Asked, Answered time.Duration
	Wall            time.Duration
	// Agreed is zero if the node has no such time yet.
	Agreed time.Duration
	Steps  Steps
	// GuessedAt is that of its Clock.
	GuessedAt time.Duration
	// Remembered is what the agreed time would be if the node had not restarted.
	// It is zero unless the node has no such time yet, and its machine has kept its boot clock.
	Remembered time.Duration
	// New says that the node started on an empty folder, and so had no time to remember.
	New bool
}

// offsets are those from our boot clock that a reading allows.
type offsets struct{ least, most time.Duration }

func (r Reading) offsetsOf(shown time.Duration) offsets {
	return offsets{shown - r.Answered, shown - r.Asked}
}

func (o offsets) nearest(offset time.Duration) time.Duration {
	return min(max(offset, o.least), o.most)
}

// Clock is one node's agreed time. It is a value.
type Clock struct {
	// Set is false until the node has heard from another.
	Set   bool
	Steps Steps
	// GuessedAt is the time that it was first set to, from whichever clocks answered. It is zero once most have agreed.
	GuessedAt time.Duration
	offset    time.Duration
}

// At returns the time since 1970, for a reading of the boot clock. The clock must be Set.
func (c Clock) At(now time.Duration) time.Duration { return now + c.offset }

// Following returns the clock after a round in which it has asked so many nodes. Its own node's reading comes first.
func (c Clock) Following(readings []Reading, nodes int) Clock {
	isSlow := func(r Reading) bool { return r.Answered-r.Asked > LongestRoundTrip }
	if isSlow(readings[0]) {
		return c
	}
	readings = slices.DeleteFunc(slices.Clone(readings), isSlow)
	if joined, ok := c.joining(readings); ok {
		return joined
	}
	var least, most []time.Duration
	for _, r := range readings {
		least = append(least, r.offsetsOf(r.Wall).least)
		most = append(most, r.offsetsOf(r.Wall).most)
		c.Steps = later(c.Steps, r.Steps)
	}
	slices.Sort(least)
	slices.Sort(most)
	switch majority := nodes/2 + 1; {
	case !c.Set && len(readings) >= min(2, nodes):
		// Of two middle clocks it takes the earlier, since versions never fall.
		offset := most[(len(most)-1)/2]
		if before, stepped := c.offsetBeforeAnUnseenStep(readings); stepped {
			now := readings[0].Answered
			return Clock{Set: true, Steps: c.Steps.with(Step{From: now + before, To: now + offset}), offset: offset}
		}
		if c.hasLostTheTime(readings) {
			c.Steps = c.Steps.Unchecked(readings[0].Answered + offset)
		}
		return Clock{Set: true, Steps: c.Steps, GuessedAt: readings[0].Asked + offset, offset: offset}
	case c.Set && len(readings) >= majority:
		demanded := offsets{least[len(least)-majority], most[majority-1]}
		c = c.movedTo(demanded.nearest(c.offset), readings)
		if demanded.most-demanded.least <= Tolerance {
			c.GuessedAt = 0
		}
	}
	return c
}

// isRememberedBy reports whether a node still has the time that followed the last step.
func (c Clock) isRememberedBy(r Reading) bool {
	return r.Remembered != 0 && r.Steps.Count >= c.Steps.Count
}

// hasLostTheTime reports whether the origin has run before, and no node that answers has kept its time.
func (c Clock) hasLostTheTime(readings []Reading) bool {
	return slices.ContainsFunc(readings, func(r Reading) bool { return !r.New }) && !slices.ContainsFunc(readings, c.isRememberedBy)
}

// offsetBeforeAnUnseenStep finds that the clocks were set while all nodes were down: some remember a time, and no wall clock shows any such.
// One that agrees is enough to deny it, since the rest may be one wrong clock, or a machine that was frozen.
func (c Clock) offsetBeforeAnUnseenStep(readings []Reading) (before time.Duration, stepped bool) {
	for _, r := range readings {
		if !c.isRememberedBy(r) {
			continue
		}
		remembered := r.offsetsOf(r.Remembered)
		for _, other := range readings {
			wall := other.offsetsOf(other.Wall).nearest(remembered.least)
			if (remembered.nearest(wall) - wall).Abs() <= Tolerance {
				return 0, false
			}
		}
		before, stepped = remembered.most, true
	}
	return before, stepped
}

// joining takes the time of a node that has been running while we have not, or that has seen a step first.
func (c Clock) joining(readings []Reading) (Clock, bool) {
	own := readings[0].offsetsOf(readings[0].Wall).most
	for _, r := range readings[1:] {
		if r.Agreed != 0 && (!c.Set || r.Steps.Count > c.Steps.Count) {
			return Clock{Set: true, Steps: later(c.Steps, r.Steps), GuessedAt: r.GuessedAt, offset: r.offsetsOf(r.Agreed).nearest(own)}, true
		}
	}
	return c, false
}

func (c Clock) movedTo(offset time.Duration, readings []Reading) Clock {
	// If another node has had that time all along, only our boot clock has stood still, as in a frozen machine.
	hadIt := func(r Reading) bool {
		return r.Agreed != 0 && (r.offsetsOf(r.Agreed).nearest(offset)-offset).Abs() <= Tolerance/2
	}
	if (offset-c.offset).Abs() > Tolerance && !slices.ContainsFunc(readings[1:], hadIt) {
		if c.GuessedAt != 0 { // the error began with the guess, so the times before are as good as they were
			c.Steps = c.Steps.with(Step{From: c.GuessedAt + offset - c.offset, To: c.GuessedAt})
			c.GuessedAt = 0
		}
		now := readings[0].Answered
		c.Steps = c.Steps.with(Step{From: c.At(now), To: now + offset})
	}
	c.offset = offset
	return c
}
