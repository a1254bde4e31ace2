package status

import (
	"time"

	"github.com/dustin/go-humanize"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

var boundAhead = problem{"bound_ahead", warning}

// warnOfBacklog tells of a bound that will be passed, while the region may still look fresh.
//
// The frontier's age is no guide to that: it rises by a second a second whenever cold rows wait for their deadline.
// But every row that waits now is due within the bound. So 20 minutes of rows pass a bound of 15, whatever comes next.
func (m *merger) warnOfBacklog(region *freshetv1.RegionStatus) {
	var backlogBytes uint64
	var bytesPerSecond float64
	for from, budget := range m.cluster.CapacitiesTo(region.Name) {
		bytesPerSecond += budget / 8
		for _, part := range m.parts(from, region.Name) {
			backlogBytes += part.BacklogBytes
		}
	}
	needs := time.Duration(float64(backlogBytes)/bytesPerSecond) * time.Second
	age, bound := region.FrontierAge.AsDuration(), m.cluster.Staleness.Bound
	isServing := region.FrontierAge != nil && age < bound
	if isServing && needs > bound {
		m.warn(boundAhead, region.Name, "is on course to pass the bound: its links need %s for the %s that wait, so hosts will begin to refuse lookups in %s to %s. "+
			"Raise its budget in the configuration, or move its traffic", roughly(needs), humanize.Bytes(backlogBytes), roughly(bound-age), roughly(bound))
	}
}
