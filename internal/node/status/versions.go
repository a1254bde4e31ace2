package status

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

var versionsDiffer = problem{"versions_differ", critical}

// unknownVersion stands for that of a node which is too old to report one.
const unknownVersion = "an older one"

// addVersions lists the origin nodes and relays that report, by the version that they run.
func (m *merger) addVersions() {
	add := func(sender *report.Sender) {
		if sender == nil {
			return
		}
		i, found := slices.BinarySearchFunc(m.status.Software, sender.Software, func(s *freshetv1.Software, version string) int { return cmp.Compare(s.Version, version) })
		if !found {
			m.status.Software = slices.Insert(m.status.Software, i, &freshetv1.Software{Version: sender.Software})
		}
		m.status.Software[i].Nodes = append(m.status.Software[i].Nodes, sender.Name)
	}
	for _, node := range m.cluster.Origin.Nodes {
		add(m.origins[node.Name].GetSender())
	}
	for _, region := range m.cluster.Regions {
		for _, node := range region.Relays {
			add(m.relays[node.Name].GetSender())
		}
	}
}

// warnOfProtocols names origin nodes that refuse each other. That is then the cause of their groups' trouble, so it
// takes back the warnings about groups, whose advice to start a node or to override would be wrong, or lose rows.
func (m *merger) warnOfProtocols() {
	var running []string
	protocols := map[string]bool{}
	for _, node := range m.cluster.Origin.Nodes {
		if origin := m.origins[node.Name]; origin != nil {
			protocols[origin.RaftProtocol] = true
			running = append(running, node.Name+" runs "+cmp.Or(origin.Sender.GetSoftware(), unknownVersion))
		}
	}
	if len(protocols) < 2 {
		return
	}
	for _, w := range m.status.Warnings {
		if w.Code == noLeader.code {
			w.Text = "has no leader, so its rows cannot be published"
		}
	}
	m.status.Warnings = slices.DeleteFunc(m.status.Warnings, func(w *freshetv1.Warning) bool {
		return w.Code == memberWaiting.code || w.Code == fewVoters.code || w.Code == originUnchecked.code
	})
	m.warn(versionsDiffer, "origin", "its nodes run versions of Freshet whose Raft protocols differ, so they refuse each other: %s. "+
		"Upgrade the rest, as docs/upgrade.md says", strings.Join(running, ", "))
}

func printSoftware(w io.Writer, all []*freshetv1.Software) {
	printTable(w, "VERSION\tRUN BY", all, func(s *freshetv1.Software) string {
		nodes := strings.Join(s.Nodes, ", ")
		if len(all) == 1 {
			nodes = "every origin node and relay that reports"
		}
		return fmt.Sprintf("%s\t%s", cmp.Or(s.Version, unknownVersion), nodes)
	})
}
