package status

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/network/idcheck"
	"github.com/larkfeed/freshet/internal/node/status/report"
	"github.com/larkfeed/freshet/internal/publishing/lineage"
)

var (
	noCluster    = problem{"no_cluster", critical}
	originBehind = problem{"origin_behind", critical}
	otherCluster = problem{"other_cluster", critical}
)

func idOf(origin *report.ReportResponse) clusterid.ID {
	return clusterid.ID(origin.Enrolment.GetClusterId())
}

// withoutForeign returns the id of the running cluster, and the reports with what nodes
// of other clusters say of groups and relays left out. Whichever node is asked, the status is then the same.
func withoutForeign(reports []*report.ReportResponse) (clusterid.ID, []*report.ReportResponse) {
	var ids []clusterid.ID
	for _, origin := range reports {
		ids = append(ids, idOf(origin))
	}
	id := clusterid.Prevailing(ids)
	reports = slices.Clone(reports)
	for i, origin := range reports {
		if !id.Matches(idOf(origin)) {
			reports[i] = &report.ReportResponse{
				Sender:    &report.Sender{Name: origin.Sender.GetName(), Software: origin.Sender.GetSoftware()},
				Enrolment: origin.Enrolment, RaftProtocol: origin.RaftProtocol,
			}
		}
	}
	return id, reports
}

// warnOfOriginIDs names the origin nodes that are not part of the running cluster.
func (m *merger) warnOfOriginIDs(id clusterid.ID) {
	var empty []string
	for _, name := range slices.Sorted(maps.Keys(m.origins)) {
		switch own := idOf(m.origins[name]); {
		case own == clusterid.None:
			empty = append(empty, name)
		case id == clusterid.None:
			m.warn(otherCluster, name, "has a data folder of %s, and as many origin nodes have another's: restart each on the right folder", own.Describe())
		case !id.Matches(own):
			m.warn(otherCluster, name, "has a data folder of %s, not of this one: %s", own.Describe(), idcheck.Remedy)
		}
	}
	if len(empty) > 0 && id == clusterid.None {
		m.warn(noCluster, strings.Join(empty, ", "),
			"the data folder is empty, so nothing is published or fed: mount the volumes with the origin's data and restart, or run `freshet init` if the cluster is new")
	}
}

// warnOfRefusedRelays names the relays that the origin turns away for their id.
func (m *merger) warnOfRefusedRelays(id clusterid.ID) {
	refused := map[string]clusterid.ID{}
	for _, origin := range m.origins {
		for _, relay := range origin.Enrolment.GetRefusedRelays() {
			if theirs := clusterid.ID(relay.ClusterId); theirs != clusterid.None && !id.Matches(theirs) && m.relays[relay.Name] == nil {
				refused[relay.Name] = theirs
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(refused)) {
		if id == clusterid.None {
			m.warn(otherCluster, name, "has a data folder of %s, which may hold the last copy of its rows: bring back that cluster's origin, "+
				"or save them with `freshet salvage`", refused[name].Describe())
		} else {
			m.warn(otherCluster, name, "has a data folder of %s, not of this one, and is not fed: %s", refused[name].Describe(), idcheck.Remedy)
		}
	}
}

// warnOfRefusedPeers names the nodes that a region's relays turn away. Relays of a
// region without a link to the origin are seen only here, and hosts always are.
func (m *merger) warnOfRefusedPeers(relays placement.List) {
	var most *report.Trouble
	for _, node := range relays {
		// A host calls both of its relays, so adding up the counts would double it.
		if foreign := m.relays[node.Name].GetForeign(); foreign.GetCount() > most.GetCount() {
			most = foreign
		}
	}
	named := slices.ContainsFunc(m.status.Warnings, func(w *freshetv1.Warning) bool {
		return w.Code == otherCluster.code && w.Subject == most.GetExample()
	})
	switch {
	case most.GetCount() > 1:
		m.warn(otherCluster, most.Example, "is one of at least %d nodes that have a data folder of another cluster of this name, and are not fed: %s",
			most.Count, idcheck.Remedy)
	case most.GetCount() == 1 && !named:
		m.warn(otherCluster, most.Example, "has a data folder of another cluster of this name, and is not fed: %s", idcheck.Remedy)
	}
}

// warnOfRelaysAhead names the relays that are of the right cluster, but have followed a log that the origin has lost.
func (m *merger) warnOfRelaysAhead() {
	groups := map[string][]uint32{} // by relay
	for _, origin := range m.origins {
		for _, g := range origin.Groups {
			for _, relay := range g.RelaysAhead {
				groups[relay] = append(groups[relay], g.Group)
			}
		}
	}
	for _, relay := range slices.Sorted(maps.Keys(groups)) {
		var numbers []string
		for _, number := range slices.Compact(slices.Sorted(slices.Values(groups[relay]))) {
			numbers = append(numbers, fmt.Sprint(number))
		}
		// Operators may take "holds" to mean that a host's folder has the rows, so that needs the host's own word.
		finding := "holds publishes that the origin has lost"
		if name, isHost := strings.CutPrefix(relay, lineage.HostOf); isHost && m.relays[name].GetKeeping() != report.Keeping_KEEPING_DONE {
			finding = "must be stopped only with SIGTERM, for it may not yet have saved publishes that the origin has lost"
		}
		m.warn(originBehind, relay, "%s, in groups %s, and is not fed. "+
			"Once a relay has proved that, nothing is published. Until then, stop the trainers. If the origin is on old folders, restart it on the newest. If those are gone, "+
			"`freshet override --accept-data-loss` goes on from the origin's rows, and has the regions set theirs aside for `freshet salvage`", finding, strings.Join(numbers, ", "))
	}
}

// countForeign sums up the hosts and relays that a relay has turned away for having another id.
func countForeign(refused []idcheck.Refusal) *report.Trouble {
	var foreign *report.Trouble
	for _, peer := range refused {
		if peer.Role == replica.Origin {
			continue
		}
		if foreign == nil {
			foreign = &report.Trouble{}
		}
		// A host makes the better example, since the origin names most relays itself.
		if foreign.Count == 0 || peer.Role == replica.Host {
			foreign.Example = abridge(peer.Name)
		}
		foreign.Count++
	}
	return foreign
}
