// Package health tells a node that is sick, though not dead, from one that is well.
//
// A node is sick when rows do not get through it. A slow link, a full link or a sick sender stops
// rows too, so no figure is ever judged alone: a node is blamed only while another, in the same
// place and with the same work, does well.
//
//   - A [Meter] measures what gets through one connection.
//   - A [Symptom] says whether something has been wrong for long enough to act on.
//   - A [Slowdown] says how short of CPU a process is, and a [Supply] how much its machine's host leaves it.
//   - A [Neighbourhood] is what a relay or host sees of its own region's relays.
//   - A [Report] tells that to the node's peers.
//   - A [Judge] runs on every sender, and finds which of the relays that it feeds are sick.
//
// The judge is the sender because a sick relay may be unable to act, or to talk to its siblings,
// while the sender hears them all and decides which of them it feeds.
//
// No promise rests on anything here. A wrong verdict moves work to another relay, as a death would.
package health

import "time"

// SymptomTimeout returns how long a symptom must last before anyone acts on it: 20 seconds at the default
// staleness target. However short the target, it outlasts a retransmission or a busy scheduler.
func SymptomTimeout(target time.Duration) time.Duration {
	return min(max(target/30, 2*time.Second), 20*time.Second)
}

// Severities for [Symptom.Observe].
const (
	// Present is a symptom at its worst.
	Present = 1.0
	// Absent weighs less, so that a symptom which shows half of the time still adds up.
	Absent = -0.5
	// Unclear changes nothing.
	Unclear = 0.0
)

// longestObservation is the most time that one observation stands for. So an observer
// that wakes from a long pause does not take what it sees first to have lasted all that time.
const longestObservation = time.Second

// Symptom is a leaky bucket, with hysteresis. It lasts from when the bucket is full until it is empty again.
type Symptom struct {
	limit    time.Duration
	level    time.Duration
	observed time.Duration
	started  bool
	lasting  bool
}

// NewSymptom returns a symptom that lasts once it has been present for limit.
func NewSymptom(limit time.Duration) Symptom { return Symptom{limit: limit} }

// Observe adds the time since the last observation, multiplied by severity. A negative severity drains the bucket.
func (s *Symptom) Observe(now time.Duration, severity float64) {
	if s.started {
		elapsed := min(max(now-s.observed, 0), longestObservation)
		s.level = min(max(s.level+time.Duration(severity*float64(elapsed)), 0), s.limit)
	}
	s.observed, s.started = now, true
	switch s.level {
	case s.limit:
		s.lasting = true
	case 0:
		s.lasting = false
	}
}

// Lasts reports whether the symptom should be acted on.
func (s *Symptom) Lasts() bool { return s.lasting }

// Level returns how full the bucket is, from 0 to 1.
func (s *Symptom) Level() float64 { return float64(s.level) / float64(s.limit) }

func severityOf(present bool) float64 {
	if present {
		return Present
	}
	return Absent
}

// Backoff is a wait that doubles each time it is used.
type Backoff struct {
	// First and Longest bound the wait.
	First, Longest time.Duration
	last           time.Duration
}

// Next returns the wait to use now.
func (b *Backoff) Next() time.Duration {
	b.last = max(b.First, min(2*b.last, b.Longest))
	return b.last
}

// Reset makes the next wait the first again.
func (b *Backoff) Reset() { b.last = 0 }
