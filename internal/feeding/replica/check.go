package replica

import (
	"errors"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/vouch"
	"github.com/larkfeed/freshet/internal/feeding/wire"
)

// A sender that awaits checks (feed/vouch.go) sends nothing more until the receiver has made its last.
// The receiver checks what hosts can give it (refill.go), and then its own rows from before an override.

const (
	// checkedRows is about how many rows one check covers. A host's lookups wait for it, so there it covers fewer.
	checkedRows     = 4 << 10
	hostCheckedRows = 512
	// checksAtOnce is how many follow each answer. The number on their way thus grows gradually.
	checksAtOnce = 2
)

// checking is a receiver's part in the checks that begin its session.
type checking struct {
	// secret keys the session's sums, if it began with a refill.
	secret []byte
	// refill is nil once that is over, or if there is none.
	refill *refill
	// checker is the checks now under way, or nil.
	checker *vouch.Checker
	// ownRowsChecked says that the copy's own rows have had their turn.
	ownRowsChecked bool
}

func (c *Copy) beginChecks(in *inbound, candidates vouch.Candidates) {
	rows := checkedRows
	if c.options.Self.Role == Host {
		rows = hostCheckedRows
	}
	in.checker = vouch.NewChecker(candidates, vouch.NewHasher(in.secret), in.receiver.SenderTables, rows)
}

// continueChecks takes the session as far as it can go without hearing from its sender, or from a host.
func (c *Copy) continueChecks(now time.Duration, in *inbound) {
	for !in.fetching() {
		switch {
		case in.checker != nil && !in.checker.Done():
			in.ask()
			return
		case in.checker != nil:
			in.checker = nil
		case in.refill != nil:
			c.continueRefill(now, in)
		case !in.ownRowsChecked && in.receiver.PrecedesOverride():
			in.ownRowsChecked = true
			c.beginChecks(in, in.receiver.RestampedRows())
		default:
			in.post(&wire.Message{Body: &wire.Message_Check{Check: &wire.Check{Last: true}}})
			return
		}
	}
}

func (in *inbound) ask() {
	for range checksAtOnce {
		if check := in.checker.Next(); check != nil {
			in.post(&wire.Message{Body: &wire.Message_Check{Check: check}})
		}
	}
}

// startChecks follows a session's Start.
func (c *Copy) startChecks(now time.Duration, in *inbound, start *wire.Start) {
	if !start.AwaitsChecks {
		if in.refill != nil { // the sender is of an earlier release, and can vouch for nothing
			in.refill, c.refillStage = nil, refillOver
		}
		return
	}
	lost, restamped := in.receiver.LostTables()
	for _, id := range lost {
		c.dropTable(id, restamped)
	}
	c.continueChecks(now, in)
}

func (c *Copy) handleChecked(now time.Duration, in *inbound, answer *wire.Checked) error {
	if in.checker == nil {
		return errors.New("an answer came to no check")
	}
	changed := c.partition.Changed
	if err := in.checker.Take(answer); err != nil {
		return err
	}
	c.continueChecks(now, in)
	if c.partition.Changed != changed {
		c.notifyAll()
		c.dropMisled(in)
	}
	return nil
}

func (c *Copy) answerCheck(now time.Duration, out *outbound, check *wire.Check) {
	answer, err := out.sender.HandleCheck(check)
	switch {
	case err != nil:
		c.fail(out, err)
	case answer == nil:
		out.notify()
	case !c.partition.Rows.Damaged():
		message := &wire.Message{Body: &wire.Message_Checked{Checked: answer}}
		out.announce(now, message)
		out.post(message)
	}
}
