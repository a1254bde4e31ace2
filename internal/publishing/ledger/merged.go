package ledger

import (
	"cmp"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/entry"
)

// Outcome is what came of one part of a merged entry.
type Outcome struct {
	Version   uint64
	Unchanged Unchanged
	Err       error
}

// Outcomes describes the parts of the last merged entry. Call it when you would call Unchanged, and do not keep the slice.
func (l *Ledger) Outcomes() []Outcome { return l.outcomes }

// applyMerged returns the number of parts, even with an error. The error is
// the first refusal, which has the group check that the entry was not damaged meanwhile.
func (l *Ledger) applyMerged(now time.Duration, data []byte) (count uint64, refusal error) {
	parts := entry.Parts(data)
	if parts == nil {
		return 0, entry.ErrMalformed
	}
	l.outcomes = l.outcomes[:0]
	defer l.holdCopies(false)
	for i, part := range parts {
		if l.holdCopies(l.mayHoldCopies(part)); l.holdsCopies {
			l.locateNext(parts[i:])
		}
		version, err := l.Apply(now, part)
		l.outcomes = append(l.outcomes, Outcome{Version: version, Unchanged: l.unchanged, Err: err})
		refusal = cmp.Or(refusal, err)
	}
	return uint64(len(parts)), refusal
}
