package feed

import (
	"time"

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

// PendingSince returns when the deadlines of the oldest waiting row began, or frontier.Never.
func (f *Feed) PendingSince() time.Duration { return f.order.oldestBirth() }

func (o *order) oldestBirth() time.Duration { return o.born(o.backlog.Lowest(^row.Version(0))) }

// born returns when a receiver at a floor began to lack changes, or frontier.Never.
func (o *order) born(floor row.Version) time.Duration {
	if proved := o.partition.Timeline.AsOf(floor); proved != frontier.Never {
		return proved
	}
	return o.hints.AsOf(floor)
}
