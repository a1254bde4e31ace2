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

// lagsPerTarget is the part of a target by which a receiver must lag before raw rows are weighed against its blocks.
const lagsPerTarget = 16

// mergeIfShorter follows each receipt. A session that lags begins such a round as soon as that is shorter than the blocks that it lacks,
// which it is if they change the same rows again and again. If it waited for a block to expire, the round might no longer fit in the bound.
func (s *Sender) mergeIfShorter(now time.Duration) {
	p, oldest := s.feed.partition, s.cursor.Unacknowledged
	if s.forwarding != forwarding || oldest == p.log.End() || now-p.log.At(oldest).Logged < p.planner.Target()/lagsPerTarget {
		return
	}
	if raw, blocks := p.sampleLog(oldest); raw < blocks {
		s.rawUntil = p.Rows.Frontier
		s.stopForwarding(now, rowsAreShorter)
	}
}

// sampleLog compares the bytes of the rows that the log changes from an entry on, each sent once, with those of its blocks.
func (p *Partition) sampleLog(first uint64) (raw, blocks int) {
	const samples = 64
	entries := p.log.End() - first
	for i := range uint64(samples) {
		block := &p.log.At(first + i*entries/samples).Block
		if len(block.keys) == 0 {
			continue
		}
		blocks += len(InOneForm(block.rows, false).Block)
		slot, present := block.table.Find(block.keys[int(i)*len(block.keys)/samples])
		if present && block.table.Row(slot).Version <= block.ceiling[0] { // this is the row's last change
			raw += len(block.keys) * (keyAndVersionBytes + block.table.ID().Width())
		}
	}
	return raw, blocks
}

// Outrun reports whether the session is in such a round.
func (s *Sender) Outrun() bool {
	return s.rawUntil > 0 && (s.Comparing() || s.feed.Frontier() < s.rawUntil)
}

func (s *Sender) hasLongBacklog() bool { return s.feed.pendingBytes() > s.feed.partition.tailLimit()/4 }
