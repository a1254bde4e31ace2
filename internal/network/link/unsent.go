package link

import "time"

// Nothing overtakes what the kernel has accepted. On a thin network a queue that suits a fast one holds many seconds, which every ping,
// receipt and Progress then waits for, and a layer fills it before its sender can see that it is slow. So inside a site,
// where no budget paces the writes, the limit on unsent bytes follows the time for which writes have to wait.

const (
	leastUnsent, mostUnsent = batch / 4, 8 * batch
	// A write that waits for under shortWait doubles the limit, and one that waits for over longWait lowers it in proportion.
	shortWait, longWait = 10 * time.Millisecond, 100 * time.Millisecond
)

// fitUnsent returns the limit that should follow one under which a write has waited for some time.
func fitUnsent(limit int, waited time.Duration) int {
	switch {
	case waited < shortWait:
		limit *= 2
	case waited > longWait:
		limit = int(float64(limit) * float64(longWait/2) / float64(waited))
	}
	return min(max(limit, leastUnsent), mostUnsent)
}

// noteWait follows each write that had to wait for the kernel.
func (s *socket) noteWait(waited time.Duration) {
	if limit := fitUnsent(s.unsentLimit, waited); s.permit == nil && limit != s.unsentLimit {
		s.unsentLimit = limit
		limitUnsent(s.conn, limit)
	}
}
