package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larkfeed/freshet/internal/network/leader"
)

// What has been sent cannot be taken back, and it expires if it waits for long. So a lane keeps in flight only
// what its group acknowledges in a short time, and the rest waits here, where it has no deadline yet. See journal/queues-for-each-node.md.

const (
	// laneSequences is below the 64 that the origin remembers, so a retry is always recognised.
	laneSequences = 32
	laneBytes     = 16 << 20
	// leastWindow keeps a group busy while an answer is on its way.
	leastWindow = 2
	// refusedWindow is for a leader that has refused a part for lack of room.
	refusedWindow = 1
	// firstWindow is for a leader that has yet to answer. A large one could expire whole, and teach nothing.
	firstWindow = 4
	// longestFlight is for how long a window's parts should be in flight. It is far below laneTimeout, and above any usual round trip.
	longestFlight = 2 * time.Second
	// mostSlowdown is how many times longer a round trip is expected to be than the one before its part was sent.
	mostSlowdown = 4
)

// errNoTime is the error of a part that was given up just before its deadline, and never sent.
var errNoTime = fmt.Errorf("the origin is too far behind to acknowledge the rows in time (`freshet status` may say why): %w", context.DeadlineExceeded)

// pace is what a lane has learned from the last answer of its present leader. The zero value knows nothing.
type pace struct {
	window int
	// roundTrip is what a part should expect once the window is full.
	roundTrip time.Duration
}

// flight is when a part was sent, and when it was acknowledged.
type flight struct{ sentAt, answeredAt time.Duration }

// paceShownBy takes a part that has just been acknowledged.
//
// The parts ahead of it may have been nearly through when it was sent, so its own round trip can flatter the path many times over.
// They all count as taking as long as they took to be sent or to be answered, whichever is longer.
func paceShownBy(p *part, roundTrip time.Duration) pace {
	allowed := longestFlight
	if timeout := p.batch.timeout; timeout > 0 {
		allowed = min(allowed, timeout/2)
	}
	took := max(p.sentAt-p.after.sentAt, p.sentAt+roundTrip-p.after.answeredAt, 1)
	window := (time.Duration(p.inFlight)*allowed + took - 1) / took
	window = min(max(window, leastWindow), laneSequences)
	took = min(took, mostSlowdown*roundTrip) // or the parts ahead would pass their stall on
	return pace{window: int(window), roundTrip: max(took, took*window/time.Duration(p.inFlight))}
}

// learn takes what the oldest part has shown by its answer or its timeout.
// One stall makes every part in flight slow, and says nothing of the next ones. So slowness counts only once it has outlasted a flight.
func (l *lane) learn(shown pace, took time.Duration) {
	shown.roundTrip = min(shown.roundTrip, mostSlowdown*l.parts[0].tripBefore)
	l.pace, l.lastTrip = shown, took
}

// hearFullGroup narrows the window if the leader had no room, since all that is sent behind a refused part is sent in vain.
// The next acknowledgement widens it again.
func (l *lane) hearFullGroup(refusal error) {
	if status.Code(refusal) == codes.ResourceExhausted {
		l.change(func() { l.pace.window = refusedWindow })
	}
}

// hasRoom reports whether a new part would be within the largest window.
func (l *lane) hasRoom() bool { return l.isWithinLimits(len(l.parts), l.bytes, l.sequence+1) }

// isWithinLimits reports whether a sequence may be sent while so many parts, of so many bytes, are unacknowledged ahead of it.
func (l *lane) isWithinLimits(parts, bytes int, sequence uint64) bool {
	return parts == 0 || bytes < laneBytes && sequence-l.parts[0].sequence < laneSequences
}

// maySend reports whether there is an unsent part within the present window.
func (l *lane) maySend() bool {
	isFull := l.sent >= cmp.Or(l.pace.window, firstWindow)
	return l.sent < len(l.parts) && !isFull && l.isWithinLimits(l.sent, l.sentBytes, l.parts[l.sent].sequence)
}

// The fates of a batch that has been held up.
const (
	undecided int32 = iota
	chosen
	passedOver
)

// isHopeless reports whether the next part should give its turn to later ones. In a queue that is longer than its callers'
// timeouts, each turn would otherwise come when the time is nearly up, and no batch would succeed.
// A batch needs all its groups, so the first lane in which it has been held up decides for the others.
func (l *lane) isHopeless(p *part) bool {
	b := p.batch
	if b.timeout == 0 || p.isProbe || p.sentAt != 0 {
		return false
	}
	left := b.deadline - leader.Now()
	if isHeldUp := left < b.timeout*3/4; !isHeldUp {
		return false
	}
	newest := l.parts[len(l.parts)-1].batch
	fate := chosen
	if hasSuccessor := newest.timeout == 0 || newest.deadline > b.deadline; hasSuccessor && left < l.pace.roundTrip*5/4 {
		fate = passedOver
	}
	b.fate.CompareAndSwap(undecided, fate)
	return b.fate.Load() == passedOver
}
