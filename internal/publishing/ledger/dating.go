package ledger

import (
	"fmt"

	"github.com/larkfeed/freshet/internal/model/row"
)

const (
	// lateSeconds is how much earlier than its version an entry may be dated, since it may have waited to be proposed.
	lateSeconds = 20
	// mostMisdatedSpans are told apart. Any older ones are joined.
	mostMisdatedSpans = 16
)

// dating says at which times the group's versions did not follow a clock. A rollback to such a time would not be exact.
//
// Say that the origin's clocks are an hour slow from 12:00 to 12:10. Versions never fall, so all those changes are dated 12:00,
// and a rollback to 12:05 would keep them. The same happens after a clock that was ahead. The log shows both, as entries
// that are dated well before their versions. Package agreedtime knows more exactly, but only of steps that a running node has seen.
//
// It is a value, and is saved as JSON. Times are Unix seconds.
type dating struct {
	// Latest is the time of the newest version, and Previous the last earlier time that a version has.
	Previous, Latest int64
	// Stalled says that an entry has been dated well before Latest.
	Stalled  bool       `json:",omitempty"`
	Misdated []timeSpan `json:",omitempty"`
}

// timeSpan is the times above After, up to and including Through.
type timeSpan struct{ After, Through int64 }

func (l *Ledger) currentDating() dating {
	if current := l.dating.Load(); current != nil {
		return *current
	}
	return dating{}
}

// noteDate takes in a new version, and the time that its proposer's clock gave.
func (l *Ledger) noteDate(version row.Version, proposed int64) {
	d, dated := l.currentDating(), version.Time().Unix()
	isLate := proposed < dated-lateSeconds
	switch {
	case dated != d.Latest:
		l.dating.Store(&dating{Previous: d.Latest, Latest: dated, Stalled: isLate, Misdated: d.spansThrough(dated)})
	case isLate && !d.Stalled:
		l.dating.Store(&dating{Previous: d.Previous, Latest: dated, Stalled: true, Misdated: d.Misdated})
	}
}

// spansThrough returns the misdated spans, if a stall ends at some time.
func (d dating) spansThrough(end int64) []timeSpan {
	if !d.Stalled {
		return d.Misdated
	}
	spans := append(append([]timeSpan{}, d.Misdated...), timeSpan{d.Previous, end})
	if len(spans) > mostMisdatedSpans {
		spans[1].After = spans[0].After
		spans = spans[1:]
	}
	return spans
}

func (d dating) check(point row.Version) error {
	at := point.Time().Unix()
	for _, span := range d.spansThrough(at) {
		if span.After < at && at <= span.Through {
			return fmt.Errorf("an origin node's clock was wrong, so the changes after %s have no true times: %w", formatSecond(span.After), ErrNotUndoable)
		}
	}
	return nil
}
