package feed

import (
	"fmt"

	"github.com/larkfeed/freshet/internal/feeding/vouch"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// State is how far a session has come. Both of its ends go through the same states, in this
// order and never back. The sender enters each one first, and its next message takes the receiver there.
//
//	Opening ──Start──► Checking ──last Check──► Comparing ──Progress──► Streaming ──Progress{drained}──► CaughtUp
//
// (The last Check is the exception: it goes the other way, so there the receiver is first.)
// A session skips the states in which it has nothing to do, and it may end in any. No state stands for
// a failure: whatever goes wrong, the session is dropped, and a new one begins.
//
// Every transition is in this file.
type State uint8

// The states of a session.
const (
	// Opening is a receiver that has subscribed, and has had no answer. A sender is
	// never in this state, since it exists only once the subscription has been accepted.
	Opening State = iota
	// Checking is a session in which the receiver has rows at hand that it cannot trust by themselves, and asks
	// the sender to vouch for them, so that they need not cross the link (vouch.go). Most sessions have none.
	Checking
	// Comparing is a session whose sender is finding out, by digests, which rows the receiver lacks (compare.go).
	// Until it knows, it can promise nothing, so the receiver's frontier stands still. A receiver that has just
	// started is sent its missing rows meanwhile, each range of keys ahead of its digests (fill.go).
	Comparing
	// Streaming is a session whose sender knows what the receiver lacks, and is sending it.
	// Each Progress now moves the receiver's frontier, or renews the proof of its age.
	Streaming
	// CaughtUp is a session that has had a moment at which the receiver lacked nothing that the sender held. Rows
	// stream as before, and a later backlog does not undo it. On a link that is always full, it may never be reached.
	CaughtUp
)

func (s State) String() string {
	if s > CaughtUp {
		return fmt.Sprintf("State(%d)", uint8(s))
	}
	return [...]string{Opening: "Opening", Checking: "Checking", Comparing: "Comparing", Streaming: "Streaming", CaughtUp: "CaughtUp"}[s]
}

// State returns the session's state at the sending end.
func (s *Sender) State() State { return s.state }

// becomeChecking follows a subscription whose receiver has rows to check. hasher sums them.
func (s *Sender) becomeChecking(hasher *vouch.Hasher) {
	s.state = Checking
	s.hasher = hasher
}

// becomeComparing follows the receiver's last Check, or a subscription that needs none.
func (s *Sender) becomeComparing() {
	s.state = Comparing
	s.hasher = nil
	s.becomeStreamingIfCompared() // a copy with no tables has nothing to compare
}

// becomeStreamingIfCompared follows each answer to the opening comparison.
func (s *Sender) becomeStreamingIfCompared() {
	if s.state == Comparing && s.opening.done() && s.pruning == nil {
		s.state = Streaming
		s.opening.survey = nil
		s.retryAt, s.backoff = 0, 0 // blocks may have failed only for bases that were not yet known to be missing
	}
}

// becomeCaughtUp follows a moment at which the receiver lacked nothing. restored says that this copy was restored by then.
func (s *Sender) becomeCaughtUp(restored bool) {
	s.state = CaughtUp
	if restored {
		s.restored = true
	}
}

// State returns the session's state at the receiving end.
func (r *Receiver) State() State { return r.state }

// followStart leaves Opening.
func (r *Receiver) followStart(start *wire.Start) {
	if start.AwaitsChecks {
		r.state = Checking
	} else {
		r.state = Comparing
	}
}

// LastCheck leaves Checking, and returns the message that has the sender do the same.
func (r *Receiver) LastCheck() *wire.Check {
	r.state = max(r.state, Comparing)
	return &wire.Check{Last: true}
}

// followProgress leaves Comparing, and later Streaming.
func (r *Receiver) followProgress(progress *wire.Progress) {
	r.survey = nil
	if progress.Drained {
		r.state = CaughtUp
	} else {
		r.state = max(r.state, Streaming)
	}
}
