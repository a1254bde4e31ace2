package overtaking

// A copy cannot yield to a delete, so a writer that deleted its row during every round trip would keep it out for good.
// A request that a delete has kept out of a second try therefore reserves its rows. Other writers' deletes of them
// are refused until its next copy has been admitted, or is no longer expected. The oldest reservation waits for no other.

import (
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

type reservation struct {
	holder requestName
	table  row.Table
	keys   map[row.Key]bool
	until  time.Duration
}

// reservations are oldest first.
type reservations []*reservation

// keepOut reports whether a request deletes a row of another writer's reservation that is older than its own.
func (rs reservations) keepOut(now time.Duration, r request) bool {
	for _, held := range rs {
		if held.holder == r.name() {
			break
		}
		if held.holder.writer == r.writer || held.table != r.Table || now >= held.until {
			continue
		}
		for position := int(r.Writes); position < r.Len(); position++ {
			if held.keys[r.Key(position)] {
				return true
			}
		}
	}
	return false
}

// extend has a request's reservation last until a time, and reports whether it has one.
func (rs reservations) extend(r request, until time.Duration) bool {
	i := slices.IndexFunc(rs, func(held *reservation) bool { return held.holder == r.name() })
	if i >= 0 {
		rs[i].until = until
	}
	return i >= 0
}

// add reserves the rows that a request writes.
func (rs *reservations) add(r request, until time.Duration) {
	keys := make(map[row.Key]bool, r.Writes)
	for position := range int(r.Writes) {
		keys[r.Key(position)] = true
	}
	*rs = append(*rs, &reservation{holder: r.name(), table: r.Table, keys: keys, until: until})
}

func (rs *reservations) release(r request) {
	*rs = slices.DeleteFunc(*rs, func(held *reservation) bool { return held.holder == r.name() })
}

func (rs *reservations) forget(now time.Duration) {
	*rs = slices.DeleteFunc(*rs, func(held *reservation) bool { return now >= held.until })
}
