package feed

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/priority"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// A deadline counts from when the row's floor was current. A node that has
// restarted has no marks for that time, but its receiver knows the age of its
// own frontier, and versions rise about evenly with time. So floors are dated
// along a line from that frontier to ours. The guess only orders rows; it proves nothing.
type dating struct{ from, to frontier.Mark }

func newDating(now time.Duration, ours row.Version, request *wire.Subscribe) dating {
	if request.AgeMs == 0 {
		return dating{}
	}
	return dating{
		from: frontier.Mark{Version: row.Version(request.Frontier), AsOf: frontier.Anchor(request.AgeMs, now)},
		to:   frontier.Mark{Version: ours, AsOf: now},
	}
}

// born returns when a receiver at a floor began to lack changes, or frontier.Never.
func (f *Feed) born(floor row.Version) time.Duration {
	from, to := f.dating.from, f.dating.to
	if proved := f.partition.Timeline.AsOf(floor); proved != frontier.Never || floor < from.Version || to.Version <= from.Version {
		return proved
	}
	along := min(1, float64(floor-from.Version)/float64(to.Version-from.Version))
	return from.AsOf + time.Duration(along*float64(to.AsOf-from.AsOf))
}

// requeue ends a standby, and gives deadlines to the waiting rows that are older than all of our marks.
func (f *Feed) requeue(now time.Duration) {
	all := f.onStandby()
	undated := func(floor row.Version) bool { return all || f.partition.Timeline.AsOf(floor) == frontier.Never }
	f.backlog.roll.standby &^= f.backlog.bit
	if !undated(f.Frontier()) {
		return
	}
	for ticket, entry := range f.backlog.from(0) {
		if undated(entry.floor) {
			f.queue.Remove(ticket)
			f.reschedule(now, ticket)
		}
	}
}

// reschedule queues a row of the backlog from what the backlog knows of it.
func (f *Feed) reschedule(now time.Duration, ticket priority.Ticket) {
	p, entry := f.partition, f.backlog.at(ticket)
	current := p.row(entry.ref)
	arrival := Arrival{Born: f.born(entry.floor), Importance: f.backlog.roll.importances.Get(uint32(ticket))}
	f.schedule(now, ticket, p.measure(&change{Arrival: arrival, table: p.table(entry.ref).ID(), ref: entry.ref, old: current, new: current}, entry))
}
