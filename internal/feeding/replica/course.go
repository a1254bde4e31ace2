package replica

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/feed"
)

// A sender counts how the sessions of its own site begin, and logs how each came to catch up, or why it did not.

// notableCatchUp is the length from which a catch-up is logged by default.
const notableCatchUp = time.Second

// course is what is known of a session's catch-up: its first, or one after a setback.
type course struct {
	began time.Duration
	// behindRows is how many rows the session was known to lack at first.
	behindRows int
	// caughtUp says that the catch-up is over, and told that its setback has been logged.
	caughtUp, told bool
	// setbacks is how many the session had had by then.
	setbacks int
}

func (out *Outbound) noteOpened(now time.Duration) {
	if out.Peer.Local() {
		out.course.began = now
		out.course.behindRows, _ = out.Sender.Backlog()
		out.copy.Node.begun[out.Sender.Beginning()].Add(1)
	}
}

// noteCourse follows each turn that may have had a Progress.
func (out *Outbound) noteCourse(now time.Duration) {
	c, sender := &out.course, out.Sender
	setbacks, _ := sender.Setbacks()
	if !out.Peer.Local() || c.caughtUp && setbacks == c.setbacks {
		return
	}
	if c.caughtUp {
		c.began, c.caughtUp, c.told = now, false, false
	}
	log, took := out.copy.Log.Debug, now-c.began
	if took >= notableCatchUp {
		log = out.copy.Log.Info
	}
	switch {
	case sender.State() == feed.CaughtUp && (setbacks == 0 || !sender.CatchingUp()):
		c.caughtUp, c.setbacks = true, setbacks
		out.logCourse(log, "a receiver has caught up", "took", took.Round(time.Millisecond))
	case setbacks > c.setbacks && !c.told && took >= notableCatchUp:
		c.told = true
		out.logCourse(log, "a receiver is being sent raw rows until it has caught up")
	}
}

// noteClosed precedes the closing of the session.
func (out *Outbound) noteClosed() {
	if out.Peer.Local() {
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
