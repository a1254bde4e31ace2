package replica

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
)

// A sender counts how the sessions of its own site begin, and logs how each came to catch up, or why it did not.

// notableCatchUp is the length from which a catch-up is logged by default.
const notableCatchUp = time.Second

// course is what is known of a session's catch-up.
type course struct {
	openedAt time.Duration
	// behindRows is how many rows it was known to lack at first.
	behindRows int
	// caughtUp says that the catch-up is over, and has been logged.
	caughtUp bool
}

func (out *Outbound) noteOpened(now time.Duration) {
	if out.Peer.Local() {
		out.course.openedAt = now
		out.course.behindRows, _ = out.Sender.Backlog()
		out.copy.Node.begun[out.Sender.Beginning()].Add(1)
	}
}

// noteCourse follows each turn that may have had a Progress.
func (out *Outbound) noteCourse(now time.Duration) {
	if !out.Peer.Local() || out.course.caughtUp || out.Sender.State() != feed.CaughtUp {
		return
	}
	out.course.caughtUp = true
	log := out.copy.Log.Debug
	if now-out.course.openedAt >= notableCatchUp {
		log = out.copy.Log.Info
	}
	out.logCourse(log, "a receiver has caught up", "took", (now - out.course.openedAt).Round(time.Millisecond))
}

// noteClosed precedes the closing of the session.
func (out *Outbound) noteClosed() {
	switch {
	case out.Sender.FellOff():
		out.logCourse(out.copy.Log.Info, "a receiver has lost its place in the log, and will be compared")
	case out.Peer.Local():
		out.logCourse(out.copy.Log.Debug, "a feed has ended", "state", out.Sender.State())
	}
}

func (out *Outbound) logCourse(log func(string, ...any), message string, more ...any) {
	details := []any{"to", out.Peer.Remote.Name, "began", out.Sender.Beginning()}
	if out.Sender.Beginning() == feed.Rejoined {
		details = append(details, "rows_behind", out.course.behindRows)
	}
	if count, last := out.Sender.Setbacks(); count > 0 {
		details = append(details, "setbacks", count, "last_setback", last)
	}
	log(message, append(details, more...)...)
}
