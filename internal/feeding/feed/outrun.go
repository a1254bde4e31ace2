package feed

import (
	"slices"
	"time"
)

// Blocks go ahead of all else. So on a connection that cannot even carry the blocks, a comparison would hardly move, and the
// receiver's frontier would stand still with it. Rows merge while they wait for a round, so that ends however fast they change.

// stopOutrun follows each logged block. A session leaves the log if it still needs a block that has got too old.
// It does so much sooner if its comparison or verification is held up, or if its tail is waiting for a turn.
func (p *Partition) stopOutrun(now time.Duration) {
	log, limit := &p.log, p.tailLimit()
	for _, s := range slices.Backward(log.readers) {
		waits := s.Waits() || s.Forwarding() && (s.ComparesRows() || s.owesVerification() || s.feed.hasPendingRows())
		if oldest := s.cursor.Unacknowledged; waits && log.SizeFrom(oldest).Memory > limit || p.isTooOld(now, oldest) {
			s.leaveLog(outrunByLog)
		}
	}
}

// lagsPerTarget is the part of a target by which a receiver must lag before raw rows are weighed against its blocks.
const lagsPerTarget = 16

// mergeIfShorter follows each receipt. A session that is losing ground goes over to a round as soon as that is shorter than the blocks that it lacks,
// which it is if they change the same rows again and again. If it waited for a block to get too old, the round might no longer fit in the bound.
// A round costs the sender more CPU than the blocks do, so it is no remedy if that is what is short.
func (s *Sender) mergeIfShorter(now time.Duration) {
	if !s.readsLog() || !s.losesGround(now) || s.pace.Strained {
		return
	}
	if raw, blocks := s.feed.partition.sampleLog(s.cursor.Unacknowledged); raw < blocks {
		s.leaveLog(rowsAreShorter)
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
