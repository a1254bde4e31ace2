package status

import (
	"slices"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/node/status/report"
)

func (n Node) sicknesses() (all []*report.Sickness) {
	if n.Sicknesses != nil {
		all = slices.Clone(n.Sicknesses())
	}
	for _, verdict := range n.Replica.SickRelays() {
		all = append(all, &report.Sickness{Node: verdict.Relay, Evidence: abridge(verdict.Evidence.String())})
	}
	return all
}

// warnOfSickNodes gives one warning for each node that some sender has found sick.
// A node need not report that itself, since its own reports may be what does not get through.
func (m *merger) warnOfSickNodes() {
	// Only origin nodes are believed about origin nodes, so that no region can cast blame upward.
	witnesses := slices.Clone(m.senders[m.cluster.Origin.Site])
	for _, node := range m.cluster.Origin.Nodes {
		if evidence, sick := evidenceAgainst(node.Name, witnesses); sick {
			m.warn(nodeSick, node.Name, "is sick: %s. It hands its groups to the other origin nodes, and tries again by itself. "+
				"Check that machine's network, CPU and disk, or replace it", evidence)
		}
	}
	for _, region := range m.cluster.Regions {
		witnesses = append(witnesses, m.senders[region.Name]...)
	}
	for _, region := range m.cluster.Regions {
		for _, node := range region.Relays {
			if evidence, sick := evidenceAgainst(node.Name, witnesses); sick {
				m.warn(nodeSick, node.Name, "is sick: %s. Other relays take over its work until it recovers. "+
					"Check that machine's network, CPU and disk, or replace it", evidence)
			}
		}
	}
}

// evidenceAgainst returns what the first witness to find a node sick has measured.
func evidenceAgainst(node string, witnesses []*report.Sender) (evidence string, sick bool) {
	for _, witness := range witnesses {
		for _, sickness := range witness.GetSicknesses() {
			if sickness.Node == node {
				return abridge(sickness.Evidence), true
			}
		}
	}
	return "", false
}

func isSick(status *freshetv1.StatusResponse, node string) bool {
	return slices.ContainsFunc(status.Warnings, func(w *freshetv1.Warning) bool {
		return w.Code == nodeSick.code && w.Subject == node
	})
}
