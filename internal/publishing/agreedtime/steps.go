package agreedtime

import (
	"iter"
	"slices"
	"time"
)

// mostSteps are kept. All the time before them counts as one period.
const mostSteps = 64

// Step is a jump of the agreed time. Both ends count from 1970.
type Step struct{ From, To time.Duration }

// Steps is a value, and is saved as JSON.
type Steps struct {
	// Count includes those that are no longer among the Recent.
	Count  uint64
	Recent []Step
	// UncheckedUntil is the last time at which the agreed time began anew, with no node to remember the one before.
	// The clocks may have been stepped then, by any amount.
	UncheckedUntil time.Duration `json:",omitempty"`
}

func (s Steps) with(step Step) Steps {
	s.Count++
	s.Recent = slices.Concat(s.Recent[max(0, len(s.Recent)+1-mostSteps):], []Step{step})
	return s
}

// Unchecked returns the steps with all the times until one counted as unchecked.
func (s Steps) Unchecked(until time.Duration) Steps {
	s.UncheckedUntil = max(s.UncheckedUntil, until)
	return s
}

// IsChecked reports whether every step since a time would have been seen.
func (s Steps) IsChecked(at time.Duration) bool { return at > s.UncheckedUntil }

// later merges what two nodes know.
func later(ours, theirs Steps) Steps {
	if theirs.Count > ours.Count {
		return theirs.Unchecked(ours.UncheckedUntil)
	}
	return ours.Unchecked(theirs.UncheckedUntil)
}

// period is the time before one step, and after any other, as it was dated then. By the present clock it was later by shift.
type period struct{ start, end, shift time.Duration }

// misdated yields the periods with which the present clock disagrees.
func (s Steps) misdated() iter.Seq[period] {
	return func(yield func(period) bool) {
		var shift time.Duration
		for i, step := range slices.Backward(s.Recent) {
			shift += step.To - step.From
			p := period{end: step.From, shift: shift}
			if i > 0 {
				p.start = s.Recent[i-1].To
			}
			if shift.Abs() > Tolerance && !yield(p) {
				return
			}
		}
	}
}

// UnfitUntil returns zero if just the changes from before a time are dated before it, by the present clock.
// Otherwise it returns the end of the times that are as unfit for a restore point.
func (s Steps) UnfitUntil(at time.Duration) (until time.Duration) {
	for p := range s.misdated() {
		if first, last := p.start+min(p.shift, 0), p.end+max(p.shift, 0); first < at && at <= last {
			until = max(until, last)
		}
	}
	return until
}

// Latest returns the highest time that the clock has shown, and so that a version may have.
func (s Steps) Latest(now time.Duration) time.Duration {
	for _, step := range s.Recent {
		now = max(now, step.From)
	}
	return now
}

// Earliest returns the lowest time that it would be by any clock that was agreed on so recently.
// History is trimmed by that, so that clocks which jump ahead delete none of it.
func (s Steps) Earliest(now, recently time.Duration) time.Duration {
	earliest := now
	for p := range s.misdated() {
		if byThatClock := now - p.shift; byThatClock-p.end < recently {
			earliest = min(earliest, byThatClock)
		}
	}
	return earliest
}
