package status

import (
	"slices"

	"github.com/larkfeed/freshet/internal/publishing/lineage"
)

var originUnchecked = problem{"origin_unchecked", critical}

// warnOfUncheckedGroups names the relays that the origin waits for after a cold start.
func (m *merger) warnOfUncheckedGroups() {
	var wait lineage.Wait
	var provedAhead []string
	for _, origin := range m.origins {
		for _, group := range origin.Groups {
			wait.Absent = union(wait.Absent, group.AbsentRelays)
			wait.Emptied = union(wait.Emptied, group.EmptiedRelays)
			wait.Ahead = union(wait.Ahead, group.ContradictingRelays)
			provedAhead = union(provedAhead, group.RelaysAhead)
		}
	}
	// If a relay is proved to be ahead, origin_behind says what to do, and a resume would be wrong.
	if len(wait.Relays()) > 0 && (len(wait.Ahead) == 0 || len(provedAhead) == 0) {
		m.warn(originUnchecked, m.cluster.Origin.Site, "nothing is published or fed: %v. %v", lineage.ErrColdStart, wait)
	}
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}
