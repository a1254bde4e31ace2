package overtaking

// A writer that compares a table with its own rows writes only those that differ, and relies on the others staying as it read them.
// So a comparison raises a *barrier*, which refuses every request for the table that was sent before it, even one with a ticket.
// A client need not announce its comparison, so an opening that is followed by a read raises one too, against other writers.
//
// Constant comparisons would starve a far writer. So once a request has been shut out twice, which shows
// that its trainer lives, no barrier is raised on its table until it has passed, or is no longer expected.

import (
	"maps"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

// leastRightOfWay is how long a comparison may have to wait for a request, beside twice the time that its last copy took.
// The longest is less than the time for which a read waits.
const leastRightOfWay, longestRightOfWay = time.Second, 10 * time.Second

type barriers struct {
	// openings is of all writers. openingsBeforeRead has what that was at each table's last read.
	openings           lastWriters
	openingsBeforeRead map[row.Table]lastWriters
	compared           map[row.Table]time.Duration
	turnedAway         map[requestName]turnedAway
}

// turnedAway is a request that a barrier has refused, last at some time.
type turnedAway struct {
	table         row.Table
	at, until     time.Duration
	hasRightOfWay bool
}

func newBarriers() barriers {
	return barriers{
		openingsBeforeRead: map[row.Table]lastWriters{}, compared: map[row.Table]time.Duration{}, turnedAway: map[requestName]turnedAway{},
	}
}

func (b *barriers) noteOpening(now time.Duration, writer writerInEpoch) {
	b.openings = b.openings.followedBy(writer, now)
}

// shutOut reports whether a request that has arrived may have been sent before a barrier.
func (b *barriers) shutOut(now time.Duration, r request) bool {
	if at, found := b.compared[r.Table]; (!found || r.sent > at) && !b.openingsBeforeRead[r.Table].overtook(r) {
		delete(b.turnedAway, r.name())
		return false
	}
	earlier, found := b.turnedAway[r.name()]
	until := now + min(leastRightOfWay+2*(now-r.sent), longestRightOfWay)
	b.turnedAway[r.name()] = turnedAway{table: r.Table, at: now, until: until, hasRightOfWay: found && r.sent >= earlier.at}
	return true
}

func (b *barriers) mustWait(now time.Duration, table row.Table) bool {
	for _, request := range b.turnedAway {
		if request.hasRightOfWay && request.table == table && now <= request.until {
			return true
		}
	}
	return false
}

func (b *barriers) forget(now time.Duration) {
	maps.DeleteFunc(b.turnedAway, func(_ requestName, request turnedAway) bool { return now > request.until+leastPatience })
}

// Barrier is what has come of asking for one.
type Barrier int

const (
	// Standing says that the table has had the barrier already.
	Standing Barrier = iota
	// Raised says that it is new. No row may be read until the requests that have been judged so far have been answered.
	Raised
	// Deferred says that a request has the right of way. Ask again soon.
	Deferred
)

// Compare shuts out every request for a table that has been sent until now.
func (j *Judge) Compare(now time.Duration, table row.Table) Barrier {
	if j.barriers.mustWait(now, table) {
		return Deferred
	}
	j.barriers.compared[table] = asRead(now)
	return Raised
}

// BeginRead shuts out every request for a table that was sent before another writer's last opening.
func (j *Judge) BeginRead(now time.Duration, table row.Table) Barrier {
	switch b := &j.barriers; {
	case b.openingsBeforeRead[table] == b.openings:
		return Standing
	case b.mustWait(now, table):
		return Deferred
	default:
		b.openingsBeforeRead[table] = b.openings
		return Raised
	}
}
