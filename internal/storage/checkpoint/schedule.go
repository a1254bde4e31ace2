package checkpoint

import "time"

// The feed is a relay's or host's log: a checkpoint only shortens the catch-up
// after a restart, and lets tombstones go. So it is written seldom. Saving
// once half the bytes have changed writes two bytes for each byte applied.
const (
	changedShare = 0.5
	// targetsBetween is how many staleness targets a change stays unsaved at most.
	targetsBetween = 3
	// restsPerTarget limits how often a small, busy partition is rewritten.
	restsPerTarget = 10
	// filledShare is how much must have changed, by the time a copy is first
	// ready, for it to be saved at once: a fill passes, and a restart does not.
	filledShare = 0.1
)

// schedule decides when one partition is saved.
type schedule struct {
	// last is when the file was last loaded or written, or failed to be.
	last time.Duration
	// wasReady is set once the copy has been ready, and filled from then until
	// the next attempt, if getting ready took many changes.
	wasReady, filled bool
}

// urgency is 1 or more if the partition is due, and higher the longer it has been.
func (s *schedule) urgency(now, target time.Duration, changed, held int64, ready bool) float64 {
	share := float64(changed) / float64(max(held, 1))
	if ready && !s.wasReady {
		s.wasReady, s.filled = true, share >= filledShare
	}
	waited := now - s.last
	switch {
	case changed == 0:
		return 0
	case s.filled:
		return 1 + float64(waited)/float64(target)
	case waited < target/restsPerTarget:
		return 0
	case share >= changedShare:
		return 1 + float64(waited)/float64(target)
	default:
		return float64(waited) / float64(targetsBetween*target)
	}
}

func (s *schedule) attempted(now time.Duration) { s.last, s.filled = now, false }

// outdated reports whether a file that will not be rewritten should be removed.
func (s *schedule) outdated(now, target time.Duration, changed, held int64) bool {
	return changed > 0 && (changed >= held || now-s.last >= targetsBetween*target)
}
