package link

import (
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
)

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

// writeAfterWait writes what the kernel had no room for, and learns from the wait.
func (s *socket) writeAfterWait(p []byte) (int, error) {
	if s.permit != nil {
		return s.conn.Write(p)
	}
	began, before := clock.Now(), readSendTimes(s.conn)
	n, err := s.conn.Write(p)
	waited, after := clock.Now()-began, readSendTimes(s.conn)
	if limit := fitUnsent(s.unsentLimit, waited); limit != s.unsentLimit {
		s.unsentLimit = limit
		limitUnsent(s.conn, limit)
	}
	if s.tellWait != nil {
		s.tellWait(max(after.network-before.network, 0), max(after.receiver-before.receiver, 0))
	}
	return n, err
}

// sendTimes is how long in all the kernel has had bytes to deliver: while the receiver's window had room, and while it had none.
type sendTimes struct{ network, receiver time.Duration }
