package status

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

// An override reaches each copy in its own time, and the copy quarantines its lost rows only then. An operator
// must not salvage and delete those folders before. A copy takes no version of the override's era until its rows
// are safe, so one whose highest version is of an earlier era than the override may have more to quarantine.

var (
	overrideUnfinished = problem{"override_unfinished", warning}
	originClosed       = problem{"origin_closed", critical}
)

// closedGroups lists those that an override has closed, and that the operator has yet to reopen.
func (m *merger) closedGroups() (numbers []int) {
	for _, origin := range m.origins {
		for _, group := range origin.Groups {
			if group.Closed {
				numbers = append(numbers, int(group.Group))
			}
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

func (m *merger) warnOfClosedGroups() {
	var numbers []string
	for _, number := range m.closedGroups() {
		numbers = append(numbers, strconv.Itoa(number))
	}
	if numbers != nil {
		m.warn(originClosed, m.cluster.Origin.Site, "the origin is closed for a rescue, in groups %s: they take no publishes and feed no region, so hosts will refuse at the bound. "+
			"Give the regions' set-aside folders to `freshet salvage`, and the result to `freshet import` and `freshet redelete`. "+
			"Then, or to go on without those rows, run `freshet reopen`", strings.Join(numbers, ", "))
	}
}

// mostGroups keeps a host's report within its limit. An override of a further group is not watched.
const mostGroups = 1024

// eras is report.Host.Eras.
type eras []uint32

func erasOf(copies []replica.CopyStatus) (seen eras) {
	for _, held := range copies {
		if held.Ceiling != 0 {
			seen.lower(held.Group, uint32(held.Ceiling.Era())+1)
		}
	}
	return seen
}

// lower takes in one more copy of a group.
func (e *eras) lower(group int, seen uint32) {
	if seen == 0 || group >= mostGroups {
		return
	}
	for len(*e) <= group {
		*e = append(*e, 0)
	}
	if (*e)[group] == 0 || seen < (*e)[group] {
		(*e)[group] = seen
	}
}

// lowerEras takes in the hosts that are reporting. They count though the relay itself is still empty.
func (r knownHosts) lowerEras(now time.Duration, own eras, groups int) eras {
	for _, m := range r {
		for group, seen := range m.report.Eras {
			if group < groups && !m.lost(now) {
				own.lower(group, seen)
			}
		}
	}
	return own
}

func (m *merger) warnOfUnfinishedOverride(relay *report.Relay) {
	closed, overridden := m.closedGroups(), map[int]row.Version{}
	for _, origin := range m.origins {
		for _, group := range origin.Groups {
			overridden[int(group.Group)] = max(overridden[int(group.Group)], row.Version(group.Overridden))
		}
	}
	for number, seen := range relay.GetEras() {
		if slices.Contains(closed, number) {
			continue // nobody can follow that override yet
		}
		if seen != 0 && uint64(seen) <= overridden[number].Era() {
			m.warn(overrideUnfinished, relay.Sender.GetName(),
				"it or one of its hosts has yet to follow the last override, and may have more rows to save: wait before you salvage or delete any")
			return
		}
	}
}

// groupsOf bounds the groups of some copies, so that no host can make its relay's report grow.
func groupsOf(copies []replica.CopyStatus) (groups int) {
	for _, held := range copies {
		groups = max(groups, held.Group+1)
	}
	return groups
}
