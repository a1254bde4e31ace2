package overtaking

// A copy cannot yield to a delete or to the creation of a row, so a writer that did either during every round trip would keep it out for good.
// A request that is kept out of a second try in that way therefore reserves its rows. Requests of other writers that would delete or
// create one are refused until its next copy has been admitted, or is no longer expected. The oldest reservation waits for no other.
//
// Once that copy is admitted, its writer has a *turn*: the requests that it had sent by then wait for no reservation.
// Otherwise writers with backlogs would land only one request in each round trip between them, and might never catch up.

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

type reservation struct {
	holder requestName
	table  row.Table
	// isAbsent has every row that the holder writes.
	isAbsent map[row.Key]bool
	until    time.Duration
}

// reservations are oldest first.
type reservations []*reservation

// hasTurn reports whether a request was already on its way when a reserved one of its writer was admitted.
func (j *Judge) hasTurn(r request) bool {
	at, found := j.turns[r.writer]
	return found && r.sent <= at
}

// keepOut reports whether a request deletes or creates a row of another writer's reservation that is older than its own.
func (rs reservations) keepOut(now time.Duration, r request) bool {
	for _, held := range rs {
		if held.holder == r.name() {
			break
		}
		if held.holder.writer == r.writer || held.table != r.Table || now >= held.until {
			continue
		}
		for position := range r.Len() {
			if isAbsent, isHeld := held.isAbsent[r.Key(position)]; isAbsent || isHeld && position >= int(r.Writes) {
				return true
			}
		}
	}
	return false
}

// of returns a request's reservation, or nil.
func (rs reservations) of(r request) *reservation {
	if i := slices.IndexFunc(rs, func(held *reservation) bool { return held.holder == r.name() }); i >= 0 {
		return rs[i]
	}
	return nil
}

// hold reserves the rows that a request writes, of which some did not exist. A reservation that it has already keeps its age.
func (rs *reservations) hold(r request, absent []row.Key, until time.Duration) {
	held := rs.of(r)
	if held == nil {
		held = &reservation{holder: r.name(), table: r.Table, isAbsent: make(map[row.Key]bool, r.Writes)}
		*rs = append(*rs, held)
	}
	held.until = until
	for position := range int(r.Writes) {
		held.isAbsent[r.Key(position)] = false
	}
	for _, key := range absent {
		held.isAbsent[key] = true
	}
}

func (rs *reservations) release(r request) {
	*rs = slices.DeleteFunc(*rs, func(held *reservation) bool { return held.holder == r.name() })
}

func (rs *reservations) forget(now time.Duration) {
	*rs = slices.DeleteFunc(*rs, func(held *reservation) bool { return now >= held.until })
}
