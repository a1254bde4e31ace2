package feed

import "time"

// Blocks go ahead of all else. So on a connection that cannot even carry the blocks, a comparison or a long backlog would hardly move, and the
// receiver's frontier would stand still with it. Raw rows merge while they wait, so a round of them ends however fast they change.

// stopOutrun follows each logged block. A session in either state that has also fallen far behind the log stops forwarding,
// and sends every row that it then lacks raw, before it tries again. So does any session that still needs a block when that expires.
func (p *Partition) stopOutrun(now time.Duration) {
	log, limit := &p.log, p.tailLimit()
	for i := len(log.readers) - 1; i >= 0; i-- {
		s := log.readers[i]
		waits := s.hasLongBacklog() || s.Comparing() && !s.rejoined
		if oldest := s.cursor.Unacknowledged; waits && log.SizeFrom(oldest).Memory > limit || p.hasExpired(now, oldest) {
			if !s.sendsTail() { // a tail is raw rows already, and says nothing of the room for blocks
				s.rawUntil = p.Rows.Frontier
			}
			s.stopForwarding(now, outrunByLog)
		}
	}
}

// Outrun reports whether the session is in such a round.
func (s *Sender) Outrun() bool {
	return s.rawUntil > 0 && (s.Comparing() || s.feed.Frontier() < s.rawUntil)
}

func (s *Sender) hasLongBacklog() bool { return s.feed.pendingBytes() > s.feed.partition.tailLimit()/4 }
