package status

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/larkfeed/freshet/internal/node/status/report"
)

// holdings is what a region has of each partition. Hosts take rows from both
// relays of a partition, so the better of the two counts.
type holdings []holding

type holding struct {
	age    int32
	rows   uint64
	served bool
	// hostAge is that of the freshest host that serves it, or zero.
	hostAge time.Duration
	// hasRoom says that some relay has not stopped taking its rows for lack of memory.
	hasRoom bool
}

func newHoldings(partitions int) holdings {
	all := make(holdings, partitions)
	for p := range all {
		all[p].age = unknownAge
	}
	return all
}

// add takes a report, whose ages have since grown by older.
func (all holdings) add(relay *report.Relay, older int32) {
	for i := range min(len(relay.Partitions), len(relay.Ages), len(relay.Rows), len(relay.Served)) {
		if int(relay.Partitions[i]) >= len(all) {
			continue
		}
		h := &all[relay.Partitions[i]]
		if age := relay.Ages[i] + older; relay.Ages[i] >= 0 && (h.age == unknownAge || age < h.age) {
			h.age = age
		}
		h.hasRoom = h.hasRoom || !slices.Contains(relay.Stopped, relay.Partitions[i])
		h.rows = max(h.rows, relay.Rows[i])
		var hostAge time.Duration
		if i < len(relay.ServedAges) {
			hostAge = (time.Duration(relay.ServedAges[i]) + time.Duration(older)) * ageUnit
		}
		if relay.Served[i] && (!h.served || hostAge < h.hostAge) {
			h.served, h.hostAge = true, hostAge
		}
	}
}

// age returns the age of the relays' oldest frontier, or nil if one has no proof.
func (all holdings) age() *durationpb.Duration {
	var oldest int32
	for _, h := range all {
		if h.age == unknownAge {
			return nil
		}
		oldest = max(oldest, h.age)
	}
	return durationpb.New(time.Duration(oldest) * ageUnit)
}

// ageAtHosts is like age, but takes no partition to be fresher than the freshest host that serves it.
func (all holdings) ageAtHosts() *durationpb.Duration {
	atRelays := all.age()
	if atRelays == nil {
		return nil
	}
	oldest := atRelays.AsDuration()
	for _, h := range all {
		oldest = max(oldest, h.hostAge)
	}
	return durationpb.New(oldest)
}

// servedAge returns the age of the stalest partition that is served and within a bound. It is negative if there is none.
func (all holdings) servedAge(bound time.Duration) time.Duration {
	oldest := time.Duration(unknownAge)
	for _, h := range all {
		if age := time.Duration(h.age) * ageUnit; h.served && age <= bound {
			oldest = max(oldest, age)
		}
	}
	return oldest
}

func (all holdings) rows() (rows uint64) {
	for _, h := range all {
		rows += h.rows
	}
	return rows
}

// unserved counts the partitions that no ready host holds.
func (all holdings) unserved() (count int) {
	for _, h := range all {
		if !h.served {
			count++
		}
	}
	return count
}
