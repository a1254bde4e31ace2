package intake

import (
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
)

// A client that hears nothing sends its request again. The ledger would know the repeat, but only after it had been
// replicated, by a group that is behind already. So a repeat of a copy that is in the log waits for that copy's outcome.
//
// It shares only a success, which is what the ledger would have told it. A failure may be due to the first copy's time or place.

var errFirstCopyFailed = status.Error(codes.Unavailable, "an earlier copy of the request was on its way, and has failed: send it again")

// copyName is the same for the requests that the ledger takes for repeats of each other.
type copyName struct {
	writer                       string
	epoch, sequence, fingerprint uint64
	table                        row.Table
}

// unansweredCopies has one group's publishes, from their checks until their outcomes.
type unansweredCopies struct {
	mu     sync.Mutex
	byName map[copyName]*firstCopy
}

// firstCopy is a request that repeats may wait for.
type firstCopy struct {
	among *unansweredCopies
	name  copyName
	// isLogged says that its rows have joined the log. Until then it may be refused, or be passed by what is sent behind the repeat.
	isLogged atomic.Bool
	// repeats is under among.mu.
	repeats []func(ledger.Outcome)
}

// joinOrBegin returns nil if an earlier copy is in the log, and repeat will be called once. Otherwise the caller must end the result.
func (u *unansweredCopies) joinOrBegin(name copyName, repeat func(ledger.Outcome)) *firstCopy {
	u.mu.Lock()
	defer u.mu.Unlock()
	if first := u.byName[name]; first != nil && first.isLogged.Load() {
		first.repeats = append(first.repeats, repeat)
		return nil
	}
	if u.byName == nil {
		u.byName = map[copyName]*firstCopy{}
	}
	first := &firstCopy{among: u, name: name}
	u.byName[name] = first
	return first
}

// end answers the repeats. It does nothing for a nil copy.
func (f *firstCopy) end(outcome ledger.Outcome) {
	if f == nil {
		return
	}
	f.among.mu.Lock()
	if f.among.byName[f.name] == f {
		delete(f.among.byName, f.name)
	}
	repeats := f.repeats
	f.among.mu.Unlock()
	if outcome.Err != nil {
		outcome = ledger.Outcome{Err: errFirstCopyFailed}
	}
	for _, repeat := range repeats {
		repeat(outcome)
	}
}

// takePublish proposes a request that has rows, unless it can wait for an earlier copy. Unless it fails, done is called once.
func (p *pass) takePublish(c candidate, done func(ledger.Outcome)) error {
	parsed, err := entry.Parse(c.entry[group.ChecksumBytes:])
	if err != nil {
		return batch.ErrDamaged
	}
	proposed, number := p.intake.proposed, c.Group
	if err := proposed.takeBeyondShare(number, requestOverhead); err != nil { // which is all that a repeat holds
		return err
	}
	name := copyName{c.Stamp.GetWriter(), parsed.Epoch, parsed.Sequence, parsed.Fingerprint, parsed.Table}
	first := p.copies[number].joinOrBegin(name, func(outcome ledger.Outcome) {
		proposed.give(number, requestOverhead)
		done(outcome)
	})
	if first == nil {
		c.buffer.free()
		return nil
	}
	proposed.give(number, requestOverhead)
	if err = p.proposeCandidate(c, first, done); err != nil {
		first.end(ledger.Outcome{Err: err})
	}
	return err
}
