package feed

import "time"

// Blocks go ahead of all else. So on a connection that cannot even carry the blocks, a comparison or a long backlog would hardly move, and the
// receiver's frontier would stand still with it. Raw rows merge while they wait, so a pass of them ends however fast they change.

// stopOutrun follows each logged block. A session in either state that has also fallen far behind the log stops forwarding,
// and sends every row that it then lacks raw, before it tries again. So does any session that still needs a block when that gets too old.
func (p *Partition) stopOutrun(now time.Duration) {
	log, limit := &p.log, p.tailLimit()
	for i := len(log.readers) - 1; i >= 0; i-- {
		s := log.readers[i]
		waits := s.hasLongBacklog() || s.Comparing() && !s.rejoined && !s.sendsTail()
		if oldest := s.cursor.Unacknowledged; waits && log.SizeFrom(oldest).Memory > limit || p.isTooOld(now, oldest) {
			if !s.sendsTail() { // a tail is raw rows already, and says nothing of the room for blocks
				s.rawUntil = p.Rows.Frontier
			}
			s.stopForwarding(now, outrunByLog)
		}
	}
}

// lagsPerTarget is the part of a target by which a receiver must lag before raw rows are weighed against its blocks.
const lagsPerTarget = 16

// mergeIfShorter follows each receipt. A session that is losing ground begins such a pass as soon as that is shorter than the blocks that it lacks,
// which it is if they change the same rows again and again. If it waited for a block to get too old, the pass might no longer fit in the bound.
// A pass costs the sender more CPU than the blocks do, so it is no remedy if that is what is short.
func (s *Sender) mergeIfShorter(now time.Duration) {
	p := s.feed.partition
	if s.forwarding != forwarding || !s.losesGround(now) || s.strained {
		return
	}
	if raw, blocks := p.sampleLog(s.cursor.Unacknowledged); raw < blocks {
		s.rawUntil = p.Rows.Frontier
		s.stopForwarding(now, rowsAreShorter)
	}
}

// lagging is how far a session lagged at some time. The zero value is that of one that keeps up.
type lagging struct{ by, at time.Duration }

// losesGround reports whether the receiver lags, and by more than it did a while ago. One that has only stalled is gaining again by then.
func (s *Sender) losesGround(now time.Duration) bool {
	p, at := s.feed.partition, &s.cursor
	least := p.planner.Target() / lagsPerTarget
	if at.Unacknowledged == p.log.End() || now-p.log.At(at.Unacknowledged).Logged < least {
		at.lagged = lagging{}
		return false
	}
	before := at.lagged
	if before.by != 0 && now-before.at < least/2 {
		return false
	}
	at.lagged = lagging{by: now - p.log.At(at.Unacknowledged).Logged, at: now}
	return before.by != 0 && at.lagged.by > before.by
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

// Outrun reports whether the session is in such a pass.
func (s *Sender) Outrun() bool {
	return s.rawUntil > 0 && (s.Comparing() || s.feed.Frontier() < s.rawUntil)
}

func (s *Sender) hasLongBacklog() bool { return s.feed.pendingBytes() > s.feed.partition.longBacklog() }

func (p *Partition) longBacklog() int64 { return p.tailLimit() / 4 }
