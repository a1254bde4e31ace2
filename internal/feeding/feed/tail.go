package feed

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/fanout"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// A receiver that is being sent a fill or a round cannot decode the logged blocks, since it lacks their bases. Its session reads
// the log all the same, and takes from each block only the names of its rows. That is the tail:
//
//	keys that the session has passed    the row's present value is sent raw, unless a later change will send it
//	keys that it has yet to reach       nothing is sent, since it will come to the row
//
// The tail goes first. So the last of the keys are passed at the log's end, the receiver then has just what this copy has, and the
// next block is forwarded as it is. The session needs only the last moments of the log. Blocks that could not be decoded are a tail too.
//
// On a thin connection raw rows would come to take all the room. So the tail is coded again there (recode.go),
// and one that has had more bytes than the fill or the round is given up. Another round then sends what it would have.
//
// Invariant: a change may be left to a later entry of the log, so a session with a tail promises only heldUpTo.

// tail is a session's part in that.
type tail struct {
	// lead is how many more bytes the fill or the round has had than the tail's raw rows.
	lead int
	// room is how many more it has had than were left out of the blocks that were coded again.
	// Those come in bursts, of which burst is the present one so far.
	room, burst, longestBurst int
	// levelAt is when the tail was last at the log's end.
	levelAt time.Duration
	recoded []recodedBlock
}

// gain follows a turn of the fill or the round.
func (t *tail) gain(bytes int) { t.lead, t.room, t.burst = t.lead+bytes, t.room+bytes, 0 }

// leaveOut follows a block that was coded again, and so shortened by some bytes.
func (t *tail) leaveOut(bytes int) {
	t.room, t.burst = t.room-bytes, t.burst+bytes
	t.longestBurst = max(t.longestBurst, t.burst)
}

// crowdsOut reports whether the tail would leave the fill or the round no room before that has ended.
// Blocks that are coded again do so if the connection could not carry them whole.
func (t *tail) crowdsOut() bool {
	return t.lead < -ServingBytes || t.room < -ServingBytes-t.longestBurst
}

func (s *Sender) beginTail(now time.Duration, place fanout.Cursor) {
	s.readLogFrom(now, place)
	s.forwarding, s.tail = tailing, tail{levelAt: now}
}

// hasUnfilledKeys reports whether a fill or a round has keys left to reach.
func (s *Sender) hasUnfilledKeys() bool {
	c := s.opening
	return s.round != nil || c.hasImages() || c.fill != nil && slices.ContainsFunc(c.todo, func(whole stretch) bool { return whole.unfilled > 0 })
}

// unfilledKeys is those keys of one table. Each part is nil if it has none.
type unfilledKeys struct {
	round, image *image
	compared     *stretch
}

func (s *Sender) unfilledKeysOf(table *rowset.Table) (keys unfilledKeys) {
	if s.round != nil {
		keys.round = imageOf(s.round.tables, table)
	}
	c := s.opening
	if c.fill == nil {
		return keys
	}
	keys.image = imageOf(c.fill.images, table)
	// Until a table has been filled, its stretch keeps its first place in the stack.
	if i := int(table.Number); i < len(c.todo) && c.todo[i].table == table && c.todo[i].unfilled > 0 {
		keys.compared = &c.todo[i]
	}
	return keys
}

func imageOf(images []image, table *rowset.Table) *image {
	i, found := slices.BinarySearchFunc(images, table.Number, func(each image, number uint32) int { return cmp.Compare(each.table.Number, number) })
	if found && images[i].table == table {
		return &images[i]
	}
	return nil
}

func (u unfilledKeys) has(key row.Key) bool {
	return u.round.has(key) || u.image.has(key) || u.compared != nil && u.compared.nextFilled <= key && key <= u.compared.lastFilled
}

// appendTail appends about a turn's worth of the tail.
func (s *Sender) appendTail(now time.Duration, pace Pace, scratch *Scratch, out []*wire.Message) []*wire.Message {
	const keyBytes = 8 // what it counts to look at a key
	p := s.feed.partition
	for bytes := 0; bytes < fillTurns*pace.Bytes && s.hasBlocksToSend(); s.spareBlocks() {
		block, sent := &p.log.At(s.cursor.Next).Block, 0
		switch {
		case len(s.tail.recoded) > 0:
			out, sent = s.appendRecoded(out)
			s.tail.leaveOut(len(InOneForm(block.rows, true).GetBlock()) - sent)
		case !s.gatherTail(block, scratch):
			s.leaveLog(keysDamaged)
			return out
		default:
			if len(scratch.changes) > 0 {
				rows := s.encodeGathered(block.table, scratch)
				out, sent = append(out, &wire.Message{Body: &wire.Message_Rows{Rows: rows}}), len(rows.Block)
			}
			s.tail.lead -= sent
			s.cursor.Pass()
		}
		bytes, s.worked = bytes+sent+keyBytes*len(block.keys), s.worked+len(block.keys)
		if s.round != nil {
			s.round.sent += int64(sent)
		}
	}
	switch {
	case !s.hasBlocksToSend():
		s.dropRecoded() // any that are left are of blocks that the receiver was spared
		if s.tail.levelAt = now; s.cursor.failed {
			s.cursor = cursor{Cursor: p.log.Join(), beganAt: now}
		}
	case !s.hasUnfilledKeys() && now-s.tail.levelAt > p.planner.Target()/lagsPerTarget:
		s.leaveLog(outrunByLog)
		return out
	}
	if s.hasUnfilledKeys() && s.tail.crowdsOut() {
		s.leaveLog(tailTooLong)
	}
	return out
}

// gatherTail puts in scratch the rows that must be sent for a block. It reports false if the block's keys have been damaged.
func (s *Sender) gatherTail(block *loggedBlock, scratch *Scratch) (intact bool) {
	p, table := s.feed.partition, block.table
	unfilled, keys := s.unfilledKeysOf(table), scratch.keys[:0]
	for _, key := range block.keys {
		if !unfilled.has(key) {
			keys = append(keys, key)
		}
	}
	likely := slices.Grow(scratch.slots[:0], len(keys))[:len(keys)]
	table.Locate(likely, keys)
	scratch.keys, scratch.slots, scratch.changes = keys, likely[:0], scratch.changes[:0]
	// No feed is told of the rows that an override restamps. Any other row above this version has a later entry.
	changedAgain := max(block.ceiling[0], block.ceiling[1], p.restampedTo)
	for i, key := range keys {
		table.PrefetchAhead(likely, i)
		slot, present := findRow(table, likely[i], key)
		if !present {
			continue // its tombstone was dropped, so the session is BelowHorizon
		}
		if r := table.Row(slot); r.Version <= changedAgain {
			scratch.changes, scratch.slots = append(scratch.changes, coding.Change{Row: r}), append(scratch.slots, slot)
		} else {
			p.Rows.Read(table, slot) // which checks that version
		}
	}
	return block.hasItsKeys()
}

// maybeEndTail has a session forward again, once its receiver has been sent all that this copy holds.
func (s *Sender) maybeEndTail(now time.Duration) {
	if s.forwarding != tailing || s.hasBlocksToSend() || s.hasUnfilledKeys() {
		return
	}
	p := s.feed.partition
	s.heldUpTo = frontier.NewFloor(p.log.Frontier(&s.cursor.Cursor, p.Rows.Frontier))
	// Once a block has failed, the comparison is likely to find more bases missing.
	lacksBases := s.feed.hasPendingRows() || s.ComparesRows() && s.backoff > 0
	if now >= s.retryAt && !lacksBases && !s.cursor.failed {
		s.forwarding, s.cursor.beganAt = forwarding, now
	}
}
