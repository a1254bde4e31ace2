package record

import (
	"fmt"
	"time"

	"github.com/larkfeed/freshet/lab/tally"
)

// Outcome is what came of a row's publish.
type Outcome struct {
	// Unchanged says that the row had that value already, and has kept its version.
	Unchanged bool
	// Broken is nil unless the version acknowledged broke a promise.
	Broken *Breach
	// Findings are those of the answers that were waiting for this outcome.
	Findings []Finding
}

// Settle ends a row's publish with the version acknowledged, or with zero if there was none.
func (r *Record) Settle(row int, version uint64, now time.Duration) Outcome {
	h := r.lock(row)
	defer h.Unlock()
	h.inFlight[h.at] = false

	var outcome Outcome
	sent, known := h.last(), h.lastCertain()
	sameValue := sent.hash == h.states[known].hash && sent.hash != absent &&
		r.options.KeepsVersion != nil && r.options.KeepsVersion(row)
	// A publish in between that failed may have changed the row, and then this one changes it back.
	surelyUnchanged := sameValue && known == len(h.states)-2

	switch {
	case sameValue && version == sent.version, surelyUnchanged && version == 0:
		outcome.Unchanged = version != 0
		h.revive(known)
	case version != 0:
		if surelyUnchanged {
			outcome.Broken = &Breach{tally.Unchanged, fmt.Sprintf("acknowledged at version %d, though it had that value at version %d", version, sent.version)}
		} else if version <= sent.version && !r.options.Unversioned {
			outcome.Broken = &Breach{tally.Forward, fmt.Sprintf("acknowledged at version %d after version %d", version, sent.version)}
		}
		sent.version, sent.published = max(version, sent.version), now
	}

	for _, q := range h.waiting[h.at] {
		outcome.Findings = append(outcome.Findings, r.judge(h, q))
	}
	delete(h.waiting, h.at)
	return outcome
}

// lastCertain returns the index of the newest state that is known to have been published.
func (h history) lastCertain() int {
	i := len(h.states) - 1
	for !h.states[i].certain() {
		i--
	}
	return i
}

// revive makes an earlier state the row's last again, because the states sent
// after it changed nothing. It is stale only from the trainer's next hand-over,
// which may have come while the publish was in flight.
func (h *history) revive(i int) {
	h.states[i].superseded = h.last().superseded
	h.stripe.states.truncate(h.at, i+1)
	h.states = h.states[:i+1]
}
