package feed

import "time"

// A session may be late because its link is full, or because something else holds it up, most likely a lack of CPU at either end.
// A backlog cures the first, by sending the rows that matter ahead of the rest. It makes the second worse.

// holdUp tells the two apart. It adds up the time by which a session's turns came later than its part of the link accounts for.
type holdUp struct {
	// lastTurn is zero unless that turn left something to send. It took lastBytes.
	lastTurn, lost time.Duration
	lastBytes      int
}

// beginTurn takes in the wait for a turn.
func (f *Feed) beginTurn(now time.Duration, pace Pace) {
	h, since := &f.shared.holdUp, f.shared.holdUp.lastTurn
	if since == 0 && f.hasUnsentShared() {
		since = f.partition.shared.Oldest(f.shared.cursor).Logged
	}
	if since == 0 {
		return
	}
	// Turns that are on time pay the sum off, within a few age limits.
	usual := optimism * float64(max(pace.Bytes, h.lastBytes)) / max(pace.BytesPerSecond, 1)
	lost := h.lost + now - since - time.Duration(usual*float64(time.Second))
	h.lost = min(max(lost, 0), 2*f.partition.ageLimit())
}

func (f *Feed) endTurn(now time.Duration, bytes int) {
	if f.hasUnsentShared() || f.hasPendingRows() {
		f.shared.holdUp.lastTurn = now
		f.shared.holdUp.lastBytes = bytes
	} else {
		f.shared.holdUp = holdUp{}
	}
}

// isHeldUp reports whether the session has lately been kept from using its link.
func (f *Feed) isHeldUp() bool { return f.shared.holdUp.lost > f.partition.ageLimit()/4 }
