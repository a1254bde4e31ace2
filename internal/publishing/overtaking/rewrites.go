package overtaking

// A second copy yields a row by its version, and a write of the bytes that a row has already would leave no trace there.
// So once another writer names a row of a copy that is expected, that request and all later ones
// to the table *rewrite* their rows, until the copy is no longer expected.
//
// A refusal alone begins no rewriting. A slow request is refused even if nobody shares its rows, and then it has nothing to yield.

import (
	"maps"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

// rewrites decides which requests must give new versions to rows that have their bytes.
type rewrites struct {
	// expected has the rows of the refused requests that may yield. No copy is expected for a refusal from before since.
	expected recentRows
	since    time.Duration
	// expectedUntil is, for each table, when the last such copy stops being expected. until is what that was when another writer last named one of the rows.
	expectedUntil, until map[row.Table]time.Duration
}

func newRewrites() rewrites {
	return rewrites{expectedUntil: map[row.Table]time.Duration{}, until: map[row.Table]time.Duration{}}
}

// expect notes that a request has been refused, and that its next copy may yield rows.
func (w *rewrites) expect(now time.Duration, r request, until time.Duration) {
	w.expected.add(now, r, 0, r.Len())
	w.expectedUntil[r.Table] = max(w.expectedUntil[r.Table], until)
}

// admit must be told of every request that is admitted. It reports whether that one must rewrite its rows.
func (w *rewrites) admit(now time.Duration, r request) bool {
	r.sent = w.since
	if until := w.expectedUntil[r.Table]; now <= until && w.until[r.Table] < until && w.expected.overtook(r, r.Len()) {
		w.until[r.Table] = until
	}
	return now <= w.until[r.Table]
}

// forget lets go of the rows from before the oldest of some refusals whose copy is still expected.
func (w *rewrites) forget(now time.Duration, refusals map[requestName]*refusal) {
	w.since = asRead(now)
	for _, r := range refusals {
		if r.forRows && now <= r.until {
			w.since = min(w.since, r.at)
		}
	}
	w.expected.keepFor = now - w.since
	w.expected.forget(now)
	isPast := func(_ row.Table, until time.Duration) bool { return now > until }
	maps.DeleteFunc(w.expectedUntil, isPast)
	maps.DeleteFunc(w.until, isPast)
}
