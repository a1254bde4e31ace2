package replica

import (
	"cmp"
	"errors"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/vouch"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// A sender that awaits checks (feed/vouch.go) sends nothing more until the receiver has made its last.
// The receiver checks what hosts can give it (a Refill), and then its own rows from before an override.

const (
	// checkedRows is about how many rows one check covers, unless the node's Hooks say otherwise.
	checkedRows = 4 << 10
	// checksAtOnce is how many follow each answer. The number on their way thus grows gradually.
	checksAtOnce = 2
)

// Refill brings a session rows from elsewhere in the region, which it takes only if its sender vouches for them.
type Refill interface {
	// Fetching reports whether rows are still arriving. Once they have, the refill calls BeginChecks and ContinueChecks.
	Fetching() bool
	// Continue follows the session's Start, and the checks of each fetch. It begins another fetch, or reports false.
	Continue(now time.Duration) (more bool)
	// Skip says that the sender will vouch for nothing, as one in the same region does not.
	Skip()
	// Close follows the end of a session whose refill is not over.
	Close()
}

// checking is a receiver's part in the checks that begin its session.
type checking struct {
	// secret keys the session's sums, if it began with a refill.
	secret []byte
	// checker is the checks now under way, or nil.
	checker *vouch.Checker
	// ownRowsChecked says that the copy's own rows have had their turn.
	ownRowsChecked bool
}

// BeginChecks sets out some rows for a session's sender to vouch for.
func (in *Inbound) BeginChecks(candidates vouch.Candidates) {
	c := in.copy
	rows := cmp.Or(c.Node.hooks.CheckedRows, checkedRows)
	in.checker = vouch.NewChecker(candidates, vouch.NewHasher(in.secret), in.Receiver.SenderTables, rows)
}

// ContinueChecks takes the session as far as it can go without hearing from its sender, or from a host.
func (in *Inbound) ContinueChecks(now time.Duration) {
	for in.Refill == nil || !in.Refill.Fetching() {
		switch {
		case in.checker != nil && !in.checker.Done():
			in.ask()
			return
		case in.checker != nil:
			in.checker = nil
		case in.Refill != nil:
			if !in.Refill.Continue(now) {
				in.Refill = nil
			}
		case !in.ownRowsChecked && in.Receiver.PrecedesOverride():
			in.ownRowsChecked = true
			in.BeginChecks(in.Receiver.RestampedRows())
		default:
			in.Post(&wire.Message{Body: &wire.Message_Check{Check: in.Receiver.LastCheck()}})
			return
		}
	}
}

// ask cuts its questions to the connection's turns. No ping can leave while a message does, so on
// a thin way back a larger one would pass for silence, and each new session would ask it again.
func (in *Inbound) ask() {
	in.checker.Limit(in.Peer.TurnBytes())
	for range checksAtOnce {
		if check := in.checker.Next(); check != nil {
			in.Post(&wire.Message{Body: &wire.Message_Check{Check: check}})
		}
	}
}

// startChecks follows a session's Start.
func (in *Inbound) startChecks(now time.Duration, start *wire.Start) {
	c := in.copy
	if !start.AwaitsChecks {
		if in.Refill != nil {
			in.Refill.Skip()
			in.Refill = nil
		}
		return
	}
	lost, restamped := in.Receiver.LostTables()
	for _, id := range lost {
		c.DropTable(id, restamped)
	}
	in.ContinueChecks(now)
}

func (in *Inbound) handleChecked(now time.Duration, answer *wire.Checked) error {
	c := in.copy
	if in.checker == nil {
		return errors.New("an answer came to no check")
	}
	changed := c.Partition.Changed
	if err := in.checker.Take(answer); err != nil {
		return err
	}
	in.ContinueChecks(now)
	if c.Partition.Changed != changed {
		c.NotifyAll()
		c.endIfBasesChanged(in)
	}
	return nil
}

func (out *Outbound) answerCheck(now time.Duration, check *wire.Check) {
	c := out.copy
	answer, err := out.Sender.HandleCheck(check)
	switch {
	case err != nil:
		out.fail(err)
	case answer == nil:
		out.notify()
	case !c.Partition.Rows.Damaged():
		message := &wire.Message{Body: &wire.Message_Checked{Checked: answer}}
		out.announce(now, message)
		out.Post(message)
	}
}
