package feed

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/coding"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/store"
)

// A receiver that has just started may lack every row. A comparison would find that out, but
// it would list each range, and give each row an entry in the backlog and a place in the queue.
//
// So such a receiver asks for a fill. It names its ceiling, above which it has no row at all. Just before
// the opening comparison comes to a range of keys, the sender streams the rows of that range that are above
// the ceiling. It keeps nothing for them but its place. The range's digests follow, and then match.
//
// No promise rests on a fill. Whatever it leaves out, such as dense layers and the
// receiver's older gaps, the comparison finds as usual, before any frontier moves.

const (
	// fillTurns makes a fill's messages larger than usual. No lookups wait for a copy that is being filled.
	fillTurns = 4
	// fillScanRows is about how many rows a fill looks at under the lock, if it finds few to send.
	fillScanRows = 512
)

// fill is a comparison's part in that.
type fill struct {
	above row.Version
	// next is the key to go on from, in the table that is being compared.
	next row.Key
}

// AskForFill adds that to a request from Subscribe. A sender in another site ignores it.
func (p *Partition) AskForFill(request *wire.Subscribe) {
	request.Fill = &wire.Fill{Above: uint64(p.Rows.Ceiling())}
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
	s.opening.fill = &fill{above: above}
	for i := range s.opening.todo {
		if whole := &s.opening.todo[i]; !whole.table.ID().Dense() {
			whole.unfilled = whole.end
		}
	}
}

// filling reports whether a fill has rows left to look at. The backlog waits meanwhile, since the fill will come to some of its rows.
func (c *comparison) filling() bool { return c.fill != nil && len(c.todo) > 0 }

// needsFill reports whether the comparison is ready for its next range, but for the fill.
func (c *comparison) needsFill() bool {
	return len(c.todo) > 0 && len(c.unanswered)-c.riders < maxUnanswered && !c.todo[len(c.todo)-1].askable()
}

// appendFill appends the fill's next block. If it finds no rows for one, it has at least finished a range.
func (s *Sender) appendFill(now time.Duration, pace Pace, scratch *Scratch, out []*wire.Message) []*wire.Message {
	rows, fill := s.feed.partition.Rows, s.opening.fill
	whole := &s.opening.todo[len(s.opening.todo)-1]
	table := whole.table
	most := min(fillTurns*pace.Bytes, maxBlockBytes)/(keyAndVersionBytes+table.ID().Width()) + 1
	most = min(most, coding.MaxRows(table.ID()))

	scratch.changes = scratch.changes[:0]
	first, scanned := fill.next, 0
	fill.next, whole.unfilled = 0, 0 // unless the scan stops short of the table's end
	for slot := range table.Scan(first, ^row.Key(0)) {
		r := rows.Read(table, slot)
		if rows.Damaged() {
			return out
		}
		prefix := r.Key.Range(whole.bits).Prefix
		if len(scratch.changes) == most || scanned >= fillScanRows && prefix > whole.next {
			fill.next, whole.unfilled = r.Key, whole.end-prefix
			break
		}
		scanned++
		// A tombstone below the horizon says no more than absence does; see reconcile.
		if r.Version > fill.above && !(r.Deleted() && r.Version <= rows.Horizon) {
			scratch.changes = append(scratch.changes, coding.Change{Row: r})
			s.filled(now, whole, slot, r)
		}
	}
	if len(scratch.changes) == 0 {
		return out
	}
	s.sent++
	return append(out, &wire.Message{Body: &wire.Message_Rows{Rows: s.encode(table.ID(), scratch)}})
}

// filled takes a row out of the backlog, in case it has changed since the session began.
func (s *Sender) filled(now time.Duration, whole *stretch, slot store.Slot, r row.Row) {
	if f := s.feed; f.backlog.Len() > 0 {
		f.delivered(now, refOf(whole.table, slot), scope{}.holding(r))
	}
}
