package feed

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// A receiver that is being filled cannot decode the logged blocks, since it lacks most of their bases. Its session reads the log all the
// same, and takes from each block only the names of its rows. That is the fill's tail:
//
//	keys that the fill has passed     the row's present value is sent raw, unless a later change will send it
//	keys that it has yet to reach     nothing is sent, since the fill will come to the row
//
// The tail goes ahead of the fill. So the last of the fill is made at the log's end, the receiver then has just what this copy has, and the
// next block is forwarded as it is. No change is recorded for the session meanwhile, and it needs only the last moments of the log.
//
// On a thin connection the tail would come to take all the room, and the fill would never end. So once the tail has
// had more bytes than the fill, or has fallen off the log, the changes wait in the backlog instead.
// They merge there, so that costs at most one more copy of the rows.
//
// Invariants: while a session sends a tail it has forwarded no block, so none awaits a receipt. And a change is left only to a
// later entry of the log, never to the backlog, whose floor for the row would know nothing of it.

// sendsTail reports whether the session reads the log for a fill that has keys left to reach.
func (s *Sender) sendsTail() bool { return s.forwarding == forwarding && s.opening.hasUnfilledKeys() }

func (c *comparison) hasUnfilledKeys() bool {
	return c.hasImages() || c.fill != nil && slices.ContainsFunc(c.todo, func(whole stretch) bool { return whole.unfilled > 0 })
}

// floorOf returns the floor for the rows of a logged block that go to the backlog, given the block's own.
// A tail may have left earlier changes of those rows to this block, so the receiver may lack any since the fill began.
func (s *Sender) floorOf(logged frontier.Floor) row.Version {
	if s.opening.hasUnfilledKeys() {
		return min(logged.Version(), s.opening.fill.changedAbove.Version())
	}
	return logged.Version()
}

// unfilledKeys is the keys of one table that a fill has yet to reach.
type unfilledKeys struct {
	// image and compared are each nil if that part of the fill has none.
	image    *image
	compared *stretch
}

func (c *comparison) unfilledKeysOf(table *rowset.Table) (keys unfilledKeys) {
	images := c.fill.images
	i, found := slices.BinarySearchFunc(images, table.Number, func(each image, number uint32) int { return cmp.Compare(each.table.Number, number) })
	if found && images[i].table == table {
		keys.image = &images[i]
	}
	// Until a table has been filled, its stretch keeps its first place in the stack.
	if i := int(table.Number); i < len(c.todo) && c.todo[i].table == table && c.todo[i].unfilled > 0 {
		keys.compared = &c.todo[i]
	}
	return keys
}

func (u unfilledKeys) has(key row.Key) bool {
	return u.image != nil && key >= max(u.image.next, u.image.nextCopy) ||
		u.compared != nil && u.compared.nextFilled <= key && key <= u.compared.lastFilled
}

// appendTail appends about a turn's worth of the tail.
func (s *Sender) appendTail(now time.Duration, pace Pace, scratch *Scratch, out []*wire.Message) []*wire.Message {
	const keyBytes = 8 // what it counts to look at a key
	log := &s.feed.partition.log
	for bytes := 0; bytes < fillTurns*pace.Bytes && s.hasBlocksToSend(); {
		if s.hasBasesToSend() { // of rows that the comparison has found missing
			bases := s.takeBases()
			out, bytes = append(out, &wire.Message{Body: &wire.Message_Rows{Rows: bases}}), bytes+len(bases.Block)
		}
		if s.dropSparedRecoding() || s.hasBasesToSend() || !s.hasBlocksToSend() {
			continue
		}
		block := &log.At(s.cursor.Next).Block
		if !s.gatherTail(block, scratch) {
			s.fallOff()
			return out
		}
		if len(scratch.changes) > 0 {
			rows := s.encodeGathered(block.table, scratch)
			out, bytes = append(out, &wire.Message{Body: &wire.Message_Rows{Rows: rows}}), bytes+len(rows.Block)
			s.opening.fill.lead -= len(rows.Block)
		}
		bytes += keyBytes * len(block.keys)
		s.cursor.Pass()
		s.spareBlocks()
	}
	if s.opening.fill.lead < -ServingBytes {
		s.stopForwarding(now, tailTooLong)
	}
	log.trim()
	return out
}

// gatherTail puts in scratch the rows that must be sent for a block. It reports false if the block's keys have been damaged.
func (s *Sender) gatherTail(block *loggedBlock, scratch *Scratch) (intact bool) {
	p, table := s.feed.partition, block.table
	unfilled, keys := s.opening.unfilledKeysOf(table), scratch.keys[:0]
	for _, key := range block.keys {
		if !unfilled.has(key) {
			keys = append(keys, key)
		}
	}
	likely := slices.Grow(scratch.slots[:0], len(keys))[:len(keys)]
	table.Locate(likely, keys)
	scratch.keys, scratch.slots, scratch.changes = keys, likely[:0], scratch.changes[:0]
	// No feed is told of the rows that an override restamps. Any other row above this version has a later entry, or is in the backlog.
	changedAgain := max(block.ceiling[0], block.ceiling[1], p.restampedTo)
	for i, key := range keys {
		table.PrefetchAhead(likely, i)
		slot, present := findRow(table, likely[i], key)
		if !present {
			continue // its tombstone was dropped, so the session is BelowHorizon
		}
		if r := table.Row(slot); r.Version <= changedAgain || s.feed.isPending(table, slot) {
			scratch.changes, scratch.slots = append(scratch.changes, coding.Change{Row: r}), append(scratch.slots, slot)
		} else {
			p.Rows.Read(table, slot) // which checks that version
		}
	}
	return block.hasItsKeys()
}

func (f *Feed) isPending(table *rowset.Table, slot store.Slot) bool {
	if !f.hasPendingRows() {
		return false
	}
	_, pending := f.backlog.Get(refOf(table, slot))
	return pending
}
