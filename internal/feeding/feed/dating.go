package feed

import (
	"time"

	"github.com/larkfeed/freshet/internal/feeding/backlog"
	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
)

// A row's deadline counts from when its floor was current, which the sender reads from its
// timeline. A sender that has restarted has no marks for that time. Its receiver does, so a
// subscription to another site carries some of them. They only order rows, and prove nothing.
//
// Versions must not be used to fill the gaps between marks. They follow a wall clock: after
// a step of an hour, rows that had waited for 8 minutes would seem to be one minute old.
// A floor is dated at the mark below it, which is also all that the receiver can prove.

// maxHints is how many marks a subscription carries. They are spread evenly over
// time, so a row seems older than it is by a small part of the frontier's age.
const maxHints = 32

// AddHints tells a sender how old this copy's frontier is, and the versions above it.
func (p *Partition) AddHints(now time.Duration, request *wire.Subscribe) {
	previous := frontier.Mark{Version: p.Rows.Frontier, AsOf: p.Timeline.AsOf(p.Rows.Frontier)}
	marks := p.Timeline.After(previous.AsOf)
	if previous.AsOf != frontier.Never {
		request.AgeMs = frontier.Age(previous, now) + 1
	}
	if len(marks) == 0 {
		return
	}
	spacing := (marks[len(marks)-1].AsOf - marks[0].AsOf) / (maxHints - 2)
	for i, mark := range marks {
		if i == 0 || i == len(marks)-1 || mark.AsOf-previous.AsOf > spacing {
			request.MarkVersions = append(request.MarkVersions, uint64(mark.Version-previous.Version))
			request.MarkAgesMs = append(request.MarkAgesMs, frontier.Age(mark, now))
			previous = mark
		}
	}
}

// hintsOf is the inverse of AddHints.
func hintsOf(now time.Duration, request *wire.Subscribe) (hints frontier.Timeline) {
	version := row.Version(request.Frontier)
	if request.AgeMs != 0 {
		hints.Add(frontier.Mark{Version: version, AsOf: frontier.Anchor(request.AgeMs, now)})
	}
	for i := range min(len(request.MarkVersions), len(request.MarkAgesMs), maxHints) {
		version += row.Version(request.MarkVersions[i])
		hints.Add(frontier.Mark{Version: version, AsOf: frontier.Anchor(request.MarkAgesMs[i], now)})
	}
	return hints
}

// born returns when a receiver at a floor began to lack changes, or frontier.Never.
func (f *Feed) born(floor row.Version) time.Duration {
	if proved := f.partition.Timeline.AsOf(floor); proved != frontier.Never {
		return proved
	}
	return f.hints.AsOf(floor)
}

// PendingSince returns when the deadlines of the oldest waiting row began, or frontier.Never.
func (f *Feed) PendingSince() time.Duration { return f.born(f.backlog.Lowest(^row.Version(0))) }

// requeue ends a standby, and begins to queue the backlog. A feed that was not on standby goes through its rows again only if
// the new session's hints are the first to date them. wasDated says that our marks or the last hints dated the oldest.
func (f *Feed) requeue(now time.Duration, wasDated bool) {
	if f.standby || !wasDated && f.PendingSince() != frontier.Never {
		f.queuesAll = f.standby || f.queuesAll && f.walks.queuing.Running()
		f.walks.queuing.Begin(f.backlog)
	}
	f.standby = false
	left := f.partition.step
	f.continueQueuing(now, &left)
}

func (f *Feed) needsQueuing(floor row.Version) bool {
	return f.queuesAll || f.partition.Timeline.AsOf(floor) == frontier.Never
}

func (f *Feed) continueQueuing(now time.Duration, left *backlog.Work) {
	for ticket := range f.walks.queuing.Tickets(f.backlog, left) {
		*left -= backlog.ChangeWork // for the search among the marks
		if !f.backlog.IsOrphan(ticket) && f.needsQueuing(f.backlog.At(ticket).Floor) {
			*left -= queueWork - backlog.ChangeWork
			f.queue.Remove(ticket)
			f.reschedule(now, ticket)
		}
	}
}

// reschedule queues a row of the backlog from what the backlog knows of it.
func (f *Feed) reschedule(now time.Duration, ticket backlog.Ticket) {
	p, entry := f.partition, f.backlog.At(ticket)
	current := p.row(entry.Ref)
	arrival := Arrival{Born: f.born(entry.Floor), Importance: f.backlog.Importance(ticket)}
	item := f.measure(&change{Arrival: arrival, table: p.table(entry.Ref).ID(), ref: entry.Ref, old: current, new: current}, entry)
	f.schedule(now, ticket, item)
}
