package feed

import "time"

// A session that yields still sends tokenBytes this often, so that neither end gives it up.
const (
	longestYield = 2 * time.Second
	tokenBytes   = 256
)

// yield reports whether a turn must send nothing, because the sender's own intake is behind and this session is much work.
// One that has a long backlog also stops forwarding, since its bases would be made as each block is taken in. While
// the sender is strained, so do all others but the one that their connection favours.
func (s *Sender) yield(now time.Duration, pace *Pace) bool {
	if pace.Strained && !pace.Favoured && s.forwarding == forwarding && !s.sendsTail() && s.hasLongBacklog() {
		s.stopForwarding(now, intakeBehind)
	}
	if pace.Yields && len(s.outbox) == 0 && (s.hasLongBacklog() || s.Filling() || s.FindingGaps()) {
		if s.forwarding == forwarding && !s.sendsTail() {
			s.stopForwarding(now, intakeBehind)
		}
		if now-s.workedAt < longestYield {
			return true
		}
		pace.Bytes = tokenBytes
	}
	s.workedAt = now
	return false
}
