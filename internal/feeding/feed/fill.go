package feed

import (
	"errors"
	"iter"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// A receiver that has just started may lack every row. A comparison would find that out, but it would list each range, and give
// each row an entry in the backlog and a place in the queue. So such a receiver asks for a fill, in which rows are streamed in order
// of key, and the sender keeps nothing for them but its place. A fill has two parts:
//
//  1. Images. The receiver says up to which key it has rows of each table. The rest of the table is sent whole, and is not
//     compared: the receiver had nothing there, it is sent all that there is, and every later change follows (tail.go).
//  2. Rows above the receiver's ceiling, in the keys where it does have rows. Each range of them goes just ahead of its digests,
//     which then match. No promise rests on this part. Whatever it leaves out, the comparison finds before any frontier moves.
//
// So a fill that was interrupted resumes by itself, at any sender and after a restart: the receiver's last row says how far it got.

const (
	// fillTurns makes a fill's messages larger than usual. As a rule no lookups wait for a copy that is being filled.
	fillTurns = 4
	// fillScanRows is about how many rows a fill looks at under the lock, if it finds few to send.
	fillScanRows = 512
	// heldBits is how finely a receiver says up to which key it has rows.
	heldBits = 16
)

// fill is a comparison's part in that.
type fill struct {
	// images is the tables' keys that are still to be sent whole. The last goes first.
	images []image
	above  row.Version
	// changedAbove is the sender's frontier when the session began. No older row can have changed since.
	changedAbove frontier.Floor
}

// image is a table's keys from next on. Nothing else would find a row that it skipped, so next is kept twice.
type image struct {
	table          *rowset.Table
	next, nextCopy row.Key
}

func (i *image) first() row.Key { return min(i.next, i.nextCopy) }

// has reports whether a key is surely among those. The image may be nil.
func (i *image) has(key row.Key) bool { return i != nil && key >= max(i.next, i.nextCopy) }

// imageBasis is what a receiver's word on its empty keys rests on: that no row has come since it subscribed.
type imageBasis struct{ changed int64 }

// AskForFill adds that to the session's request. A sender in another site ignores it.
func (r *Receiver) AskForFill(request *wire.Subscribe) {
	rows := r.partition.Rows
	request.Fill = &wire.Fill{Above: uint64(rows.Ceiling()), TakesImages: rows.Frontier == 0}
	if !request.Fill.TakesImages {
		return
	}
	// The rows that have changed since an interrupted fill began may be below its ceiling. Left to the backlog, they would have no floor.
	if began := r.partition.fillBegan; began > 0 {
		request.Fill.Above = uint64(min(began, rows.Ceiling()))
	}
	r.imageBasis = &imageBasis{changed: r.partition.Changed}
	for _, table := range rows.Tables() {
		request.Fill.HeldParts = append(request.Fill.HeldParts, heldParts(table))
	}
}

// heldParts returns the number of the first range of heldBits from which on a table is empty. A small table is not searched.
func heldParts(table *rowset.Table) uint32 {
	if table.Len() == 0 {
		return 0
	}
	if table.Len() < fillScanRows {
		return 1 << heldBits
	}
	return uint32(sort.Search(1<<heldBits, func(part int) bool {
		for range table.Scan(row.Key(part)<<(64-heldBits), math.MaxUint64) {
			return false
		}
		return true
	}))
}

// checkImageBasis follows the Start. A sender that has dropped tombstones deletes by absence, but not in the keys of an image.
// So it must not have been given a wrong word on those. From the Start on, ConflictsWith keeps such rows out.
func (r *Receiver) checkImageBasis() error {
	p := r.partition
	if r.imageBasis == nil {
		return nil
	}
	if r.imageBasis.changed != p.Changed && p.Rows.Frontier < r.horizon {
		return errors.New("rows arrived that the sender would not compare")
	}
	if p.Rows.Ceiling() == 0 {
		p.fillBegan = r.SenderFrontier
	}
	return nil
}

// AddFill precedes Open. It gives a fill to a receiver that has not asked for one, if the highest version that it knows of
// shows it to have been away for long. A comparison would list nearly every range.
func (p *Partition) AddFill(request *wire.Subscribe, highest row.Version) {
	// One that is starting has asked one sender for its fill, and would get the rows twice.
	if request.Fill == nil && request.TakesForwarded && !request.TakesUnverified && p.hasMuchAbove(highest) {
		request.Fill = &wire.Fill{Above: uint64(max(highest, row.Version(request.Frontier)))}
	}
}

// hasMuchAbove reports whether the changes above a version are more than the log has, or too many to be found one by one.
func (p *Partition) hasMuchAbove(version row.Version) bool {
	log := &p.log
	for number := log.End() - 1; number >= log.First(); number-- {
		if block := &log.At(number).Block; block.question == nil && block.ceiling[0] <= version {
			return false
		}
		if log.SizeFrom(number).Memory > p.tailLimit()/4 {
			return true
		}
	}
	return log.First() < log.End() && version < log.At(log.First()).Floor.Version()
}

// grantFill has the opening comparison send rows ahead, if the receiver has asked for that.
func (s *Sender) grantFill(request *wire.Subscribe) {
	// A link with a budget must choose its rows by priority, and code them.
	if request.Fill == nil || !s.feed.eager {
		return
	}
	// After an override every row is above the ceiling, though the receiver is about to find that it has most.
	above := row.Version(request.Fill.Above)
	if above > 0 && above < s.feed.partition.Rows.Restamped {
		return
	}
	c := s.opening
	c.fill = &fill{above: above, changedAbove: frontier.NewFloor(s.feed.partition.Rows.Frontier)}
	for i := range c.todo {
		if whole := &c.todo[i]; !whole.table.ID().Dense() {
			whole.unfilled, whole.lastFilled = whole.end, math.MaxUint64
		}
	}
	if request.Fill.TakesImages && len(request.Fill.HeldParts) == len(request.Tables) {
		c.planImages(request)
	}
}

// planImages takes the ranges in which the receiver has no row out of the comparison. A table's
// first range stays in, since that is how a receiver takes on a table that turns out to have no rows.
func (c *comparison) planImages(request *wire.Subscribe) {
	held := make(map[row.Table]uint64, len(request.Tables))
	for i, id := range request.Tables {
		held[row.Table(id)] = uint64(min(request.Fill.HeldParts[i], 1<<heldBits))
	}
	for i := range c.todo {
		whole := &c.todo[i]
		parts := held[whole.table.ID()]
		compared := max((parts<<whole.bits+1<<heldBits-1)>>heldBits, 1)
		if compared >= whole.end || whole.table.ID().Dense() {
			continue
		}
		// The image takes in the last part in which the receiver has rows, since it may have broken off there.
		first := row.Key(max(parts, 1)-1) << (64 - heldBits)
		c.fill.images = append(c.fill.images, image{table: whole.table, next: first, nextCopy: first})
		whole.end, whole.unfilled, whole.lastFilled = compared, compared, first-1
		if first == 0 {
			whole.unfilled = 0
		}
	}
}

// hasImages reports whether some image is still to be sent. Those go first, so that each session gains on the last.
func (c *comparison) hasImages() bool { return c.fill != nil && len(c.fill.images) > 0 }

// filling reports whether a fill has rows left to look at.
func (c *comparison) filling() bool { return c.fill != nil && len(c.todo) > 0 }

// needsFill reports whether the comparison is ready for its next range, but for the fill.
func (c *comparison) needsFill() bool {
	return len(c.todo) > 0 && len(c.unanswered)-c.riders < maxUnanswered && !c.todo[len(c.todo)-1].askable()
}

// appendImage appends the next block of an image, which may have no rows.
func (s *Sender) appendImage(now time.Duration, pace Pace, scratch *Scratch, out []*wire.Message) []*wire.Message {
	images := &s.opening.fill.images
	current := &(*images)[len(*images)-1]
	table, most := current.table, mostFillRows(current.table, pace)
	next, more := s.gather(now, table, table.Scan(current.first(), math.MaxUint64), store.EveryStamp, 0, scratch,
		func(_ row.Key, scanned int) bool { return scanned == most })
	current.next, current.nextCopy = next, next
	if !more {
		*images = slices.Delete(*images, len(*images)-1, len(*images))
	}
	return s.appendGathered(table, scratch, out)
}

// appendFill appends the next block of rows above the ceiling. If it finds no rows for one, it has at least finished a range.
func (s *Sender) appendFill(now time.Duration, pace Pace, scratch *Scratch, out []*wire.Message) []*wire.Message {
	fill, whole := s.opening.fill, &s.opening.todo[len(s.opening.todo)-1]
	most := mostFillRows(whole.table, pace)
	next, more := s.gather(now, whole.table, whole.table.Scan(whole.nextFilled, whole.lastFilled), store.EveryStamp, fill.above, scratch, func(key row.Key, scanned int) bool {
		return len(scratch.changes) == most || scanned >= fillScanRows && key.Range(whole.bits).Prefix > whole.next
	})
	whole.nextFilled, whole.unfilled = next, 0
	if more {
		whole.unfilled = whole.end - next.Range(whole.bits).Prefix
	}
	if len(scratch.changes) == 0 {
		s.tail.gain(pace.Bytes) // it has had its turn all the same
		return out
	}
	return s.appendGathered(whole.table, scratch, out)
}

func mostFillRows(table *rowset.Table, pace Pace) int {
	most := min(fillTurns*pace.Bytes, maxBlockBytes)/(keyAndVersionBytes+table.ID().Width()) + 1
	return min(most, coding.MaxRows(table.ID()))
}

// gather puts in scratch the rows in some slots that are above a version, and have one of some stamps.
// It stops short of the first row for which enough is true, and then returns that row's key.
// It checks the rows that it passes over, and leaves the others to appendGathered.
func (s *Sender) gather(now time.Duration, table *rowset.Table, slots iter.Seq[store.Slot], wanted store.Stamps, above row.Version, scratch *Scratch,
	enough func(key row.Key, scanned int) bool,
) (next row.Key, more bool) {
	f, rows := s.feed, s.feed.partition.Rows
	scratch.changes, scratch.slots = scratch.changes[:0], scratch.slots[:0]
	scanned := 0
	for slot := range slots {
		r := table.Row(slot)
		if enough(r.Key, scanned) {
			return rows.Read(table, slot).Key, true
		}
		scanned, s.worked = scanned+1, s.worked+1
		// A tombstone below the horizon says no more than absence does; see reconcile.
		if r.Version <= above || r.Deleted() && r.Version <= rows.Horizon || wanted != store.EveryStamp && !table.Stamped(slot, wanted) {
			rows.Read(table, slot)
			continue
		}
		scratch.changes, scratch.slots = append(scratch.changes, coding.Change{Row: r}), append(scratch.slots, slot)
		if !s.followsLog() && r.Version > s.opening.fill.changedAbove.Version() && f.backlog.Len() > 0 {
			f.delivered(now, refOf(table, slot), scope{}.holding(r))
		}
	}
	return 0, false
}

func (s *Sender) appendGathered(table *rowset.Table, scratch *Scratch, out []*wire.Message) []*wire.Message {
	block := s.encodeGathered(table, scratch)
	block.TableRows = uint32(table.Len())
	s.tail.gain(len(block.Block))
	return append(out, &wire.Message{Body: &wire.Message_Rows{Rows: block}})
}

// encodeGathered checks each row only once the block has its checksum, so that no bit can flip in between unnoticed.
func (s *Sender) encodeGathered(table *rowset.Table, scratch *Scratch) *wire.Rows {
	// Only a feed inside a site has a fill, so its rows go raw and its tables are named in full.
	start := len(scratch.lent)
	scratch.encoder.Compress, scratch.encoder.Recent = false, 0
	scratch.lent = scratch.encoder.Append(scratch.lent, table.ID(), scratch.changes)
	block := &wire.Rows{Table: uint64(table.ID()), Block: slices.Clip(scratch.lent[start:])}
	for i, slot := range scratch.slots {
		s.feed.partition.Rows.CheckLeavingAt(table, slot, &scratch.changes[i].Row)
	}
	s.sent++
	return block
}

// expectInOrder readies a table for a block of a fill, whose sender has so many rows in it. That word
// counts only as far as the spacing of the keys bears it out, so it cannot make the index large for a few rows.
func expectInOrder(table *rowset.Table, rows []row.Row, tableRows int) {
	if tableRows <= fillScanRows || len(rows) < 2 {
		return
	}
	spacing := max(uint64(rows[len(rows)-1].Key-rows[0].Key)/uint64(len(rows)), 4)
	tableRows = int(min(uint64(tableRows), math.MaxUint64/spacing*2))
	ready := table.Expect(rows[0].Key, tableRows)
	for _, r := range rows {
		if r.Key > ready {
			ready = table.Expect(r.Key, tableRows)
		}
	}
}
